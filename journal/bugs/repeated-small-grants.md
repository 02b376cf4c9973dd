# A drain of many accounts flooded the peer links with grants

**Found by** an independent model testing the core.

**Symptom.** A drain of 1,000 connected accounts of 50 KB over 200 Mbit/s stopped all commits for over 80 s, and every connection failed. Release 2aa85e4 did the same.

**Cause.** Each repeated claim queued another grant, unless the [state had 64 KiB](repeated-large-grant.md). The acknowledgements for the target's log waited behind the copies, on the same link.

**Fix.** A grant of any size that joins a large backlog is not repeated until the link has delivered it. A holder also keeps at most 2 MiB of such grants in one link, and defers the others. Both rules count only the
grants' own positions, so other traffic cannot starve an account.

| One run each, on a loaded machine | Traffic | Longest wait of an account on the target |
|---|---|---|
| Before, stopped after 24 s | 543 MiB | All 24 s |
| No repetition | 256 MiB | 9.7 s |
| Also the window of 2 MiB | 222 MiB | 2.5 s |

**Cost.** Accounts move between two nodes at no more than 2 MiB per round trip, or one larger state. No format has changed. Holders of 2aa85e4 still repeat their grants.

**Test.** `AccountMoveTest.SlowLinkCarriesManySmallStatesOnce` and `GrantsWaitForASlowLinkOutsideItsBacklog`.

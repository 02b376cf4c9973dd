# A move sent a large account's state several times

**Found by** an independent model checking clients' histories.

**Symptom.** A move of 32 MiB over 100 Mbit/s sent 169 to 206 MiB.

**Cause.** Each repeated claim queued another grant.

**Fix.** A grant of 64 KiB or more is not repeated for 30 s while its link has a large backlog, nor for the first claim after that, which may have crossed the grant's last bytes. The test found that second copy.

**Cost.** A lost large grant on a saturated link is repeated later. The rule [now depends on the backlog](repeated-small-grants.md) instead of the state's size.

**Check.** The same move now sends 33 MiB (one run).

**Test.** `AccountMoveTest.SlowLinkCarriesALargeStateOnce`.

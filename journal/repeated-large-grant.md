# A move sent a large account's state several times

**Found by** an independent model checking clients' histories.

**Symptom.** A move of 32 MiB over 100 Mbit/s sent 169 to 206 MiB.

**Cause.** Each repeated claim queued another grant.

**Fix.** A grant of 64 KiB or more is not repeated for 30 s while its link has a large backlog.

**Cost.** A lost large grant on a saturated link is repeated later.

**Check.** The same move now sends 33 MiB (one run). No automated test covers it, because the server fixture has no bandwidth limit.

# One account could not send 1 Gbit/s

**Found by** an independent model that ran the full `chained_bulk.toml`. It delivered 6,500 to 6,900 of the required 7,630 orders/s on 32 cores.

**Cause.** An account got no turn while 512 KiB of its input were uncommitted, and one turn consumes 512 KiB. Reading and committing therefore alternated, and the rate was one turn for each commit.
That rule is older than e07677a, which was already at the limit; anything that lengthens a commit then lowers the rate. We did not find which later change did.

**Fix.** An account may have two turns uncommitted. That still leaves half of a node's 2 MiB to the others.

**Cost.** Another account's reply can wait for 1 MiB of bulk input instead of 512 KiB.

**Test.** `AccountLimitsTest.BulkInputContinuesWhileOneTurnCommits`. The measurements are in [fix-costs.md](fix-costs.md).

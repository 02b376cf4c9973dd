# Four checks of the audit could not see their bugs

**Found** by an independent model reviewing the audit, after other models had shown bugs that it passed.

| Gap | Now | What it still cannot see |
|---|---|---|
| Near the retention size, only the last 20 s of records were required | Every record since a node last added half the retention size, and every record behind a surviving one of its epoch | Whole epochs that other writes displace early. Padding and replies make the payload sizes useless as a bound |
| Beyond P6, a final offset could be too high, and the feed was not read | Bytes beyond the commit must be in the feed, which may not succeed without the commit | |
| Any cause of exit status 1 passed, and a missed state was only a note | The feed, `hst log --name` and a truncated order must name the expected cause. A case repeats until it reaches its state, at most three times | |
| Any crash excused any connection, a failed SIGTERM drain counted as a crash, and the account audit ignored exit statuses and offsets | Only a possible owner or two concurrent faults excuse one. Such a drain needs another fault. Statuses and offsets must match the feed | The owner of a connection that no `move` has placed |

**Test.** `checks_test`, `outcome_checks_test` and `account_checks_test` plant a violation for each.

# What the soaks reported (open)

**Found by** a model running `scripts/audit.sh --soak`. [The audit's manual](../docs/internals/audit.md#results) has the figures of the run at 9a191ae.

**`check_durability`.** It reported 153 records of `orders`, all 153 to 189 s older than the last one. Retention by size kept between two and three minutes, so they lay at its limit, and outside the period that the check requires.
The check reported them because earlier records of their epochs had survived. Each holder expires by its own size, and still serves what it has below another's expired index.
The new consumer exited with status 0, and a missing range that is not known as expired is meant to block it. We did not read these ranges from the disks. An earlier soak had 1,037 such reports, and its disks showed them as expired.
The check is unchanged, because the record does not name an entry's holders, so no replacement would be as strict.

**Memory.** With [one arena](node-memory.md#the-workers-arenas), `echo` met the limit in both of its soaks, and `orders` exceeded it in its only one. The minutes' medians of one node vary between 19 and 31 MiB in no steady order,
and more of the high ones are late. An earlier profile attributed such variation to recently sealed logs. We did not profile this run, so a slow leak is not excluded.

**Earlier soaks.**

| Commit | Result |
|---|---|
| ddef512 | [Eleven connections](replicated-audit.md#third-audit) failed in outages of over 30 s. A log [exceeded its size](bugs/copies-exceed-retention-size.md) by 2% |
| e784b4e, seed 10778, with clients of an earlier release | Only the memory limit was exceeded, over 113,897 connections and 131 disk faults |
| 96bfb49, seed 7, at a load average of 50 | `orders`: the nodes grew by 5 and 10 MiB, and 11 connections timed out together while four nodes had faults. `echo`: a drain among continuous faults exceeded 120 s, which stopped the recorder. Neither was traced |
| 2246b9c, `echo` with one arena | 8 connections waited 37 s for their EOF, which was not traced |

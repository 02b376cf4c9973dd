# Two old disks lost orders silently

**Found by.** A model reviewing the manual's caveats.

**Symptom.** The owner and one member returned with block-level snapshots while the third member lagged. The election found three intact copies, adopted the laggard's, and sealed the log as complete. A client without
the acknowledgement got a final offset that was too low, and the feed ended with status 0. `hst ctl recover` with one old disk did the same.

**Cause.** Only a process that had led the generation compared a voter with its earlier acknowledgements. Followers knew nothing of the other disks, and a restart erased what a leader knew.

**Fix.** Each member tells the others how many batches its process has synced, and they store that. In an election, the evidence travels with the pre-vote to the candidate, and from there ahead of each vote request.
A node whose directory has fewer batches of that process votes as one with a lost copy, so the existing rule for two empty disks applies. A consumer whose cursor is beyond the position of a seal now reports the loss too.

| Option | Result, by reasoning |
|---|---|
| Compare the votes with a known commit index | Rejected: one old disk and one laggard look the same, and that must stay exact |
| Pass on each member's acknowledged index | Rejected: a relay refills an old copy before its vote, and each generation starts without evidence |
| Mark the copy as soon as evidence arrives | Rejected: late evidence would turn a copy that a leader has renewed into a lost one. Only a vote consults it |
| Trust a client's reported position for the whole log | Rejected: any client could then block every account of a log. It makes only that client's own offset unknown, as does an answer below its acknowledged offset |

**What stays undetectable.** Let the owner O and the member A commit an order that B misses, and return with snapshots from after the last report that B has received or stored. Every disk, every process and every
message is then the same as after a power loss at the time of the snapshots, for which P6 requires an exact offset. No rule can tell the two runs apart. That needs snapshots from the last 250 ms before B lost contact (1.25 s if B restarts too),
or from the time in which B was silent and not replaced, or that every member of the group is old. The client that got the acknowledgement and a consumer that read the order still notice.

**Cost.** While a log gets entries, each member sends each other one about 20 bytes every 250 ms, and stores about 100 bytes once per second. With less than one order per second that adds one commit of 4 KiB for each order, until compaction.
Nodes of 2aa85e4 send no reports, and discard the stored ones. Two detected old disks block the log's accounts, as two empty ones do.

**Test.** `OldDiskTest`, and `UndetectedLossTest` for the cursor.

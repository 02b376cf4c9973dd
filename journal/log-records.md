# Records instead of tombstones

**Problem.** Nodes inferred which logs exist and who holds them from tombstones, redirects, a search of all nodes and five rules for "may this node leave".
[controller-model.md](controller-model.md) has the rules that replace this, and docs/internals/controller.md what is built. This entry has the places where the code departs from the model, and why.

## Choices

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Key | `logs/INCARNATION` | `logs/NODE/SEQUENCE`: every query names the incarnation |
| Who reports facts | Any holder, with term 0, which ranks below each proposal of that generation | Only a leader: a sealed log has none |
| First generation | Each member with an intact disk creates it from the record | The owner's first APPEND: a crash in between leaves a record that nobody can seal |
| A member whose record has a later generation | Keeps its copy, learns of commits, and neither votes nor acknowledges | Dropping it (L7): a member that is milliseconds behind would need a state transfer, and a paused owner would have no log |
| A peer's REDIRECT | Only prompts a request for the generation | Releasing by it: that is counterexample C1 |
| Finishing | Any holder reports it, since "sealed, no account, no unsettled session" cannot become false | A last CLOSE without members: it needs a quorum that old sealed logs often lack |
| "Drained" | The node evaluates its own view, once that has its mark in a verified term. A removal repeats the check on the store | A verdict of the controller: a drained node could not stop with status 0 after the controller |
| A drained node where no other can replace it | It loses its vote, so a cluster of three has groups of two | Staying a voter, as before. That caused five known issues and four special cases in the selection. **The price: while it runs drained, a second failure stops commits** |
| Sealed logs without rows | They need no voter (`is_empty`), and the controller finishes them when their last voter is removed | Moving them: a node that restarts in a loop leaves hundreds |
| Drained nodes in L10 | Excused | The model's "every node": after a wide drain, no later term would be verified. The model has since found a fault in it: [verified-marks.md](verified-marks.md) |
| The disk epoch of a copy (R2) | One stored pair of epoch and first process, compared with the originals | A field in each vote, which changes a stored format |
| Controllers in test rigs | The real classes on real endpoints with simulated credentials, on a network of their own | A fake store. The real one takes about 30% of the profile of a start of 1,000 simulated nodes |

## Wrong guesses

- **A log that no member has should be finished as lost.** A start without the volume mounted would then destroy the accounts for good. It now only stops counting for drains.
- **R2 as modeled** made the same mistake irreversible: after a start with empty disks, the real disks got the verdict, and the log was sealed as lost. The record now excepts the disk that an empty one has replaced,
  and an empty view gets no verdict. Two replaced disks that both return are thus undetected, as before.
- **`can_append()` is not L2.** A leader whose entries were all committed can append before a quorum has accepted its term, so it needs `is_term_established()`.
- **The former members' inquiries were not only for tombstones.** They also bring the next generation to new members if the owner dies right after CLOSE.
- **Members that create the first entry need its time,** or their chunks differ. The simulator found it.
- **The record had the index of the repeated seal after a MOVE,** beyond the last chunk. An independent tester found it.
- **No simulation could find the lost wake-up in `TaskList`.** The log's request wakes the controller's endpoint while the loop sends, which nothing had done before.
- **The missing `session_end` had two causes:** nobody knew the present holders, and a node without the entries answered "may be activated". The closer now asks the holders of the spans, and such an answer is not final.

## Does the simulator notice?

Each defect ran 100 seeds of `hst_sim --suite replication`, and 8 to 12 seeds of each `RandomFaultTest` with the scripted tests.

| Deliberate defect | Failed seeds of 100 | Others |
|---|---|---|
| L1: a stale request wins | 0 | `RandomFaultTest` |
| L2: a report before a quorum; a withdrawal with a CLOSE in the copy | 62; 28 | `RandomFaultTest` |
| L3: no withdrawal | 0 | Only a scripted test |
| L4: CLOSE at once; without the joining node | 7; 4 | `RandomFaultTest` |
| L6: an ended generation; no record | 2; 1 | `RandomFaultTest` |
| L7: release when not a member | 0 | `RandomFaultTest` |
| L8: former members are no readers | 0 | Only a scripted test |
| L9: only one node's view is merged | 1 | `RandomFaultTest` |
| L10: every active term is verified | 1 | `RandomFaultTest` |
| R2: no verdict | 0 | Only a scripted test |

L5 has only a unit test of the refusal, and R1 and R3 got no defect.

## Measurements

| 40 + 600 nodes on 32 shared cores, by the method of [controller-directory.md](controller-directory.md) | Load average | Started, s | Can commit, s | Controller's main thread, CPU-s |
|---|---|---|---|---|
| With the journal and spans, under `perf record` | 53 | 5.2 | 6.6 | 3.4 |
| Seven minutes earlier | 104 | 9.6 | 11.2 | 3.7 |
| Likewise | 93 | 11.1 | 14.0 | 5.3 |

The target of 5 s was not met, and no run was on a quiet host or beside the earlier code, which took 3.9 s at a load of 88. The kernel, libc, the dynamic loader, OpenSSL and the TOML parser have 80% of the profile, and `hst` itself 13%.

## Left to do

- departure.cpp remains for stops and `--keep-logs`, which must work without a controller.
- The store keeps every finished log. A consumer now reads and keeps only the IDs of those that its cursor has passed. It needs them, because a link to an unknown log must wait for that log's record.
  Omitting even the IDs would take a digest from the controller, a lookup for each such link, and inventories that omit those logs. I rejected that by reasoning: 320,000 IDs, as from 500 starts of 640 nodes, take a few MB.
- A stale former member that reaches no controller keeps its copy, and lists it as orphaned.
- A lookup of holders returns at most 1,000 spans, and only the session closer uses it. A client of a finished log whose members were all removed gets an unknown offset.

# Review of the fault fixes after e07677a

All verdicts here are model-labelled, by a model that wrote none of the code or tests under review.

## Method

Three questions were asked of each fix: does its test perform the fault and assert the expected result, does it fail with the program of e07677a, and does a
neighboring fault still give a wrong result? The last one found the wrong results below, which no existing test did.

The reproductions ran real nodes on loopback, with 100 orders of the `echo` application. Wall clocks were shifted with libfaketime. Nothing was built for the review, so C++ tests
were read and not run against e07677a.

## Defects

| Steps | Result | State |
|---|---|---|
| Seven days of retention. A node starts with an empty disk and a clock 8 days **behind**, gets its copies, and has its clock corrected. Replace the other two disks in turn, each after a healthy status | All records are lost, and the feed exits with status 0; 2 of 2 runs. Without the offset, nothing is lost. The node expires the segments at once with a due time in the past, which the others accept | Fixed by "Expire a segment by age only if its entries are too old"; 3 of 3 runs lost nothing with it |
| Copy one of three disks. Restart all nodes in turn, wait for `answer_retention`, and replace the other two disks in turn. The first node returns with the copy | The feed exits with status 1 after 2,000 of 4,000 bytes, also after a restart; 2 of 2 runs. Repair restores no tombstones, so ended generations are revived and get a seal that records a loss. `--skip-missing` prints every byte. The feed of e07677a ignored that seal and exited with status 0 | Fixed by "Retire a revived generation instead of sealing its log twice"; 2 of 2 runs. Not repeated after the next fix |
| The audit case `sealed_log_two_empty_disks`, with that fix | A log stayed under-replicated in the full audit. Of 21 further runs 2 timed out, against 0 of 24 before the fix | Fixed by "Keep a copy whose seal repair reports before its commit"; 60 of 60 runs passed |
| Start a node on another cluster's directory that e07677a wrote last | It has no `owner-*` file yet, so the node adopts it, and the feed delivers the other cluster's orders | Open, and [documented](../docs/operations/known-issues.md) |
| One machine trades with a drained node as its second failure domain, and both stop. Another machine starts | The feed exited with status 0 and no order | Fixed |
| Two nodes trade alone and die. `hst ctl drain` of one fails, but leaves its mark | The same | Fixed |
| A cluster that once had three copies runs with one. Drain and stop a gateway | The same | Fixed |
| A node that has never run trades alone with another, whose disk is then erased | The same | Fixed |
| `scripts/test-sanitizers.sh` named a simulator suite as a build target | CI would have failed | Fixed |

"Trust only a drain that a member has heard, and no unseen node" fixes the four feed cases, and each was reproduced again with it. All four came from exemptions that let the feed
finish sooner. The price: the drain exemption ends when its witnesses restart, and one drained node together with one dead node makes the feed exit with status 1 in a small cluster.

Two fixes leave a remainder, by reasoning and untested. A segment still expires early if all its entries are from owners whose clocks were behind. A generation is still revived
if no member knows the log's end any more, or if the old disk's uncommitted entries reach that end.

## Fixes that held

| Fault | Evidence |
|---|---|
| One machine starts first | No order was acknowledged from it alone, and all survived its disks. They also did after a cluster grew from one machine, and after a rolling upgrade of a cluster of e07677a that had all copies on one. Four audit cases fail at e07677a |
| Both members of a paused owner lose their disks | In 5 of 5 runs the owner committed nothing more, and the feed exited with status 1. The audit case fails at e07677a |
| One copy becomes three | Records of e07677a survived a drain, the node's removal and another erased disk. While the other nodes still had one copy, the drain failed |
| A clock 8 days ahead | The copies were restored |
| A member of a sealed log is drained or destroyed; an unheard member returns | The audit cases fail at e07677a, and passed |
| Expired certificates, `crit` headers, fork, a bridge's old address | Each test fails at e07677a |
| Transport seed 5009292 | It fails at e07677a, and passed |
| Rolling upgrade with two failure domains | Four resuming clients of e07677a lost no byte, and both releases' feeds agreed |

The tests for empty cursor files, close causes, `finish()` on a frozen source, torn blocks, unreadable first segments and etcd were only read, and AF_XDP only as code. For the installation, every installed
file has a target in `scripts/build.sh`; no fresh build was run.

## Checks

| Check | Verdict |
|---|---|
| Scripted audit cases | Restored: CTest runs all but the one that takes over five minutes |
| A missing `fdatasync` on loop devices | Restored. A test shows that the device discards an unsynced direct write; it is skipped without root |
| The soak's memory limit | It is 1 MiB again, but the soak [exceeds it](node-memory.md#with-three-copies) |
| Forced recovery | The simulator has it, but no mutant shows that it can find a defect there |
| Forced recovery, copy integrity, tombstones and non-voting owners in the Spin model | The model `recovery` has them. No complete search combines lost disks with a second generation |
| Blocks of 4 KiB | Only the storage tests use them. The simulator's seeds run with 512 bytes |

## Changed tests

| Change | Verdict |
|---|---|
| `unheard_member_is_down_*` expect status 1 instead of 0 from the feed | Accepted. Every byte is still required, and status 0 was unsound in that state |
| `sealed_log_two_empty_disks` expects status 1 | Stricter: the feed must report the loss |
| The audit's log reader waits for more kinds of errors | Stricter overall: a killed node with an intact disk is no longer excused, and a write failure only where one was injected |
| `check_move_target` ignores a resumed connection after its client's long pause | Accepted: it may resume at any member. A later move of that account is unchecked too |
| `PausedOwnerSurvivesTheStopOfBothMembers` | Stricter: both members now really stop |
| `RecoveryProperty` | Stricter: all its runs for each block size, with and without compaction |
| The simulator's new fault | It changes what each replicated seed runs, and no limit |
| `CallOrderTest` expects `kFrozen` instead of `kOk` | As strict: the effects are asserted as before |
| The simulator justifies timeouts by failed machines instead of failed servers | As strict in the earlier suites, where each server is a machine |
| The `accounts` suite accepts a failed connection whenever a failover is possible | It applies only to that new suite. It would not notice an unnecessary fence |
| `BatchingTest`, `SchedulingDelayTest`, `IngressQueueTest`, `LinkLoadTest`, `LossOnPeerLinksMakesAnIdleClientCopyItsProbes` | They tested deleted rules. The new rules have their own tests |
| `OrdersCollapseAfterAPauseOnlyWithoutTheIngressQueue` | The recovery keeps its workload and limit. Its negative control is gone |
| `RepeatedFalseSuspicionsCostOneHandshake`, now `RepeatedFalseSuspicionsCostAtMostOneHandshake` | Stricter: no handshake with an active owner, and one with an idle owner |
| The exchange's history checker | As strict, for credit that fills release |

## Compaction

Reading it found no loss within P6. Three runs each wrote 98 MiB and killed all nodes seven times: with three copies, with one, and starting from e07677a. The feed was exact in each, also from a cursor
file, and with three copies also after two disks were replaced in turn. The review and these runs cover only "Compact finished segments, and bound what a restart reads", not its later changes.

## Accounts

Reading the claim, retirement, void-turn and bootstrap code found no way to two owners or lost state within P6. A grant needs a committed successor, a successor is replaced only after its
own fence, and a log that may lack entries grants nothing. In the second defect above, which revives logs with stale account rows, the account's counter stayed exact.

## Libraries and the kernel

| Assumption | Check |
|---|---|
| A cjose header is a jansson object, and one token can be verified against several keys | The header file declares the first. Repeated verification leaked 0 bytes per token with 0.6.2.1 |
| cjose checks the size of an ECDSA signature | Its source splits any size in half, so the former size check is lost. The signature must still verify |
| The control buffer holds the segment size, drop count, local address and timestamp | It has room for all four |

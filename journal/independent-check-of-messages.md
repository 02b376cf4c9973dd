# An independent check of messages, mailboxes and session ends

A tester who wrote none of this code checked the [guarantees](../docs/concepts/guarantees.md) and the guides on real processes, without the project's checkers.
P8 held in every run. Three defects at a session's end were found and fixed. The last three runs, on 0f2428a2, had no violation.

## Method

A node program on `hst::run_server()` makes each account write a trace into its own mailbox: each order, sent, handled and returned message, final `handle_deactivation()` and `handle_session_end()`.
Traders send numbered messages, most of them to one of three hub accounts, which answer, forward, refuse or throw. Some receivers never exist, and some are created during the run.
A handler that throws first sends a message marked as void. Two of the traders send most orders, and the hubs often have no terminal.

The recorder keeps what each `hst connect` wrote, read and reported, and the output of two feed consumers. One follows live and restarts from its cursor; the other reads the backlog at the end.

| Promise | Check |
|---|---|
| P1, P7 | A session's records are a prefix of its input. Each reply has the turn number that the order has in the feed |
| P2, P6 | Each reported final offset equals the bytes in the feed, and none is unknown |
| P8: exactly once, in order | For each sender and receiver, the handled and the returned messages together are the sent ones, and each list ascends. Each return has a valid reason |
| P8: void turns | No handled message is absent from its sender's trace, and no marked one appears |
| P8: one order | Both consumers and the account's own trace have the same sequence of turns |
| Mailbox | Two subscribers read the same text for each number, without a gap. One names its position and gets no repetition. The other gets only flagged ones, and none after a handled `completed` end |
| Session ends | One start and one end in the feed. One `handle_session_end()` with the same cause, after the last order and after one final deactivation, whose state counts exactly the saved orders |
| `hst ctl call` | A successful command has sent its message once |
| Progress | After the faults, all messages arrive before any further logon. In one run, answers arrive within 9 s while a killed node stays down |

Clusters had 3 to 8 gateways, two admission nodes and one or three controllers, on three cores, with disks in memory and 0 to 30% loss. Most had `liveness_timeout = "6s"`.
The faults were kills, orderly stops, pauses, full, one-way and partial partitions, old and empty disks, a kill of all processes, drains and ejections. Controllers were killed, paused, cut off and given old and empty disks too.
Many runs added a second kill or pause during each fault. An operator moved and disconnected accounts throughout.
Some runs had 80 sessions of one account that write at the same instant, 3,000 senders to one account, messages of 64 KiB, handlers that use 3 to 5 ms of CPU, or a message that ends its receiver's process.

| Runs | Faults | Sessions | Orders | Handled messages | Returned messages | Mailbox entries | Final offsets |
|---|---|---|---|---|---|---|---|
| All 34 | 522 | 17,457 | 1,211,204 | 2,441,894 | 70,193 | 6,093,868 | 3,127 |
| 17 with all three fixes | 316 | 10,868 | 731,926 | 1,436,045 | 48,359 | 3,660,568 | 1,829 |
| The last 3 | 88 | 2,826 | 184,333 | 364,382 | 7,698 | 933,765 | 452 |

**Sensitivity.** A build that transmits a message before its commit passed a run of kills, pauses and full partitions. A void message needs a sender that reaches its receiver but not its log's members.
That partial partition was added, and the same build then had 24 violations. The unchanged code passed 28 such partitions, in the last five runs.

## Defects

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a handler threw, the final deactivation counted orders that were not saved, and its changes to the account committed. It could release credit that was never reserved | The account was restored from the log, but the session's object was not | That object is deactivated without its account, and only `handle_session_end()` runs. Restoring the session instead would not cover those that cannot resume | `SessionWithADiscardedTurnEndsWithoutItsAccount` |
| A subscriber got up to 2,317 flagged entries again after a completed stream | Only a node with both the connection and the account recorded the last acknowledgement | A `completed` end acknowledges every sent entry. The guide now says that this holds once the account has handled the end | `StreamThatCompletesAwayFromItsAccountAcknowledgesItsEntries` |
| A session that could not resume ended as `completed`, and its final deactivation had no effect | It ended on a paused owner whose account had been taken. The end committed, the handler's changes were void, and the log had no state to repeat them on | The owner logs the final state of every such session. That costs one `save_state()` and one record at each logoff, which was not measured | `VoidFinalDeactivationOfASessionThatCannotResumeRunsAgain` |

## Observations that break no promise

- A session that cannot resume and is lost with its gateway has no final deactivation, as documented. Its cause can then also be `closed_by_peer` or `timed_out`; each occurred once, and the recorder now accepts the first. `handle_session_end()` ran.
- A message that ends its receiver's process cost 3 to 5 processes before the suspension. From the code, a sender that always reaches the new owner over 200 ms after another one would never cause a suspension. No run showed that.
- `hst connect` acknowledges output that is still in its own buffer, so a SIGKILL once lost 3,127 entries. The next `subscribe()` with a number refused the gap.
- 16 of 34 drains exited with status 1 because connections had failed or not moved. The workload kills 8% of its terminals, which is the likely cause; it was not traced for each drain.
- Names with control characters or of 255 bytes, messages of 65,537 bytes, a full outbox, unknown subscribers and absent entries were refused.
  One turn's messages to 20,000 unknown receivers returned in 3.9 s, and 2,000 exceptions took 24.5 s. 200,000 orders that each send a message took 8 to 11 times as long as 20,000.

## Not covered

Real disks and unsynced writes, several machines and path delay, more than a few thousand orders/s under faults, two bad disks, one copy, retention, edges, a change of `state_version`, clients of earlier releases,
a mailbox at its bound, `remove_subscriber()`, and stolen keys or forged controller views. The sending thread was enabled, but its use was not counted. The controller logged only 13 batches of moves off warm gateways.
The program and the recorder are not in the repository.

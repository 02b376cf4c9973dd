# Checking commits, fences and resumes in simulation

## Problem

The checkers assumed one line of owners with one pair of offsets. With a replicated log that is false twice. A fenced owner keeps
consuming and writing until it learns of the fence, and a resume moves the offsets back to the end of some batch, which nobody
knows in advance. The model application also guarded itself: it replied only after its own commit, so no seed could reveal an
endpoint that answers an unrecorded order.

## Options

| Question | Options | Choice |
|---|---|---|
| What is durable? | Decode the disks at each step; decrypt each datagram; wrap the store and believe its committed position | The wrapper. It is independent of both formats. The store's claim is checked separately, by power losses and by replaying the disks. The other two were not built |
| Where may a resume start? | At any offset between the committed and the consumed one; at the end of a batch | At the end of a batch. The monitor keeps (consumed offset, written offset, digest of the state) for each batch since the last committed one, and a resume must equal one of them |
| What does a fenced owner do? | The simulator stops it; it continues | It continues, and writes different bytes. A stopped owner would never append a void record |
| How are calls randomized? | A separate application; calls between those of the workload | Between those of the workload, and after each transition. The workload reaches the frozen states and ends every connection |
| Are there three copies? | Believe `under_replicated_logs`; remove disks | Both. After the nodes report a complete repair, the run removes two disks and replays the others |

For the real server, a session writes all its counters after each change. One comparison at the terminal then covers orders, timers,
writes from outside a handler, and the state.

## What the seeds found

10,000 seeds with one copy and 3,000 with random calls found no fault in the endpoint's handling of commits. The faults were in the
combinations. Each frequency is from the sweep that found the fault.

| Finding | Seeds | Change |
|---|---|---|
| A resumed connection reported `Readable` before `Connected` | About 1 in 6 | The readiness tracker starts at the resumed offset |
| An entry above 1.1 MiB was never repaired, because its last fragments were dropped each time | 3 of 2,500 | Repair no longer splits entries |
| For 10 s after a member returned with an empty disk, no node reported the missing copy | 4 of 2,500 | Ranges that close after a change are examined at once |
| Each resume was fenced, because its activation took longer than `failover_timeout` on a slow link | 1 of 1,500 | The timeout grows with the failed attempts |
| **Output and state changes were repeated after a resume.** `freeze()` had logged them, the attempt aborted, and the next turn logged them again | 2 of 20,000 | A checkpoint follows each freeze |
| A restart during a peer link's handshake made the node unreachable for 30 s | 6 of 20,000 failed to converge; 2 were traced | The handshake fails 3 s after the first answer |
| With a 1 s sync in the quorum, each resume timed out, and each retry needed more commits | 1 of 30,000 | A resume waits for the log up to `liveness_timeout` |
| A leader that sent a large entry at 20 Mbit/s was deposed twice a second, for good | 1 of 50,000 | Elections back off while nothing commits |
| A drain listed moved connections as unmoved, gave one request another's counts, or never timed out on an admission node | 4 of 25,000 | Three corrections |

## Wrong guesses

- Resumes that timed out seemed to be a fault of the log. Most came from the seeds' own `prepare_timeout` of as little as 1 ms.
- Members with 1 s syncs were replaced every 3 s. That exposed a missing hysteresis, but the 4 KiB segments exaggerated it: every commit
  waited for the two syncs that create the next segment. Replicated seeds now use 64 KiB.
- The first fix for the interrupted handshake measured silence. A restarted server can keep answering, and then that handshake never ended.
- The drain that never finished looked like a race between two timers. The fix for that race changed nothing.
- Two existing crash tests failed once a sync took time, because a power loss could keep a batch that was written and not yet confirmed.
  Their assertions stayed. Scripted cases now lose all unsynced sectors, and seeds keep a random subset.

## Accepted

- A corrupted sector in an old segment can go unnoticed, so in 2 of 30,000 seeds a range had two copies while no node said so. There is no scrub.
- An owner sends WELCOME before the first activation is committed. If it fails then, the final offset is 0 and the client must connect again.

A replicated seed costs about 45 ms of CPU in a `-O1` build, against 8 ms with one copy. No function has more than 5% of the profile.

## Planted bugs that escaped

The first run of the 39 mutations missed two, and caught a third for the wrong reason.

| Mutation | Why | Change |
|---|---|---|
| Acknowledging FIN while frozen | Forwarded bytes had become reliable, so the target got the FIN anyway | A scripted case in which the source crashes |
| Confirming entries before their sync | It needs a power loss of both replicas during a sync, and the loss of the owner's disk | A scripted case |
| Leaving an account on another gateway | The run ended by giving every node the unchanged directory, which checks all placements. The seed that failed had found a real fault: a failed drain did not list a session that had arrived by a resume | Both are fixed; 22 of 100 seeds now catch it |

## A million seeds

docs/simulator.md has the counts. All 33 unknown final offsets of the `replication` suite follow a seal that "may lack committed records". Only seed 6183 was traced: the members of a new generation get it by relay
after a crash of all nodes, and so look like two emptied disks. Trusting the one remaining copy would satisfy P6, but gave a wrong offset in the audit when two disks were really empty.
The rule stays, because unknown is the safer failure. Two of the three stalls were traced: both have server links below 3 Mbit/s and repeat the same output; in one, the owner is fenced each time before it commits.

## Six failures in 144,000 seeds

Each seed failed with its fix switched off and passed with it, in one binary whose other changes were switched off, so that the run did not shift.

| Seed | Cause | Change |
|---|---|---|
| `server` 3017713 | An owner answered a stopping member, and died 4 ms later. The member left after 2 s, before the silence counted, and the log had no quorum | The member stays while an answer is overdue |
| `server` 3022844 | The move after the undrain was an operator's `move`. It had joined a drain's request, and kept the drain as its cause | The cause follows the plan that is left |
| `server` 3027304 | The simulator gave a directory change to a clone that ran for 1.4 ms, and not to the original | Each process gets it |
| `calls` 3025077 | `finish()` came between `cancel_handoff()` and its event. The application took the connection for frozen, and recorded no state after the FIN | The endpoint records that the state is unchanged |
| `calls` 3035669 | A frozen source's `abort()` arrived over 3 s after the target had handed the connection on | See below |
| `transport` 3041720 | Replayed packets kept a dead link open for 35 s. It then timed out and lingered for 90 s | A link waits for no final-offset query |

The lost END_REQUEST had been accepted before, and the checker excused it after any further handoff. That excuse is removed. Three designs were considered:

| Design | Result |
|---|---|
| Every handed-off record lingers for the liveness timeout | Not built: ten times as many closed records, 300,000 at 10,000 handoffs/s |
| The source's *committed* vote ends its requests | Not built: the application can still call `finish()` until it has polled the outcome, and a request of an earlier source can pass through later |
| The source sends FORGOTTEN behind its last possible request | Chosen. It adds a message to each handoff, which shares the vote's packet unless the source decides while it transmits, as after an early vote. Its cost was not measured |

## A real power loss

Four nodes on four VMs (cde1c1f, clang `-O1`) were partitioned from each other and then lost power, which dropped their unsynced writes, while 40 clients each sent about 190 lines/s.
The 20 clients with `--resume` resumed once, and their output and the feed equalled their input. For the other 20, the feed equalled the input up to the final offset.
A first run cut the power during the logons, and showed nothing.

## The largest sweep

At commit 008ad78, 1,000,000 `replication` seeds and 48,000 of each other suite ran from seed 3,000,001. None gave a wrong byte or offset. Six and five of them failed otherwise, mostly with incomplete repairs, and are fixed.

# Independent audit

## Problem

The model, the simulator and the history checker were written with the implementation, so they can share its wrong assumptions. This
audit was written by a model that read only the promises, `docs/`, the public headers and `--help`. [docs/audit.md](../docs/internals/audit.md)
lists the checks.

## Design

| Question | Choice | Reason |
|---|---|---|
| Client | `hst connect` | It reports the three offsets, and the recorder sees every byte. `hst terminals` verifies itself |
| Which log records belong to a connection | An account for each process; on the bridge, the first 16 bytes | Needs no counter or ID from the client |
| Hitting a handoff with a crash | Dozens of bridge connections on one account, moved continuously | With one connection for each `ctl move` and the bridge moved only now and then, two 20 s runs moved 161 and 15 connections. With a mover for the bridge: 701 and 558 |
| Network faults | `hst proxy` with a generated scenario | It knows nothing of the protocol |
| Soak load | 4 clients and 16 bridge connections for each application | 0.45 core each. 7 clients and 40 connections took one core each |

A wrong guess: random crashes with stale disks would test the final offset. They hardly do, because the client has usually seen a
later log position, which exposes the stale disk by itself. The first version also waited 1.2 s before a restore in place, to stay
inside a documented limit. With 0.5 s of lost acknowledgements before the crash and without that wait, seed 7 found 13 wrong final offsets.

## Findings

| | Finding | Found by | State |
|---|---|---|---|
| 1 | **Wrong final offset** after a log was restored in place within 1 s: 15 bytes logged, `final_offset=10` | A caveat in the docs, then seed 7 | Fixed; the same seed passes. Block-level snapshots remain an assumption of P2 |
| 2 | A signal during the exit of `hst connect` killed it without offsets, after its orders were placed | Seeds 2 to 7; 47 of 150 aimed signals | Fixed: 0 of 150 |
| 3 | A gateway that clients could not hear locked its accounts out: the logon tried no other | Reading the failures of seed 1, which the check excused as a long outage | Fixed: the logon takes 5.5 s |
| 4 | SIGTERM with no other gateway closed live connections and exited with status 0 | A gap in the docs | Fixed: status 1 |
| 5 | A full stderr pipe blocked the event loop, so a healthy node's connections timed out | By accident: a probe did not read the bridge's stderr | Fixed |
| 6 | Memory grew by 2.3 and 2.9 MiB in two of the soak's four long-lived nodes | Soak, seed 3 | Fixed: nodes return freed memory |
| 7 | A logon that waits for its gateway when its admission node starts to drain fails instead of trying another. No byte is in doubt | Reading the failures of seed 7 | The third audit could not reproduce it |

The growth in finding 6 came in steps, the largest after pauses of 30 s, and was flat between them. After a burst of 200 logons, an idle
admission node stayed at 9.9 MB, and `malloc_trim(0)` reduced it to 2.7 MB (a gateway: 7.6 to 5.3; both start at 2.0). So most of it is
freed memory that the allocator keeps. The check's limit stays at 1 MiB.

Reading the docs also found: no description of the venue protocol; retention defaults that contradicted each other, because a node
deleted its log at 4 GiB although its documented default had no size limit; a node that filled its disk and crashed; a bridge
that only warned about a public address; no way to connect without the key that signs for every account; and no procedure for a leaked
key. Without a shared directory file or etcd, a restarted node forgot its drain mark; it now saves it.

## Runs

Each row is both applications together, on 8 cores that other work kept at a load average of up to 40. The program changed between rows.

| Seed | Seconds | Liveness timeout | Connections | Final offsets checked | Moved | Violations |
|---|---|---|---|---|---|---|
| 2 | 150 | 30 s | 489 | 77 | 2,595 | 1 of finding 2 |
| 3 | 1,800 | 30 s | 10,834 | 639 | 31,674 | 2 of finding 2, 2 of finding 6 |
| 4 | 100 | 6 s | 1,653 | 142 | 5,214 | 2 of finding 2 |
| 5 | 200 | 5 s | 3,494 | 581 | 13,123 | 2 of finding 2 |
| 6 | 150 | 5 s | 2,574 | 342 | 10,861 | 2 of finding 2 |
| 7 | 150 | 5 s | 2,606 | 343 | 12,664 | 13 of finding 1, 1 of finding 2 |
| 7, after the fixes | 150 | 5 s | 2,314 | 354 | 7,845 | None |
| 8 | 60 | 8 s | 513 | 46 | 1,854 | None |
| 9 | 200 | 5 s | 3,162 | 537 | 9,568 | None |

No run had a lost, duplicated or reordered byte, or two owners. In the soak, descriptors stayed at 11, no log exceeded 20 MiB
(16 MiB of retention and the spare segment), and p99 of `ctl move` among connected parties was 0.88 s and 1.21 s.

A miss: no run met the FIN that a frozen source could lose, which 7e1cbb0 fixes. `check_termination` would report the hang, but a
client's half-close seldom meets a freeze at this load.

Single experiments that passed: four kinds of invalid order behind 3 and 2,000 valid ones at 30% loss (every earlier order logged and
answered, exact final offset); 70 MiB through a blocked stdout with six moves.

## Second audit

Another model repeated the audit on the final code, again from the promises and `docs/`. Of the implementation, it read only the
lines that it changed to plant the bug below.

### Making a half-close meet a freeze

The test of each workload was a program with 7e1cbb0 reverted, in 120 s of `echo`.

| Workload | Half-closes | Moved before they ended | Lost FINs found |
|---|---|---|---|
| One account, half-close 0 to 300 ms after `ctl move` starts (60 s, correct program) | About 430 | | Not tried: moves that waited for an impaired node took most of the time |
| Three accounts, the same delays | 4,170 | 1,433 | 0 |
| Three accounts, delay of 0.4 to 1 times the median duration of recent moves | 3,658 | 3,233 | 3 |

The wrong guess was that the freeze follows within about 100 ms. On a busy machine it came after 120 to 300 ms, so most connections had
already closed. A hung connection is also moved from gateway to gateway until a crash ends it with a correct final offset, which every
earlier check accepts. `check_end_of_stream` therefore counts its handoffs, and not the time.

### Findings

| | Finding | Found by | State |
|---|---|---|---|
| 8 | **Deadlock** when partial orders fill `max_buffered_bytes`: none can complete, so none frees memory. With 4 MiB and 24 clients that send 1 MB orders, none finished in 24 s | A caveat in the docs | Fixed: all finish in 6 s |
| 9 | SIGHUP killed `hst connect` without offsets, after its orders were placed | A gap in the docs | Fixed |
| 10 | The library's default `retention_size` deleted confirmed records long before its `retention_age` | The table of defaults | Fixed: no size limit |
| 11 | Two documented commands were unsafe: one wrote a token with mode 0644, and one resent all input after `final_offset=unknown`, which shell arithmetic reads as 0 | Reading the examples | Fixed |

One documented risk remains with default settings: a restored block-level snapshot can give a final offset that is too low. Two others
were fixed later: a node deleted orders after 24 h (65ede17), and every local user could trade through a bridge on loopback (9889834).

### Reviews of test changes

| Change | Verdict |
|---|---|
| 0e7dad7, `crash_matrix` | As strict: the same faults, durations, load and expectations, with 1 s more between the terminal faults |
| 0e7dad7, `paused_source` | Weaker. With the background moves starting 0.1 s before the pause, the paused node was the target of no handoff, against 8 before, at a fifth of the move rate. Two staged classes now require 100 in each target state |
| 344f6b9, the simulator's checker | As strict as the promises need: it excuses only a missing confirmation of a committed handoff whose target crashed. That includes a crash after the target confirmed |
| 57ef428, `check_log_size` | The check counted `directory-view.toml` as part of the log, and failed a soak by its few hundred bytes. That file now has its own limit. Another model reviewed this change |

With its full class sizes, `paused_source` also still failed its phase check: 46 to 59 of 100 handoffs were `offering`. The `voted_abort`
class became late for the attempt window at the moment when they were due, so it now starts 0.2 s later.
At a load average of 60 the full file then had only 85 handoffs `released`. At a load average of 10 it passed.

### Runs of the second audit

All have 4 clients. Other work kept the 8 cores at a load average of 25 to 70. Two earlier soaks were stopped unchecked, after 3 minutes
and 25 s, to take the fix of finding 8 and the change to `check_log_size`.

| Commit | Application | Seed | Seconds | Liveness timeout | Connections | Final offsets checked | Moved | Violations |
|---|---|---|---|---|---|---|---|---|
| 9cd26ec | Both | 21 | 60 | 8 s | 1,691 | 174 | 1,883 | None |
| 9cd26ec | `orders` | 22 | 240 | 8 s | 9,243 | 534 | 6,592 | None |
| 2ff545f | `echo` | 33 | 1,800 | 30 s | 39,059 | 1,187 | 29,786 | 1 `check_log_size` |
| 2ff545f | `orders` | 33 | 1,800 | 30 s | 40,582 | 1,828 | 34,899 | 2 `check_resource_growth` |
| 51cde5b | `echo` | 41 | 120 | 8 s | 3,874 | 197 | 5,003 | 1 `check_survival` |
| 51cde5b | `orders` | 41 | 120 | 8 s | 4,123 | 232 | 4,657 | 2 `check_survival` |

No run had a lost, duplicated or reordered byte, a lost FIN, a wrong offset or two owners. In the soak, descriptors stayed at 11, and p99
of `ctl move` among connected parties was 0.81 and 0.86 s. **The last four runs did not pass.** The [third audit](#third-audit)
has the state of their violations.

- **Memory is not flat.** The four long-lived nodes grew by 0.57, 0.71, 1.08 and 1.44 MiB, against a limit of 1 MiB, and their minima rose
  throughout. The growth follows the retained log. In a separate experiment, 15,200 further short connections added 1,080 and 1,076 KiB to
  an admission node and a gateway with 4 GiB of retention, but 80 and -236 KiB with 1 MiB. That is about 73 bytes for each ownership
  until its segment expires, presumably in the index for final offsets. The soak's logs reached their retention size late or never.
- **One of 7,921 log samples** was 384 KiB above retention plus the spare segment. The log had been exactly at that limit. The likely cause
  is a new spare being written before the oldest segment is removed; that is not confirmed.
- **Three connections failed after their owner was paused** for 7.5 to 7.7 s of an 8 s liveness timeout. Survival is promised only up to
  two thirds of it, and their final offsets were exact. The owner resumed and logged queued packets as the client timed out, which
  `check_survival` takes as proof that the connection outlived the pause. This is a defect of the check: it should require output
  at the client after the fault.

## Third audit

A third model repeated the audit from the promises and `docs/`. It read no implementation source; allocation backtraces showed it some function names.

### Promises without a check

| Promise | Gap | Addition |
|---|---|---|
| Connections survive outages of two thirds of the liveness timeout | Survivable outages stopped at half. Crashes came every few seconds, and any of them excused a timeout | `--survivable` |
| A sender returns to 1,200-byte datagrams | The MTU never changed, and no check saw a live connection that delivered nothing | MTU reductions, a continuous writer and `check_progress` |
| A client's new address is followed | No NAT mapping expired during traffic | Expiry every 30 s |
| Rotation disconnects nobody | No SIGHUP | New certificates and token keys under load |

A wrong guess: bulk traffic would expose an MTU reduction. At 0.5 and 1.6 MB/s it recovered at once. The stall needs a backlog that raises
the datagram size, and then small writes with no gap.

### Findings

| | Finding | Found by | State |
|---|---|---|---|
| 12 | **A live connection stalled** for as long as the MTU stayed reduced. Its small packets arrived, so no probe timeout lowered the size of its retransmissions | Seed 103: 12 of 44 reductions | Fixed in fe7f082: 0 of 42 |
| 13 | A gateway's memory grew by 1.14 MiB in 10 minutes, after the log's index was bounded | Seeds 103 and 105 | Fixed in f82a3da and d843e6d |
| 14 | **A logon hung forever** if its deadline passed while it was frozen for a handoff that then aborted. It also made a SIGTERM drain fail | Seed 104; then 4 of 219 aimed logons with default timeouts | Fixed in e0a3a92: with a liveness timeout of 3 s, from 3 of 220 to 0 of 208 |
| 15 | With a liveness timeout of 8 s, an unreachable gateway and a survivable pause together exceeded a logon's deadline | Seed 108: 2 of 8,947 connections | Fixed in e9cecb8: 0 of 12,045 |
| 16 | After SIGTERM, a node that reaches no gateway closes its connections after 5 s, although that outage is survivable and it has 30 s. The offsets are exact | A drain's exit status in seed 203 | Fixed in 3eec4db; see the [fourth audit](#fourth-audit) |

Finding 13 had two causes. Freed memory was returned once a minute, so resident memory varied by 1.5 MiB on a gateway. The guess that
this was the only cause was wrong: with frequent trimming, seed 105 grew by the same amount. `mallinfo2` then showed live blocks that only grew, and
backtraces named three reused buffers that kept the capacity of their largest burst.

### Earlier open findings

| Finding | State |
|---|---|
| 7, a logon at a draining admission node | Not reproduced: with all gateways paused for 3 or 12 s, 4 of 4 logons survived a drain or SIGTERM of their admission node |
| Memory that follows the retained log; a log above its limit | Fixed in 71e9271. The checks are unchanged |
| `check_survival` after a pause of nearly the liveness timeout | The check was wrong: the owner's own deadline had not passed, so it could read queued packets. Replaced in 109706c and e55e48d |

Another model reviewed the replacement. It found that the first version also excused input that was logged after the owner's deadline,
and approved the second. The check no longer excuses outages between 0.6 and two thirds of the liveness timeout.

### Runs of the third audit

Each row is both applications with 4 clients, at a load average of 3 to 44. *S* marks `--survivable`. The program changed between the
rows up to seed 109. The later rows all ran e9cecb8.

| Seed | Seconds | Liveness timeout | Connections | Final offsets checked | Moved | Violations |
|---|---|---|---|---|---|---|
| 100, earlier workload | 150 | 6 s | 8,645 | 551 | 9,295 | None |
| 101 S, no continuous writer | 80 | 10 s | 4,986 | 112 | 4,770 | None |
| 102 S, the same | 330 | 30 s | 14,175 | 253 | 12,205 | None |
| 103 | 660 | 30 s | 35,190 | 1,102 | 34,394 | 12 of finding 12, 1 of finding 13 |
| 104 | 240 | 5 s | 19,603 | 1,028 | 23,747 | 7 of finding 12, 4 of finding 14 |
| 105 | 620 | 30 s | 42,518 | 1,259 | 44,612 | 1 of finding 13 |
| 106 | 600 | 12 s | 39,796 | 1,677 | 42,612 | None |
| 107 | 240 | 4 s | 19,178 | 1,136 | 24,561 | None |
| 108 S | 150 | 8 s | 6,287 | 139 | 4,066 | 90: the auditor's allocation tracer deadlocked a gateway |
| 108 S, corrected tracer | 150 | 8 s | 8,947 | 168 | 9,764 | 2 of finding 15 |
| 109 | 200 | 3 s | 18,477 | 927 | 24,004 | None |
| 104, after the fixes | 240 | 5 s | 20,092 | 967 | 24,919 | None |
| 108 S, after the fixes | 150 | 8 s | 12,045 | 215 | 15,834 | None |
| 201 | 1,800 | 30 s | 112,063 | 3,323 | 111,161 | 1 `check_survival`, from an external SIGHUP |
| 202 | 200 | 5 s | 16,466 | 738 | 19,556 | None |
| 203 S | 330 | 30 s | 24,388 | 339 | 22,533 | None |
| 211 | 1,800 | 30 s | 109,033 | 3,292 | 105,498 | None |
| 212 | 200 | 5 s | 9,310 | 777 | 8,218 | None |
| 213 S | 330 | 30 s | 16,701 | 286 | 16,746 | None |

Seed 201 ran in the background of a shell. When that shell exited, the four suspended clients of its two independent clusters received
SIGHUP at the same moment, and aborted with their offsets as documented. The whole audit was therefore repeated as seeds 211 to 213,
from a shell that kept running.

Seed 211 had 262 crashes and 554,078 log records. Its four long-lived nodes kept 12 descriptors. Their median memory grew by 0.56 and
0.60 MiB (admission nodes) and by 0.29 and 0.03 MiB (gateways), against a limit of 1 MiB; 30 minutes cannot exclude a slower leak. The
largest of 10,520 log samples was exactly the limit of 20 MiB. p99 of 849 moves among connected parties was 0.96 s for `echo` and 0.68 s for `orders`.

**Admission nodes' resident memory rose, but we found no leak.** In both soaks, the minimum of each long-lived admission node rose in every
fifth of the run: by 168 to 716 KiB from the second to the last. In a repetition with an allocation tracer it rose by 220 KiB, through tables that
keep their peak capacity and handshakes that were pending at the samples. After bursts, glibc's thread cache also keeps pages resident. All three
are bounded. With each fault kind repeated 394 to 2,649 times, an idle admission node gained at most 8 live blocks. See [node-memory.md](node-memory.md).

## Fourth audit

A fourth model ran the unchanged recorder on f0d6b7d (301 to 303). Another model ran 311 to 313 on the same product code, with the
`check_survival` of b777e35. Each row is both applications.

| Seed | Seconds | Liveness timeout | Connections | Final offsets checked | Moved | Violations |
|---|---|---|---|---|---|---|
| 301 | 1,800 | 30 s | 96,634 | 3,379 | 103,673 | 1 `check_survival` |
| 302 | 200 | 5 s | 22,287 | 1,422 | 24,729 | None |
| 303 S | 330 | 30 s | 31,260 | 385 | 28,730 | None |
| 311 | 1,800 | 30 s | 79,960 | 2,961 | 80,672 | None |
| 312 | 200 | 5 s | 11,575 | 894 | 11,804 | None |
| 313 S | 330 | 30 s | 13,614 | 226 | 11,524 | None |

**Finding 17, closed: soak 301 failed because the check was wrong.** One `orders` connection timed out, with an exact final offset, while
its owner was paused for 34.5 s. The owner committed one record 0.15 ms after SIGCONT, with bytes that were written 15 ms before SIGSTOP.
The check took that record as proof that the connection had outlived the pause. b777e35 accepts one such commit. The seed was not repeated,
and its record has no write times, so the new check cannot clear it.

The alternative was a product bug: an owner that reads queued packets before it applies an expired liveness deadline. A model that wrote
neither the product nor the change tested that with one gateway, three clients for each pause and a liveness timeout of 1 s. Each client
wrote five orders after `waitpid` had confirmed the stop.

| Stream before SIGSTOP | Pause | Pauses | With earlier input logged after SIGCONT | With later input logged |
|---|---|---|---|---|
| Idle | 1.6 s | 100 | 0 | 0 |
| Busy | 1.6 s | 341 | 5 | 0 |
| Idle, as a control | 0.3 s | 7 | Not measured | 7 |

All 1,323 connections of the long pauses failed with exact final offsets. The code agrees: the driver reads the clock between receiving a
batch and handling it, and then commits what the application has consumed.

Three more pauses logged later input, and their clients succeeded. They are not in the table because they ended early: each connection
that was examined has its first and last record 0.4 to 1.1 s apart. The three separate clusters resumed within 9 ms of each other, when the
shell that had started them exited. That fits the SIGCONT that an orphaned process group receives; the signal was not traced.

The new check accepts more than the old one only if five conditions hold: a pause, a single later commit, by the paused node, within 0.5 s,
of input written before the pause. Removing any one of them hides the violation planted for it, and those violations fail no other check.
The check cannot distinguish input that the owner had read from input that was still in flight at SIGSTOP, so it now detects the product
bug only through input written during the pause, a second or late commit, or later output.

Soak 311 had 269 crashes and 1,359 unknown final offsets, each after a disk fault. P5's p99 was 0.70 s for `echo` (259 moves) and 0.87 s for
`orders` (372). The long-lived nodes kept 12 descriptors, their median memory changed by -0.14 to +0.42 MiB, and their median log size was
at most 16.1 MiB. In run 312 the p99 of `orders` was 5.07 s over 46 moves, fewer than the 100 that the check needs. That was not diagnosed.

Soak 301's long-lived nodes kept 12 descriptors, and their median memory changed by -0.24 to +0.62 MiB.

Finding 16 is fixed: after SIGTERM with its only target paused for 8, 15 or 18 s, a gateway exited with status 0, and the client's input,
output and logged bytes were equal. A model that did not write the `MoverTest` replacement in 3eec4db found
it as strict as the old test, and the old test wrong: it required an early exit while dead gateways without a drain mark could still return.

### New workloads

A further model compared Python clients' input, replies and final offsets with the logs of f0d6b7d. No byte was lost or duplicated.

| Workload | Result |
|---|---|
| SIGKILL of all nodes right after `hst ctl`, 40 times | All 160 saved views had the change |
| A stalled client at `max_buffered_bytes` | Aborted after 31 s with an exact offset; all 24 other large orders completed |
| 11 drains of about 300 connections at 30% loss, with a crash or an undrain | 233,530 orders, each placed once |
| 460 handoffs over idle peer links at 30% loss | Started within 21 ms |
| SIGTERM with a gateway that stays silent | Status 1 after 30 to 31 s; 120 exact offsets |

| | Finding | State |
|---|---|---|
| 18 | An undrain during a drain succeeded, but left up to 28 of 299 connections on the other gateway | Fixed in 8794263: 0 of 299 in one run |
| 19 | After source and target both restarted, 35 to 42 of 600 clients failed only at the liveness timeout. They never asked the target | Fixed just before 8794263: 0 of 600 in one run |
| 20 | At a full buffer budget, a client that needs longer than the liveness timeout for one order is aborted, even if it sends steadily | Kept, or a slow sender could block all large orders. One document said otherwise and was corrected |
| 21 | `hst ctl --json` exits with status 1 if a node cannot save the directory, but only stderr names the node | Left |

For finding 18, the node waits for the requests that precede the undrain, not for all, because continuous moves would never end that wait.
It gives up after 3 s, so a slower handoff can still be missed; `rebalance` returns that connection.

One logon at 30% loss waited 5 s in `preparing` with a healthy gateway, and then succeeded at the next. That was not diagnosed.

### After the last fix

Another model repeated the audit on 8794263.

| Seed | Seconds | Liveness timeout | Connections | Final offsets checked | Moved | Violations |
|---|---|---|---|---|---|---|
| 321 | 1,800 | 30 s | 92,848 | 3,362 | 87,189 | None |
| 322 | 200 | 5 s | 8,988 | 772 | 8,671 | None |
| 323 S | 330 | 30 s | 12,647 | 220 | 10,827 | None |

The soak had 258 crashes. P5's p99 was 0.74 s for `echo` (242 moves) and 0.86 s for `orders` (389). The long-lived nodes kept 12 descriptors, and
their median memory grew by 0.27 to 0.60 MiB.

# Fault scenarios

## Showing that a fault meets every phase

A passing run proves little if its kill lands between handoffs, and at 0.3 ms server RTT the cutover lasts under 1 ms.

| Option | Result |
|---|---|
| Gauges in the node's counters | Not built: counters are flushed every 250 ms, and a killed node takes its last state with it. |
| Faults triggered by a transition inside the node | Not built: it puts test hooks into the product. The simulator already does it. |
| Replaying the nodes' trace files at each named event's time | Chosen. Each line is one `write`, so it survives SIGKILL. |

The scenarios then stretch the phases with RTTs of 100 or 300 ms. In its first run `paused_source` met 179 handoffs
offering, 108 preparing, 2 copying, 116 awaiting the vote, 100 after an abort vote and 141 released.

A counter of repeated control messages was the first idea for "retries raced". It would never be zero, because each
verdict travels twice even on a clean link. `traces.overtaken_votes` counts a real race instead: 2,172 of 20,672 handoffs.

## What they found

The runs shared 8 cores with compilers, so the times are only indications.

| Scenario | Symptom | Cause | Change and result |
|---|---|---|---|
| `lossy_drain` | 1 of 41,000 connections never closed | The source's commit acknowledged a FIN that arrived after STATE had left, and the forwarded copy was lost. The target never saw the end of the stream. 10,000 simulator seeds had missed it. | The source's cutover offset excludes FIN. A scripted case stalls without the change. |
| `mobile` | A drain took 21 s | A source that lacks the client's confirmation keeps asking at the client's old address until the liveness timeout. | A path challenge makes the client confirm once more. The drain took 5.2 s. That single packet can still be lost, and the run's `move` still took 34 s. |
| `peak_failure` | Invalid run, 251 ms of generator lag | 690 terminals started their TLS handshakes at once. | Paced reconnects: 30 ms. |
| A rolling restart | 23 failed connections | The terminals counted a draining admission node's refusal as a failure when it preceded WELCOME. | They try the next node. |
| `lossy_drain` | The last handoffs took 4 s and the last orders 10 s | The terminals closed 40,000 connections per second at the end of the run, on a saturated machine. | A window of 128 closes per process. Not measured by itself. |
| `crash_matrix` | With the attempt window, p99 handoff duration rose from 4.2 to 10.5 s | Attempts that waited for one paused or cut-off target filled the window for all targets. | They leave the window once the target is silent: 3.4 s. |
| `paused_source` | No stale packet was reported | A replaced owner's packets are rejected by terminals, whose counters were not in the report. | They are included. |

`lossy_drain` first gathered all connections on four gateways with a loss-free move of 5,000 handoffs/s, to need only
20,000 terminals. That move achieved 2,000/s and overlapped the drain: CPU queueing caused repeats, which caused more
queueing. The file now logs on 41,000 terminals, so its percentiles cover the drain alone. Nodes, proxies and terminals
each use about a third of the 8 cores during the drain, 50 to 80% of it in the kernel, so the number of datagrams decides the result.
The four runs of this file took 12.4 s, 23.5 s (a collapse), 18.3 s (throttled by the new attempt window) and 9.5 s. Only the last
passed, with a p99 of 1.5 s. Both the code and the competing load changed between them.

At f0d6b7d, the 8 cores were no longer enough for it. In three alternating runs, p99 was 1.55, 2.80 and 4.18 s and every drain took about 11 s.
e9cecb8, which had passed on that virtual machine hours earlier, failed as well, with 2.16, 2.95 and 3.61 s. On 32 cores, f0d6b7d passed the unchanged
file three times, with 0.21 to 0.28 s and drains of 8.1 to 8.3 s. Counting datagrams by frame type found no large saving: the most frequent was PREPARE, at 11%, and
only duplicate PATH_RESPONSE frames (2%) serve no purpose. They were left.

## Changes to the scenarios

The phase counts failed twice after the [attempt window](drain-overload.md) arrived, while every promise still held. Both
files changed their schedule and kept every expectation.

- `paused_source` raises the server RTT from 0.3 to 300 ms. The background moves then looked congested, and the window
  delayed the staged handoffs past the pause. The background moves now start after the staged ones.
- In `crash_matrix`, handoffs restart in waves after all terminals were cut off, and the next cut, 1.5 s later, met none
  that awaited a vote. The cuts are now 2.5 s apart.

The [review of these changes](independent-audit.md#reviews-of-test-changes) found `paused_source` weaker, and extended it.

One earlier `paused_source` run had an order 2.1 s late, against a limit of 2 s, with 53,000 datagrams dropped by
overloaded proxies. The likely cause is the 300 MB backlog of the `copying` class at the end of the pause; that is not confirmed.

## Review of the log's crash property

The property exempts a failed sync after an idle second from "every crash resolves". That is as strict as P2 needs: the
answer is "unknown", never a wrong offset, and replay must still return every acknowledged byte. But the exemption applied
once the failure was armed, also when a crash or a full disk ended the process first. It now requires that the sync
really failed, and 2,000 histories of 12 crashes pass.

## An intermittent miss of P5

`LossyDrainAtLongRttAndWithBurstLoss` failed once with the code of e9cecb8, on an otherwise idle machine: p99 of 353 handoffs at 230 ms RTT was
2.35 s, against 2 s. No handoff aborted and no order was lost. The same scenario, four runs at a time:

| Program | Runs | Median p99 | Three worst | Failed |
|---|---|---|---|---|
| f30e3ef | 16 | 1.30 s | 1.46, 1.92, 2.03 s | 1 |
| e9cecb8 | 16 | 1.28 s | 1.35, 1.61, 1.61 s | 0 |

We suspected a stalled peer link or a full attempt window. Both guesses were wrong: traces showed that the slow requests waited 0.9 to 1.3 s before
their first attempt. An idle peer link repeated an unanswered keepalive after 469 ms, and a node avoids a target after 400 ms of silence. So one lost
packet made the only target unavailable until a PING and its reply both arrived.

The link's opener now repeats the PING like a control message. In 30 simulated minutes at 30% loss, the longest silence fell from 3.28 s to 0.054 s. The
unchanged scenario then passed 20 of 20 runs, one at a time, with a p99 of 1.17 to 1.39 s. With three to five runs at a time on a saturated machine, its
admission handoffs miss 2 s before and after the change.

# The stall of a cutover

**Problem.** In virtual time a handoff stalls orders for 0.3 ms. With real processes, `handoff_delay` p99 was 32.1 ms, no better
than the best peer. All figures are single runs on the 32-core machine; docs/performance.md has the final ones.

| Change | p50 | p99 |
|---|---|---|
| `baseline` | 3.1 ms | 32.1 ms |
| A new epoch always resends its latest 12,000 bytes | 3.1 ms | 6.2 ms |
| Votes leave before the group commit | 2.3 ms | 3.7 and 3.8 ms |
| The same with the log on tmpfs, as a bound for any change to the sync | 1.1 ms | Hidden by stalls of the host |

The 32 ms was a race that the simulator's equal link delays hid: the target's commit overtook the source's last replies, the client
rejected them as stale, and the target waited a round trip for a range report. `baseline` servers with the current client library
had a p99 of 4.5 to 5.8 ms.

What remains is the log. A busy gateway is nearly always inside `fdatasync`, so each of the cutover's four steps waited for the
current sync and then for its own iteration's sync. Votes depend on no record, so they now skip the second wait. So does STATE if
the connection consumed and wrote nothing in that iteration, which is usual: READY stops delivery before the batch's orders are read.
Only a sync on another thread could remove the first wait ([log-sync.md](log-sync.md)).

**Wrong guess.** Runs with a p99 of 5 to 20 ms suggested a timer or pacing. Printing each worst order's time showed all eight
terminals late at one instant that was unrelated to their cutovers, in the runs in which a sleeping probe thread also overslept: stalls of
the virtual machine. Eight windows overlap, so one such stall in 15 s sets the p99.

## Waiting for the vote before the sync

Commit 0265828 has two further ideas. A node that has sent STATE or its vote polls for up to 0.7 ms before it starts a sync, so that the
answer does not arrive during one. And forwarded bytes leave before the sync, as votes do. Median and range of six alternating runs:

| Design | p50, ms | p99, ms |
|---|---|---|
| Neither (kept) | 2.00 (1.97-2.09) | 3.39 (2.82-5.54) |
| Early forwarding | 2.05 (1.97-2.13) | 3.51 (2.93-3.83) |
| Waiting for the vote | 2.27 (2.11-2.36) | 4.01 (3.21-4.59) |
| Both | 2.29 (2.18-2.42) | 3.79 (3.39-4.69) |

Timestamps in the nodes showed no gain from waiting: the median hop took 0.3 ms either way, of which 0.15 ms is the link, though most samples were
logons. The wait probably loses because it delays the orders of the other connections that are moving.

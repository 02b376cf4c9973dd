# What asynchronous commits, three copies and failover cost

Each figure is from three runs on 32 vCPUs, with all nodes on one virtual disk. The profiles are from a busy 8-core machine.

## A 20 ms stall with three copies

`handoff_delay --duration 4s` had a p99 of 21-24 ms with three copies and 4 ms with one.

| Experiment | p99, ms | p50, ms | Conclusion |
|---|---|---|---|
| Unchanged | 15-25 | 4.6-5.6 | |
| 2 MB segments | 18-28 | 5.7-6.1 | The first guess, that three nodes prepare large segments at once, was wrong |
| Logs on tmpfs | 13-23 | 2.5-2.6 | The disk does not cause the stall, but it causes half of the median |
| Entries freed gradually, 14 s runs | 7.5-9.0 | 4.3-5.0 | Kept |

A profile in 20 ms intervals showed the members in `free` at the same moment: each dropped a whole generation when it applied CLOSE, so no
quorum was running. A replica now frees its predecessor's entries as it appends its own. The last row has 408 samples per run and the others 112,
so part of its gain may come from the statistic.

## The sync thread

| One copy | Library of 9cff477 | Asynchronous log | TCP peer with the asynchronous log |
|---|---|---|---|
| `handoff_delay` p50, ms | 2.29, 1.93, 1.90 | 2.39, 2.38, 2.21 | 1.62, 4.00, 1.51 |
| p99 | 6.3, 3.9, 10.3 | 5.4, 10.0, 3.7 | 6.2, 29.8, 3.7 |
| `order_cpu`, us | 95, 102, 93 | 135, 152, 128 | 109, 136, 103 |
| `order_rate`, log off | 47,200, 36,600, 45,800 | 33,600, 43,900, 43,900 | |
| The same in 1 s trials | 62,900, 48,800, 61,000 | 61,000, 54,900, 48,800 | |

The host disturbed the second run of each and the old library's third. Each commit now wakes the sync thread and then the loop, and both share the one
measured core. In the profile, the kernel has four fifths of the node's time. [commit-batching.md](commit-batching.md) compares the alternatives.

## CPU with three copies

At 3,333 orders/s nearly every order has its own three syncs and two exchanges between servers: 447-481 us. `log_commit_interval = "2ms"` gives
226-248 us, and 56-60 us with one copy, for 1 to 1.5 ms more at p99. It batches only the syncs. Reaching 150 us needs the owner to batch its APPEND
messages too: see [commit-batching.md](commit-batching.md).

## Failover

The limit is the timeout and three client RTTs: 190 ms.

| Version | p99 at 3,333 orders/s, ms | At 80% of capacity |
|---|---|---|
| First measurement | 254 and 298, p50 231 | 265, 447, 726, the last two invalid |
| RESUME no longer leaves ahead of the handshake's last flight | 207 and 209, p50 168 | 273, 274, 298 |
| Handshakes run on worker threads | 204-210 | 244, 250, 304, all invalid |

Two members accept 667 TLS handshakes, at about 0.7 ms each in the profile, and these start only after the fence. Starting the handshake beside the
fence should gain one RTT. It needs the final offset moved out of the ClientHello, and was not tried.

The case first paused and then killed the same gateway. Gathering the terminals again raced with their return to their own gateways and ended two
runs, so each failure now has its own cluster.

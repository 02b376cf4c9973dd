# The time of commands

**Problem.** Nobody had timed `hst connect`, `hst ctl`, `hst log`, log recovery or the history check at ten times their usual size.
The cases `connect`, `ctl`, `log` and `history_check` do. No time grew faster than its input.

| Command | First result at ten times the size | Bound | Action |
|---|---|---|---|
| `hst log`, 2 million records | 1.94 s | 0.35 s to read and check the log | One date for each second and one reused buffer: 1.13 s. |
| Log recovery, 400 MB | 0.45 s | Reading the log | Linear is too slow here: a day's log would take minutes, longer than clients wait for a final offset. `recovery_size` now bounds the part that is read |
| `hst connect`, 1 GB each way | 4.4 s | The gateway writes each logged byte twice, as filler and as data, and syncs it | None |
| `hst ctl status`, 80 gateways | 0.12 s | One mutual TLS handshake for each node, on one thread | None: about a second for 1,000 nodes, by extrapolation |
| History check, 2 million records | 0.31 s, and 0.10 s to merge | Reading the log | None |

## Resume, repair and the feed

The cases `interfaces`, `repair` and `feed` time what replication added. Each figure is one run in ms on the [8-vCPU VM](af-xdp.md), at the usual size and at ten times that.

| Interface | Resume, of which 100 is the timeout | First echo | Echo of an order | Of a burst |
|---|---|---|---|---|
| C++ | 116, 130 | 36, 32 | 1.1, 1.2 | 4.2, 20 |
| C | 116, 135 | 37, 37 | 1.2, 1.0 | 3.7, 18 |
| Python | 116, 136 | 465, 356 | 1.2, 1.6 | 4.4, 23 |
| `hst connect` | 113, 136 | 43, 40 | 1.2, 1.5 | 4.2, 18 |

Python's first echo includes the start of the interpreter and its imports. We did not divide it further.

| Orders in the log | 67,000 | 605,000 |
|---|---|---|
| Feed in C++ | 104 | 838 |
| `hst log`, and with `--account` | 134, 60 | 1,385, 357 |
| Repair of an empty disk | 289 | 2,386 |
| The same with read-ahead and the new pause | 286 | 1,293 |
| Catch-up after a pause, before and after | 376, 438 | 2,082, 2,079 |

Repair was the slowest, at about 55 MB/s. Its time must grow with the log, because every byte needs another copy. But a sender read a part, sent it, waited for the sync, and then paused for the sum of the three.
That was meant to leave half of the link and of the disk to the orders, and left far more. It now reads the next part meanwhile, and the target reports its share of the time, so the interval is twice the slower of link and disk.
The two changes were measured only together. Several parts in flight would be faster still, but a commit could then wait behind all of them; that was not built.

Catch-up did not improve, and we have not found out why. At a later commit, 2 million orders took 3.0 s to repair and 5.8 s to catch up. In small runs, every node reported full replication for up to 60 ms after the paused member
continued, while its disk still lacked orders. The case therefore also reads that disk.

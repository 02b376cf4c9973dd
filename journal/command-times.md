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

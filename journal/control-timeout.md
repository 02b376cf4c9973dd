# When a node counts as unreachable

**Problem.** `hst ctl` should give up on a dead node after 2 s, but its own handshakes with 1,000 nodes take 1.3 s of CPU time, and
longer on a busy machine. The figures are from `hst ctl status` against 1,000 live node processes on a shared 8-core virtual machine
with a load average of about 20. The versions ran one after the other, not alternately.

| Timeout rule | Live nodes reported unreachable, per run |
|---|---|
| 2 s from the request or from the latest handshake with any node | 201, 0, 0, 914, 189, 0, 0 |
| Ten steps of 0.2 s, each timed from the end of the last; a step with a handshake does not count | 0, 0, 0, 0 |

**Wrong guess.** Socket buffer overflow: the kernel's UDP drop counter did not change in the runs with 914 and 189. The first node in
the list was among the failures, which points to deadlines that expired while the client was still starting the other handshakes.

**Choice.** Steps, so that a stall of the client costs at most one step. `status` then took 1.5-2.6 s for 1,000 nodes. Dead nodes add
one timeout however many there are.

# Overload control

## Problem

The ingress queue had never met overload, because simulator steps took no time. `HostConfig::cpu_costs` now charges 1 µs per read, 5 µs per
handled or sent datagram and 500 µs per handshake. The figures below are from `tests/simulation/overload_test.cpp`, in virtual time, with three log copies
and 10 ms RTT. Its sizes changed during the work, so compare figures only within a row.

| Case, on half a core | `handle_datagram` | `queue_datagram`, final |
|---|---|---|
| Logons at 1.2 times the capacity of 825/s for 8 s, then 0.8 times | 74/s, then 0 | 802/s throughout |
| 4,000 connections at 65% CPU, 1.6 s after a pause of 300 ms (normally 280 orders wait) | 22,671 orders wait | 332 |

## Logons

The queue as first written only postponed the collapse: 1,257 logons/s fell to 459/s after 10 s. Three changes went in together, so their separate gains
are unknown. With them 1,600/s held at four times the capacity. The causes were found by reading:

- A first flight waited up to 250 ms, and its client repeated it meanwhile. A copy left the queue after its handshake had completed, started another, and
  held a slot for 30 s. The queue now keeps one datagram per handshake.
- A waiting logon started further handshakes with the same server. It does not once that server has said BUSY.
- With a fixed retry delay, the cost of refusing grows with the number of waiting clients. The delays now space them evenly.

## Orders and failovers

At four times the capacity with a `failover_timeout` of 100 ms, goodput was 32% of the capacity on a whole core, and under 1% on a quarter, followed by a failover.
The first guess was that the owner answered too slowly. The larger cause was at the members: 4,000 clients each sent them 40 queries per second, which had the
highest priority. The members fell behind, commits stalled, and they then took their own unread socket for the owner's silence.

| Attempt | Result |
|---|---|
| Queries get a quarter of a slice; clients add the queue delay to their timeout; slices adapt to the measured time; no early bare ACK | Whole core: 23,841 to 109,037 orders/s. Quarter: still a failover, with iterations of 35 ms |
| Read for at most 3 ms; postpone the server's own probes, of which it sent 7,600 per 50 ms after a pause | Iterations of 7 to 10 ms, and still a failover |
| Answer no query while the socket is backlogged, and batch after two unanswered probes | Quarter: no failover; 10,038 and 29,149 orders/s in the first two seconds, against a capacity of 18,500 |
| The same without that batching | A failover |
| Limit that batching to 100 ms instead of 250, which an existing fault test required | 4,305 and 22,195 orders/s |
| Peer links adopt a lasting delay instead of shrinking their window | 4,660 and 30,182 orders/s |
| Send for at most 3 ms, peer links first; hold queries after a backlog too | No measurable change in these cases. Kept, because they bound the owner's silence |
| Members tolerate twice the owner's recent longest silence | No gain, and seed 58 of the replication tests failed. Not committed |

With all three nodes on a tenth of a core, a failover still occurred. The owner's answers to its members' pings waited in its socket, behind its congestion window, or in a batch.

| Attempt | Result |
|---|---|
| An owner with a backlog sends unreliable overload reports, which need neither input nor window | No failover on a tenth or a twentieth of a core, or with a quota of 10 ms in each 100 ms |
| Read for 12 ms instead of 3 | 9,200 instead of 13,793 orders/s. Not committed |
| Report slow commits too | It seemed to end a failover that had returned 7.6 s after the surge, but that came back after unrelated changes |
| Cleartext packets and connections take turns in the output | 16 seeds of 16 pass. By our reading, a member's answers to 62 queries had used all of its 3 ms for sending, so its own pings never left |

With the last change, the tenth of a core with 1,000 connections no longer needs the reports. The quota and the sockets that overflow still do.

**Not solved:** a node that cannot read its socket also loses its members' acknowledgements, and then serves a tenth to a third of its capacity. A receive queue for peer links would prevent that.
A process that stops without warning for a third of the `failover_timeout` cannot be told from a paused one.

## On real sockets

The benchmark's logon goodput at four times the capacity was 74% of the peak while all surges shared one cluster, and 83% with a new cluster for each, in a profiled run. The three published runs had 95% to 100% at that load, and one had 88% at twice the capacity. The simulator keeps 97%. One probable
cause of the losses is the cost of BUSY: on loopback the sender also pays for waking the client, and the kernel takes 44% of the admission node's core. That was not tested, and no fix was tried.
The closed-loop order capacity with three copies rose from 23,000 to 34,000 orders/s between two builds, of which the second had a warm-up. The commit latency may limit it as much as the CPU does.

With a logon capacity of 2,400/s, two later runs kept 93% and 88%. A profile confirmed the cost of BUSY: sending takes 11% of the admission node's core at its capacity, and 19% at four times it.
We then limited a shedding node to one commit in 4 ms. Three runs kept 86%, 76% and 53% while the measured capacity varied from 2,300 to 3,200/s, which shows no gain, so the change was not committed.
The last attempt to run the benchmark ended with an error, because one logon was deferred for its whole timeout of 30 s. Deferred clients are not served in order.

## Retry slots

On 32 cores, logons kept 78% of their peak at twice the capacity, and 66% at four times it. Deferred clients returned at a fixed rate, with a random factor, and competed with new ones. Where links limited the admission
nodes of [`wide_drain`](wide-cluster.md), each logon was refused about ten times.

| Change | Result |
|---|---|
| Slots at the measured rate of handshakes, without a random factor | Simulator, twice the capacity: 1.05 refusals per logon, against 2.87 at a fixed 4,000 slots/s. `wide_drain`: 850 instead of 4,000 BUSY/s, and a p99 logon time of 6.0 instead of 14.2 s, together with the reserved cores |
| New clients do not overtake deferred ones | Simulator: after 2 s, 127 instead of 242 of the first 1,237 logons still wait. Refusals rise from 0.97 to 1.05 |
| Both, in the benchmark | 73%, 84%, 95% and 97% of the peak |
| Cleartext packets are encoded without allocations of 1,200 bytes | 64% to 89% in seven runs, so no gain that the noise lets us see |
| Handshakes run on the loop of a node with one CPU | Goodput at four times the capacity is 83%, 85% and 94% of that at twice it |
| Slices grow by 1/256 of the backlog, alternating with the row before | 100%, 116% and 222%, where the last shows only the noise |

With all of them, the benchmark kept 84%, 100% and 99% of the peak, at capacities of 3,658, 1,911 and 2,065 logons/s. The state before these changes, in alternate runs, kept 92%, 88% and 67% at 3,218, 1,891 and 2,196. The p99 logon time at four times
the capacity was 8.3, 4.8 and 6.2 s against 13.6, 8.1 and 8.0 s. Three more runs at `f828a5e` kept 71%, 73% and 99%, at 3,278, 2,520 and 2,376 logons/s.
All ran on an 8-vCPU AMD EPYC VM with `-O2`. **Its speed changed by up to a factor of two within a run, and these runs show neither the target of 90% nor a gain in goodput.**

**Limit.** At four times the capacity, a node sends four refusals for each logon that it serves. At an estimated 10 µs each, mostly the kernel's on loopback, a core that needs 280 µs for a logon keeps 87%, and one that needs 500 µs keeps 93%.
Holding a first flight without an answer would cost more, because its client repeats it every 100 ms. A backlog above 3 s is refused again, and loses its order.

**Wrong guess.** We suspected idle gaps from the random delays. We profiled only the slots, with which the admission node's core was never idle at four times the capacity, and the goodput still fell.

## One token

Fair turns by account were considered for the ingress queue too, and rejected by calculation: with one turn per account and a round of 100 ms, each of a broker's
1,000 connections would be served once in 100 s, and time out. Accounts therefore alternate only for handlers, and `max_account_connections` bounds the rest.
Dividing an account's memory among its connections was also rejected, because buffers that were filled earlier cannot shrink. A shared quota has neither fault.

The connection limit rejects a logon after its handoff. Refusing the handoff would mark the gateway unavailable for all accounts, and split the account.

A neighbour sent one order at a time to real processes for 5 s. These are single runs on a busy machine, and the current build was less optimized, so only the magnitudes count.

| The other account | 0.1.0: p50 and p99, ms | Now, with three copies |
|---|---|---|
| Streams 1 MiB orders | 3 and 224; it got 244 MiB/s | 14 and 42; it got 69 MiB/s |
| Has 100 non-readers at the highest `report_rate` | 481 and 642 | 1.4 and 6.4 |
| Has 70 non-readers with full buffers; the neighbour's orders have 200 kB | No reply in 10 s | 2.5 and 9.6 |

With fair turns alone, the second row's p50 was still 101 ms, because one late turn drew up to 100,000 report times. One Poisson draw replaced them.

## ARP

The kernel charges a datagram that waits for ARP to its socket, up to 208 KiB per neighbour, and Debian's largest send buffer is 416 KiB. A separate socket for silent
peers would miss the first datagrams, and `IP_RECVERR` reports the host only after 3 s. Replacing the send socket needs no knowledge of the cause and works for any number of hosts.
In the test, with 100 unresolved hosts, a client gets no answer in 60 s without it.

## A full disk

A node cannot know whether the others have space, and a lower threshold would only move the fault. So the drain for disk space accepts logons and passes them on if it can.
Such a gateway still refuses other gateways' connections, an operator's drain included, because an offer does not say why it was made.

# Background traffic yields to orders

**Problem.** Twelve feed consumers read a backlog through an uplink of 50 Mbit/s with a queue of 200 ms. Each connection tolerates a window of 64 KiB under delay, and a bulk one competes like TCP, so together they filled the queue.

| Option | Assessment |
|---|---|
| A gentler congestion controller for each connection | Its minimum window still adds up over the consumers, and it does not limit their CPU time. Not built |
| A second link for background messages | Another handshake and another failure to handle. Not built |
| One rate for the endpoint, applied where bytes enter a send buffer (chosen) | It paces the producer's reads and CPU time, and a link's other messages overtake what has not entered |

| Order latency during the catch-up, ms; three alternating runs of real processes | p50 | p99 |
|---|---|---|
| 2217f52b | 83, 106, 121 | 124, 136, 227 |
| With the shared rate | 7, 5, 6 | 28, 27, 35 |

In `BackgroundTest`, the backlogs keep over 70% of an uplink of 50 Mbit/s or 1 Gbit/s.

**Wrong guess.** The first version followed only the delay, as the lowest sample of an interval, and doubled its rate while that was low. The samples lag, so it reached 20 times the uplink's rate, and then kept a sixteenth of that as its minimum share.
The rate now grows only with the delivered bytes, and a sample counts only with progress.

## Saturated cores

**Problem.** A consumer fell behind for good when the nodes waited for their cores. We blamed the minimum of 500 kB/s. A trace of the rate showed a second cause: the senders delivered only half of it,
because a loop that woke up late lost all turns but one, and each decrease starts from the delivered rate.

| Change | Why |
|---|---|
| A late loop gets up to 32 ms of turns | Its orders have waited as long |
| The minimum is 5/4 of the endpoint's other input | Every byte of a log was input. Half of both directions, our first try, only equalled the order rate on a follower |
| That minimum ends for 10 s after a standing queue in the network | Without the pause, an uplink with 80% orders had a queue of 60 ms again and again |

One core ran four nodes, their clients, four busy loops and a consumer of a 200 MiB backlog, beside 2 MB/s of orders. This is one pair of simultaneous runs, on a contended host.

| | Before | After |
|---|---|---|
| The consumer's rate, MB/s | 0.7 | 5.2 |
| Order p50 / p99 without the consumer, ms | 12 / 45 | 15 / 49 |
| With it | 16 / 136 | 19 / 225 |

An earlier pair, with less contention and only the first try of the minimum, had 2.7 and 2.8 MB/s.

## State transfers

As background messages, the parts could be overtaken by the APPEND that ends them, and would queue behind a repair. They instead stay ordinary messages, whose size and time the shared rate sets.
That limits only the rows: a pass adds the new entries to each part, so it cannot overflow. A transfer that a commit or an election waits for does not yield, and the time of yielding does not count against a slow member.

`StateTransferYieldsToOrdersOnANarrowUplink` sends 16 MiB through 4,000 datagrams a second. The orders' added delay fell from 36 to 9 ms at p90, and from 45 to 19 ms at p99.

## Repair and drain of a log

One run of `hst_bench log_growth` on 4 cores of a host with a load of 50 to 70. All four nodes shared a disk that wrote 296 MB/s with `dd`. The member's directory had 445 MB, with its journal.

| | Time, s | MB/s | Order p99, ms |
|---|---|---|---|
| No copy | | | 8.7 |
| Repair | 3.4 | 130 | 38 |
| Drain | 2.4 | 183 | 23 |

The drain reaches half of the disk's rate, and the repair, whose time includes a restart, nearly does. **Both miss the limit of twice the p99.** At a quarter of the size they met it, with 24 and 13 ms against 13 ms, so the noise is as large as the effect.
The rate follows only links and loops. If the journals' syncs wait for the chunks' writes on this shared disk, which we did not measure, the commit time has to become a delay signal too.

## Not done

- **Bulk accounts** are not background traffic. The shared rate cannot tell the gateway's uplink from a sole client's own path, where the connection must compete with TCP. The RTTs of the peer links could.
- A receiver has no lower class for background input. It reports its queue delay, to which the sender yields.

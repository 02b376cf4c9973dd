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

## Not done

- **State transfers** still use the link's ordinary messages, with eight parts in flight. The APPEND that follows must not overtake the last part, and a transfer at the minimum rate could overflow its pass for good.
- **Bulk accounts** are not background traffic. Their connections compete with TCP on purpose, and only the turns of `SessionRunner` limit their CPU time.
- A receiver has no lower class for background input. It reports its queue delay, to which the sender yields.

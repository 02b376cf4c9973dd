# Sharing a queue with TCP

## Problem

The congestion controller grew below 2% loss and shrank on delay. `tcp_fairness` showed both errors (one run of 15 s, built with -O1):

| Queue | HST, Mbit/s | CUBIC, Mbit/s |
|---|---|---|
| 5 ms at 50 Mbit/s | 43.9 | 1.3 |
| 120 ms at 50 Mbit/s | 14.7 | 33.0 |
| 10 ms at 10 Mbit/s | 9.0 | 0.4 |
| Alone: 5 ms; 1% and 10% random loss | 44.7; 47.5 and 42.9 | |

## Options

Plain CUBIC would lose nearly all throughput at 30% loss and fill every deep queue, so it was not built. A drop-tail queue loses packets only while it is full, so
the RTT samples beside a loss tell overflow from random loss. The chosen design keeps the old rules, and caps the window at CUBIC's while all losses look like overflow. It applies only
to a sender with a large backlog, because the jitter of a busy host makes random loss look like overflow, which must not slow an order stream.

| Attempt, in the simulator | Result |
|---|---|
| Count overflow during the start too | The start ended at half of the link rate, and a transfer alone in a short queue delivered 0.63 of it. Without that, 0.85 to 0.90 |
| A model of CUBIC without a timeout as the competitor | It stalled after losing a whole window, and HST seemed to take 1,094 times its share. With a timeout: 0.97, 0.60 and 1.00 times, in queues of 5, 30 and 120 ms |
| Alone in a 240 ms queue at 10% loss | An older fault: the window jumped to the best round's size, which included the queue, and so each jump was higher, up to ten times the path's capacity. Growth of at most 4/3 per round ended the 527 overflows and raised the delivery from 0.80 to 0.85 |

[release-figures.md](release-figures.md#sharing-a-queue-with-tcp) has the final figures.

## Redundancy

Orders that fill two thirds of a link with a 4 ms queue met 2 s of random loss. Copies and repair symbols then kept the queue full, and its loss kept them on: 3 to 6 s later, 6,910 packets
overflowed at 5,000 orders/s and 158,580 at 2,000. `OverflowDetector` suspends the redundancy as an experiment, and under 1% of the packets overflow.

Its first version required a steady RTT. At 500 orders/s on a 960 kbit/s link, the packets' own sizes vary the RTT, so it missed the overflow of 17,482 packets. Counting samples
without an empty queue left 294. That link's queue is smaller than one full packet, and the case is not in the test.

## BBR, and CUBIC with a small window

With only the rules above, BBR took 14 times HST's share of a 5 ms queue, and HST took four times BBR's share of a 120 ms queue.

| Fault | Cause | Fix |
|---|---|---|
| 2.3 times CUBIC's share at 10 Mbit/s | TCP does not grow during recovery and rounds its window down, which costs it 40% of its growth at 17 segments | The cap does the same: 1.4 times |
| Four times BBR's share of a deep queue | HST filled the queue like CUBIC, and BBR keeps only two round trips in flight | Hold half of the peak rate against delay, and follow CUBIC only after an overflow: 0.9 times |
| 1/14 of BBR's share of a shallow queue | BBR overflows the queue every eight rounds, and HST backed off each time | Ignore overflow while the others do: 0.48 times |
| The same, remaining | Bursts of two packets met a queue with room for one | Pace each packet in that state: from 0.17 to 1.08 times in the simulator |

The frequency of losses cannot identify BBR: two CUBIC flows of 17 segments also overflow every ten rounds. Several CUBIC flows look like one BBR flow in every
signal that we considered, so the sender runs a trial, and undoes it if it gains too much. Against four CUBIC flows it takes up to 2.1 times one flow's share.

| Failed attempt, in the simulator | Result |
|---|---|
| Raise the peak rate at each overflow, instead of a state that ignores delay | The estimate reached twice the capacity, and HST took 72 times CUBIC's share |
| Trials in a queue of any depth | 3.4 times the share of each of four CUBIC flows, which need many seconds to recover |
| Start the mean rate at the first round's rate | A sender alone ran a trial, and delivered 0.67 of the link rate |
| Measure the path's RTT only after a lasting delay | A sender that joined BBR's queue took that delay for the path's, and 8.5 times BBR's share |
| Return from that measurement with an unpaced burst | It overflowed a short queue: 0.57 of the link rate |

**Remaining.** The simulator's CUBIC has no HyStart. If it starts a few round trips before HST in a 120 ms queue, HST has 0.45 of its share over the next 50 s.
Alone in the 5 ms queue, HST now delivers 42 instead of 45 Mbit/s. Only version 1 of BBR was modelled, and several BBR flows were not tested.

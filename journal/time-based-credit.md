# One pace for handoffs

## Problem

Eight rules paced handoffs at e07677a: the target's credit, a minimum rate that overrode it, a default rate at the source, a limit per iteration, a window of link handshakes, links in advance, a wait limit for links, and a
twentyfold delay of convergence under overload. The source's rate started any drain within 0.6 s, whatever the machine could do. On a saturated machine, the orders of moving terminals then waited for seconds.

## Design

[The earlier credit](handoff-credit.md) was held until a handoff completed. That needed a weight for the client's RTT, a detector for silent clients, and a minimum rate for stalled handoffs. Returning credit with time needs none
of them, and no state for each handoff. The same object now also paces the source, which is where a drain concentrates its work, and the handshakes of new links.

The sessions of one account start in the same iteration, even beyond the credit. The account's state leaves with the first frozen session, and the others could not trade while they waited.

## Variants

`hst_load` at reduced sizes, one seed each except three for `venue`. The first row ran before the new delay signal, and the others with it. All ran before the new redundancy budget.
Each cell is the time until 99% had moved in seconds, and the p99 `handoff_delay` in ms; for `venue`, that of the algorithmic class.

| Variant | `venue` | 16 gateways on one core, 30% loss | The same on four cores | 8,000 from one clean gateway | 2,000 at up to 300 ms RTT |
|---|---|---|---|---|---|
| e07677a | 0.78, 30 | 4.5, 3,598 | 0.77, 556 | 0.67, 2 | 1.44, 2,051 |
| From 1,600/s. Each RTT sample raises or lowers the rate by the inverse of its handoff's age | 0.47, 28 | 7.5, 879 | 0.87, 534 | 0.77, 369 | 1.43, 1,968 |
| The rate doubles or halves every 70 ms instead | 0.43, 39 | 8.5, 853 | 0.83, 630 | 0.65, 146 | 1.24, 2,012 |
| It only grows, and a delay divides it | 0.43, 39 | 5.5, 1,111 | 0.81, 628 | 0.65, 146 | 1.24, 2,012 |
| The same with the delay's square, and 25 ms tolerated | 0.42, 39 | 5.3, 1,515 | 0.78, 674 | 0.65, 144 | 1.26, 1,913 |
| From 2,000/s, doubling every 140 ms, halving every 280 ms, and 20 ms tolerated | 0.45, 34 | 5.5, 1,629 | 0.78, 564 | 0.70, 3 | 1.34, 2,017 |

We chose the start and growth of the last row, without the decrease, and 10 ms. The variants were switches in one working tree, and are not in the history.

- Growth by samples is fastest for near clients, whose samples say nothing about the work that distant ones have yet to cause. It overshot the clean gateway's capacity.
- A decreasing rate adds nothing to the division by the delay. Where other work saturates the machine, it only starves the drain.
- On a saturated machine, the drain's time and the orders' latency are one trade-off. The old rules were at its extreme.

## Links

| Rule | Result |
|---|---|
| The window of handshakes, links in advance, and all links at the start of a small cluster | Deleted. A link costs four credits instead |
| BUSY from an admission node whose logons wait for links | Deleted. Without the window no logon waits for another's link, and the test of that rule still passes |
| Visiting the targets in turn | Kept. Without it, 16 gateways on one core took 10.4 instead of 9.8 s, with a p99 delay of 1,165 instead of 1,026 ms. One seed; no difference elsewhere |
| Any gateway that already has a link, after 1 or 3 s | Replaced by eight substitutes, from the first queue delay on, and only where the handshakes would cost more than a second move |

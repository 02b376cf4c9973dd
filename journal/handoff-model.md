# Making three chained handoffs searchable

## Problem

A to C to D and back to A needs three attempts, and the search must finish in CI.

## Attempts

The network was a set of sent messages from the start: channels would multiply the states by every queue order and
need a bound on retries.

| Model | 2 attempts, 2 bytes | 3 attempts, 1 byte |
|---|---|---|
| Named servers, a crash budget (2 and 1), answers as messages, every message kept | 4,206,075 states | Stopped at 31 million states and 5.5 GB, without reaching the three-hop chain |
| Records that crash independently, answers as a stable predicate, unreadable values cleared | 92,859 states | 457,614 states |

The three changes were made together, so their separate gains are unknown. The second model is also stronger: it has no
crash budget and covers every placement of epochs on servers.

## Result

The search found no violation of the protocol's promises. Every mutant gives a counterexample. For two of them,
`StateWithoutConsent` and `CommitWithoutOffset`, the first one found violates progress. Clearing values could hide
behavior by mistake, so six witnesses check that the races of interest remain reachable.

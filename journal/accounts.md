# Accounts

## Problem

A gateway with a credit limit of 100, written from the docs, let accounts spend 200 after a failover or a drain, because their terminals ended up on two nodes.
A logoff and a drain restored the credit. State belonged to connections only.

## Options

The options below were compared by reasoning and in the models. Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| The unit of ownership | Fixed partitions of accounts | Rejected. Placement, overrides and every move would need a second key, and one paused terminal's partition would move its neighbours |
| | One row for each account, and partitions only for a registry of names | Chosen. Placement is unchanged, and the registry is off every path but an account's first logon |
| Proof that a successor was never activated | The connections' expiry horizon | Rejected. It answers *unknown* after `answer_retention`, which would block an account for good after a long power loss in a move |
| | An intent row at the claimant | Rejected. Removing an abandoned intent has the same problem |
| | A row keeps its state until its predecessor is retired | Chosen. `MutantRetireNewestFirst` shows that the order matters, with four epochs |
| A fence that voids a turn | Fence only the connection, or only the account | Both fail in the model: the state counts an unsaved order, or a stale owner delivers |
| | The owner fences the other half before it appends the batch | Chosen. It needs no new record |
| The first epoch | All nodes but one consent | Fails in the model: the missing node and an empty disk may be the only holders |
| | One unanimous round | Passed with three nodes, and failed with four, where a row can move past the round |
| | Two unanimous rounds of the same processes | Chosen. The price is that every node must run once at the same time |

## Cost

`hst_load CASE --seeds 8 --account-state N`, in virtual time, p99 in ms:

| | No state | 1 terminal for each account | 4 terminals |
|---|---|---|---|
| `failover`: `failover_delay` | 216 | 218 | 355 |
| `venue`: `handoff_delay` in the clean rebalance (40 to 178 samples) | 2.9 | 2.8 | 90 |
| `venue`: `handoff_delay` in the drain at 30% loss | 690 | 609 | 686 |
| Gateway CPU, mean | 21.0% | 22.0% | 21.6% |

Real processes, `--node-setting 'account_state = true'`, alternating. The machine was shared. On its disk the p99 without state varied from 14 to 50 ms, so these runs have their logs on tmpfs:

| | No state | With state |
|---|---|---|
| `handoff_delay`, p99 | 3.55, 3.09; one run failed | 7.76, 9.17, 10.35 |
| `handoff_delay`, p50 | 2.26, 2.17 | 2.35, 2.47, 2.44 |
| `failover_delay` of `hst_venue_load`, p99 | 170, 181, 175 | 175, 186, 207 (invalid) |
| `order_rate_log`, 2,000 connections and 2 s | 19,500, 45,227; one run failed | 12,188, 5,566, 17,550 |

The goal was 10%. Failover meets it with one terminal for each account. The rest does not, or is not shown:

- **p99 `handoff_delay`.** The cutover is not the cause: the grant leaves with the handoff's last message. Timers showed that the snapshot at the end of a generation took 3.6 ms at the owner and then
  3.4 ms at each member, against 1.0 and 1.2 ms without state, and that it came 10 times instead of 6. The simulator charges nothing for a snapshot, so it missed this. A snapshot that does not stop the log would remove it.
- **`order_rate_log`.** The search is bound by p99 latency, and was too noisy to give a ratio. All runs with state were lower, probably for the same reason.
- **Several terminals, failover.** A client picks its member by its connection ID, so half of an account's terminals resume at the wrong one and need a handoff. The owner could tell them one member.
- **Several terminals, moves.** The account leaves with its nearest terminal, and the others stall for twice the difference of their RTTs. Starting the nearer ones later by that time cut the p99 of
  a clean drain from 49.9 to 4.8 ms (4 seeds). It did not help a move of a single session, whose partners follow only after a refused claim. That change was not finished, and is not in the code.

## Checks that fail

| Planted bug | First failure |
|---|---|
| Only one half of a turn is void | Simulator seed 48, and a server test |
| A grant lacks the changes | Seed 101, 14 server tests and the audit |
| An activated successor is replaced | Seed 428. The first 200 seeds and the server tests missed it |
| An account that the registry lists is created again | Seed 146 |

Without them, 12,000 seeds and three audit runs of 150 s, with 109,525 orders and 166 faults, had no violation of P7.

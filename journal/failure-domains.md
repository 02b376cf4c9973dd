# Failure domains in "saved" and "fully replicated"

## Problem

Three machines with three nodes each started one after another. The first formed its groups alone, acknowledged 100 orders, and later moved its open generations to the others. The closed generation stayed where it was, with three copies,
so the status was healthy. Erasing that machine lost all 100 orders. The same happened after the other two machines had failed 6 s apart and returned. Domains were only a preference, in three functions, and neither a quorum nor the repair knew of them.
No check could notice, because every node of the simulator and the audit was a machine of its own, or all shared one.

## Options

None of the first three was built. Each failed on an example.

| Option | Example against it |
|---|---|
| A commit also needs supporters in two domains | In `a1, a2, b1`, node `b1` dies while `b2` runs. The CLOSE that would replace it cannot commit. And when `a` returns with empty disks, `b1` cannot prove that `a1, a2` never committed alone, because no generation records the rule or the domains. Offsets become unknown |
| Commands commit with any majority, and only the acknowledgement waits for two domains | CLOSE and FENCE commit the records before them. The feed and a final offset would then show orders that one machine holds |
| Votes with weights, recorded in the generation | It changes the format of each generation and message, which nodes of e07677a reject during a rolling upgrade |
| **No domain has a majority of the voters** | Chosen |

The last option is a rule of member selection only. The quorum rule, the formats and the model stay as they are, and an older member enforces it without knowing of it. The existing argument for intact copies yields exact offsets after a machine's loss,
because that machine's members are no quorum.

## What it costs

- With two running domains, a group has four members and commits with three. In a cluster of exactly three domains, the loss of one thus adds a third to the writes of the others.
- If one of two domains has a single node, the group has two voters. The crash of either blocks it until that node restarts, where a majority of three would have continued. The alternative was the first option, with unknown offsets.
- A directory that names a second machine stops the first until a node runs there.

The repair restores the number of copies from the holders that answer, and then adds a copy for each missing domain. A range can thus end with four or five copies. It looks for a new holder for the range with the fewest copies first,
because a range that only lacks a dead domain would otherwise take every attempt.

## Evidence

| Check | e07677a | Now |
|---|---|---|
| Audit, `machines_staggered_start` | The feed has 0 of 1,000 bytes | Complete |
| `machines_staggered_failures` | The feed ends with status 1 | Complete |
| `machines_two_and_one_nodes`, `machines_two_and_two_nodes` | 500 of 1,000 saved bytes, with exit status 0; unknown offsets | Complete and exact |

The first 17,000 seeds of `hst_sim --suite machines` had no wrong result. Six timed out while the disk of an indispensable node stalled for over 30 s, which is the second cost above, and the checker now expects that. Two found an older defect:
two nodes that each used their own link for repair messages closed and reopened them every minute.

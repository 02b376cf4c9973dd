# Sealed logs and deposed leaders after several lost disks

## An idle client's final offset was unknown

One run of the exchange test with 100 destroyed gateways ended with an unknown offset, although each kill waited for `under_replicated_count` 0. The run was
not traced. Reading found three defects, of which the first two can cause it, and tests in virtual time reproduce them.

| Defect | Fix |
|---|---|
| A holder polled a restarted member once, and skipped the relay if the link had a backlog of 64 KiB. The relay of one sealed log thus cancelled those of all others. The earlier test had logs of 100 bytes | `SealMonitor` keeps the relay pending, and asks until the member confirms a synced copy |
| A missing copy of a sealed log did not count as under-replicated | It counts while the member is usable. Counting dead members would report every lost node for `answer_retention` |
| In a cluster of six, an idle owner learns of a member's restart from its next heartbeat, and every node reports 0 until then | `hst ctl status` compares the process that each owner knows with the one that has answered |

Reliable relays exposed a leak: each relayed copy started its own `answer_retention`, so a log never expired while disks were lost in turn. The query now carries the
seal's age. The entry's wall-clock time was rejected, because a skewed clock would turn an exact answer into *unknown*.

Tombstones and the client's member list were suspected too. Among four nodes that all return, the list always names two members of the sealed group, so neither matters there.

Three runs with 100 kills then passed: two without loss (162,011 and 137,481 orders) and one at 30% loss (126,140). The old code had passed some runs too, so the
deterministic tests are the stronger evidence. In the first run, on a shared machine, the wait for a repair grew with the history from 0.3 s to 8 s.

## A deposed leader gave an offset that was too low

It was cut off, the others committed in a later term, and both returned with empty disks. All voters then acknowledged the old term.

| Option | Result |
|---|---|
| Put the copy's integrity in acknowledgements | Rejected by reasoning: the leader marks the first empty disk as intact before the second one connects |
| A leader other than the owner steps down when a voter has a new process | Chosen. It costs at most one election for each restart |
| The owner steps down too | Rejected: its offsets are right, and all its connections would fail whenever both members lose their disks. It can still miss a fence |

## A sealed log could grant a second resume

Two empty disks can lose a RESUME. Denying resumes after such an election had been tried, and reverted: a relay does not make a copy intact, so disks that
were replaced one after another looked like a simultaneous loss. A restored voter now campaigns at once, and the repair is complete only after that, so the denial is back.
Comparing ranks with the other voters, without an election, was rejected: an undecided entry on one of them would block it for good.

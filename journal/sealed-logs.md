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
| The owner steps down too | Rejected at first: its offsets are right, and all its connections would fail whenever both members lose their disks. That was wrong; see below |

## A sealed log could grant a second resume

Two empty disks can lose a RESUME. Denying resumes after such an election had been tried, and reverted: a relay does not make a copy intact, so disks that
were replaced one after another looked like a simultaneous loss. A restored voter now campaigns at once, and the repair is complete only after that, so the denial is back.
Comparing ranks with the other voters, without an election, was rejected: an undecided entry on one of them would block it for good.

## An owner placed orders twice after both members had lost their disks

The members of a paused owner committed a fence, the client resent its orders elsewhere, and both members restarted with empty disks. They then acknowledged the owner's
old term. `two_empty_members_of_paused_owner` reproduces it with real processes at e07677a.

| Option | Result |
|---|---|
| The owner steps down only when no majority of originals is left | Rejected by reasoning: it renews the first empty disk before the second one connects, as above |
| Delete the owner's exception, so that every leader steps down when a voter restarts | Chosen. It costs one election for each restart of a member, about 2 ms, next to the change of generation that follows anyway |
| That alone | Not enough: the election adopts the owner's uncommitted batches and commits them ahead of the seal. A leader that stops leading now discards them. Only it knows what its term has committed, so that is always safe |

Reading the other caveats with the same question found four more wrong answers. Each has a test in `fence_test.cpp`.

| Case | Fix |
|---|---|
| `hst ctl recover` at a leader, the owner included, let it commit without any election, so nothing examined the copies | Forcing a quorum makes the leader step down |
| An isolated owner has appended CLOSE. An election without every commit committed it, and the next generation's intact copies hid the loss | Such an election drops its undecided commands |
| A deposed leader's disk has a FENCE that a later term replaced. After two empty disks it was adopted and committed, with an offset that was too low. Writing the `recovery` model showed it | The same |
| Both members return with old disks that lack what they had acknowledged to the running owner | `RollbackDetector`. Its first version marked the slot instead of the process, so a clone's old disk discredited the original's vote, and random seed 30 lost an exact offset. Seed 3292 showed that an original must never be marked, because its clone may have acknowledged more |

## A sealed log kept its members

After the owner's restart only two originals were left, so draining or losing either blocked every resume.

| Option | Result |
|---|---|
| Copy the table to another node without an entry | Rejected: two groups could each grant a resume |
| CLOSE after the seal, and a flag in the snapshot | Rejected: a node of e07677a would apply that CLOSE and compute a snapshot without the seal |
| MOVE, which older nodes ignore, and a next generation that begins with the snapshot and the seal as an ordinary entry | Chosen. No format changes, and older nodes can join the new generation. Only the old generation's running voters need the new version |

The first version let any member propose the next members. In simulator seed 5333 a log then went through 2,000 generations in 35 s, with a clone, a stalled disk and a cut between two members that gave them different views.
Now the leader decides alone unless it is leaving, and a log moves at most once in a tick. A member that had missed its removal polled nobody, and reported the log as under-replicated for good (random seed 58), so sealed logs send inquiries too.

## A drained node was still a voter

Once the feed reported seals that record a loss, `destroy_drained_members` and `silent_owner_drained_voters` failed. They had passed only because the lost logs happened to lack no record.

| Log | Fix |
|---|---|
| That of a dead owner, before its seal | Only stopping voters were replaced. One selection now serves orphaned and sealed logs, and a drain waits for both |
| The drained node's own | It gives up its vote. Doing that at the start of the drain was rejected by reasoning: each commit would need two remote disks, and all clients a new group, just when handoffs run |

## An old disk sealed an expired log again

Review found it with three real nodes. The logs were sealed and expired, two disks were replaced in turn, and the third node returned with a disk from before the seals. The replaced disks had no
tombstones, so the election succeeded and committed a seal that records a loss, at an index that already had another entry. The feed then failed for good, although every record was on disk.
`OldDiskCannotSealALogAgainAfterItsTombstonesWereLost` reproduces the second seal. Only the chosen option was built.

| Option | Result |
|---|---|
| Answer any offer of a log whose end the catalog knows with a sealed REDIRECT | Rejected: a member that only lags would retire a sealed log that still has resumable connections |
| Ignore such an offer, or block the election as after an evicted tombstone | Rejected: the old disk's node would report an orphaned log for good, and `hst ctl recover` could then commit the same seal |
| Let the election run. If it may lack entries and the catalog knows the log's end, write a tombstone instead of the seal | Chosen. Queries get *unknown*, as they would after the second seal, but no entry is committed. No format changes |

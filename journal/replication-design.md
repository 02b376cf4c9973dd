# Choosing the replication protocol

## Problem

With one copy of the log, a lost disk loses saved orders, and an old or cloned disk gives a final offset that is too low. Three
copies need a protocol in which any member can commit a fence, although one member's disk may have been rolled back unnoticed.

## Options

All were modelled in Spin. Commit 2fdcce8 has the losing models: `model/raft`, `model/single_decree`, and the two-phase version of
`model/generations`.

| Design | Promela lines | Search | States | Mutants with a counterexample |
|---|---|---|---|---|
| A. Raft whose members are incarnations, with joint consensus and a recovery over all disks | 201 | 1 election, 3 entries, 1 replacement | 1,029,668 | 7 of 7 |
| | | 2 elections | Stopped at 17 million and 3 GB | |
| B. One writer, fixed members, and single-decree Paxos for each fence | 117 | 2 ballots, 1 record | 1,520,865 | 4 of 4 |
| C. Fixed members, a multi-decree log, and a chain of generations | 316 + 162 | 1 election, restarts and a clone | 1,412,537 | 15 of 15, and 10 of 10 |
| | | 2 concurrent elections, 2 records | 2,795,657 | |
| | | 4 generations | 66,921 | |

No search found a violation, so safety did not decide. The sizes do not rank the designs either. A's model treats recovery as one step
and has no snapshots or forwarding, and B's has no member replacement, so both omit their hardest parts. C's has all of its own.

- **B is the smallest, but its log is not a sequence of facts.** One witness ends with a void record on all three disks, and another with
  a placed record that no quorum had acknowledged. A reader of the log must therefore know every fence's decree, and waits at a dead owner's
  tail until each ownership there has one. Replacing a member takes a handoff of every connection, which needs reachable clients.
- **A needs two more protocols than C.** A restart makes a new member, so a restart of a majority needs a recovery outside Raft, which must
  cope with half-finished configuration changes. The owner also has to append through another leader. Because membership depends on the
  log's content, the model could not be divided, and two elections did not fit in memory.
- **C has one rule for all of that:** a quorum is a majority of the processes that began the generation, or all members. Replacement is an
  ordinary committed entry, so consensus and replacement are checked separately. It was chosen.

The implementation of C began from a sketch while the models were written. The comparison confirmed that choice and did not precede it.

## What the sketch lacked

These rules came from reviewing the sketch before the search. Each then became a mutant with a counterexample.

| Rule | Mutant |
|---|---|
| Giving each slot its own terms does not make them unique, because a clone or an old disk repeats one | `GrantTermTwice`, `CloneLeadsFirstTerm` |
| Acknowledgements belong to a process, not a slot | `MatchLengthBySlot` |
| A fence in an adopted log can still be overwritten | `AnswerFromUncommittedFence` |
| An original's vote must be synced too, because it later counts among all members | `VoteBeforeSync` |
| A deleted log must not look like an empty disk | `DeletedLogVotesAsEmpty` |
| Only the owner may expire a fence | `ExpireBeforeNotice` |
| A delayed resume must not fence its replacement | `StaleResumeFencesSuccessor` |

The sketch replaced members in two phases: commit a snapshot in the new generation, then CLOSE in the old. That passed in 38,705 states for
three generations, with six mutants for the gap between the phases alone. The implementation instead derives the snapshot from the committed
CLOSE, which leaves three.

## Wrong guesses

- Counting a clone as a further slot among "all members" was expected to be unsafe. With one clone it has no counterexample, because such a
  quorum still contains two honest disks. The mutant was removed.
- The first consensus model kept every acknowledgement for each process and had 8,506,034 states. Keeping them by slot, clearing those of a
  committed prefix and modelling the first slot's restart only as the clone gave 1,412,537; the three changes were made together.
- Two counterexamples were errors in assertions. In A, a candidate with early votes may lead an obsolete term without the later commits. In
  the failover model with four epochs, an abandoned resume may fence an ownership that has already handed the connection on.
- The counterexample of `RankByLastEntry` needs three elections and took 62 s of CPU time. With one leader acting at a time, all 18 variants
  together take 15 s.

## Not checked

Concurrent leaders were searched with two elections, and with a clone only for one. The implementation's limit on voters that have only a
relayed log is not modelled: the model lets an empty disk vote freely, which covers its safety but not its progress.

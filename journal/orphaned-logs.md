# Final offsets that stayed unknown without a second lost disk

## Problem

Of 1,000,000 replication seeds, 33 ended with an unknown final offset, 3 stalled and 2 never finished their repair. A scenario
also left offsets unknown when a member restarted 16 s after its log's owner had died. The traces showed three causes.

## A dead owner's log kept its members

Only the owner appended CLOSE, so its log had two members until the seal, 30 s later. One restart then ended the quorum.

| Option | Result |
|---|---|
| Seal after `member_timeout` | Rejected: an owner that pauses for 15 s must keep its connections |
| Add two members, and keep the owner's vote | Rejected: it needs five nodes, and a group of four tolerates nothing further |
| Drop the owner from the group | Rejected: an owner that wakes needs a slot to lead again |
| Keep the owner's slot without a vote, and add one member | Chosen. An owner could already lead without a working disk |

The leader needs no second member selection: it gives the log the members of its own. The first version waited for the seal when a
stopping node had won the election, because that node has no members to offer. Another member now preempts it.

## A member that never had the generation looked like a lost disk

A member counted as intact only if a leader had sent it its copy. After a crash of all nodes during a member change, the two new members
got theirs by relay, and the seal recorded that entries might be missing.

The disk itself answers the question: each segment names the process that wrote it. If the generation's original is among them, and no damage
follows, the node has lost nothing. The same rule marks a corrupt copy as not intact, which had given `hst ctl recover` an offset that was
too low. A changed modification time is deliberately no evidence here, because a power loss can cause that on all nodes at once.

## A slow message looked like silence

Only a whole message ended a peer's silence. On a 2 Mbit/s link, a 64 KiB entry takes 260 ms, so each resumed owner was fenced while it sent
its first entry, without end. At 30% burst loss, a message behind a lost packet had members replaced every few seconds, and the snapshots kept
the links full. Any new byte on a link now ends the silence, also one behind a gap. That alone fixed seeds 1835741, 1965966 and 1162066.
Watching only the highest offset missed retransmissions after a full queue. The transport's own ACKs would not do: a peer that dies between its ACK and its answer would never become silent.

## What the audit found in this design

Each needs more than one lost disk, or an operator's command.

| Finding | Fix |
|---|---|
| An election without every commit used to imply a restarted owner, and thus a seal. With an owner that does not vote, it committed a fence on a short copy | Such a leader appends only the seal. The audit's case still failed: its leader had been cut off and deposed, and committed with the two empty disks without any election. [sealed-logs.md](sealed-logs.md) has the fix |
| That leader marked all copies as intact, so a second election before its seal forgot the loss | APPEND carries the leader's integrity |
| `hst ctl recover` let a running owner continue a log that its new members had sealed, which duplicated records in the feed | The command asks every node for the log's newest generation |

## A sealed log was not renewed

With faster repairs, the exchange test erased ten disks during one keepalive interval of its idle client. Repair copied the sealed log's entries, but not its
table, so no member could answer. A holder now polls the members after a reconnection, and relays the log. The first version sent that poll at once, ahead of
the link's first heartbeat, which closed the link again and again. Of three runs with 100 kills since, one passed, one was stopped after 94, and in one the
idle client's final offset was still unknown. [sealed-logs.md](sealed-logs.md) has the cause.

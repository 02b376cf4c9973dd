# A resume waits at a member whose own log has lost its quorum

Open. It costs availability only: each affected client got its exact final offset.

**Found by** the 30-minute soak with seed 7 at 9a191ae, on an overloaded machine. `check_resume` reported 12 connections in four groups.

**Cause.** Each client had its first final offset and had started a resume at a member M. M's own log had then lost its quorum, or lost it
before the client saw the activation: one member was paused or cut off, and another had restarted. M is a possible owner once the client has sent Finished, so
the client needs a fence in M's log before it may try another member. That fence committed when the quorum returned, more than 30 s after the first final offset,
and the connector had stopped resuming, as documented. Release 2aa85e4 applies the same deadline at that point.

| Application | Connections | M | Faults in M's log group | Without a quorum |
|---|---|---|---|---|
| `echo` | 1 | gateway-3 | gateway-0 paused; M restarted | 30 s |
| `echo` | 2 | admission-0 | gateway-0 paused; gateway-3 restarted; then M cut off | 43 s |
| `echo` | 3 | admission-0 | M cut off; gateway-3 restarted | 35 s |
| `orders` | 6 | gateway-0 | admission-1 cut off; gateway-2 restarted; then M cut off | 43 s |

No drained node was a member of these groups. The nodes logged the activation of eight of these connections.
For the second row and two of the third, M is inferred from the times at which the clients failed.

**What can be fixed.** After an activation, only a quorum of M's log can decide what M has delivered, so the client must wait. The second row differs:
M seems never to have activated the connections, it knew for several seconds that it could not commit, and other clients of the same owner resumed elsewhere meanwhile.
M could refuse such a resume. That helps only if its CLOSE also tells the client that the ownership was never activated, because the client otherwise still needs the fence.
This changes the protocol and the way a client decides its final offset, for a case that takes three faults at once, and was not attempted.

**Tests.** `ResumeQuorumExpectedFailureTest` in `tests/simulation/resume_quorum_test.cpp` shows the case that can be fixed. `ResumeQuorumTest` shows that a member which is dead,
cut off from its peers, or already aware of its lost quorum delays a resume by less than 5 s, and that a waiting resume continues when the quorum returns.

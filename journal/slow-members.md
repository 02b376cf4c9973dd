# Replacing a member that lags

A log got 2 MB/s, and one member's link 2 Mbit/s. Commits needed only the other member, so nothing noticed. When that one crashed, orders waited 36 s. The status showed at most one generation of lag,
because each generation restarts the leader's streams.

`SlowMemberDetector` keeps each member's progress across generations. A member that has not confirmed a committed entry within twice `member_timeout` counts as draining for a minute, as a node with a slow disk does.

| Option | Why not |
|---|---|
| Treat it as silent | It could then lose its place although no better node exists, such as the only one in another failure domain |
| A limit in bytes | It depends on the load, and a new member starts with a whole snapshot of lag |
| A constant timeout | If the owner's uplink or a large state is the cause, each replacement is as slow and adds a snapshot. The timeout doubles with each recently replaced member instead |

The three cases of `slow_member_test.cpp` fail on 2217f52b's code. In the first, every order commits within 100 ms, also after the crash. They run in virtual time; we did not repeat the case with real nodes and a shaped link.
In a full-size run with this change, no log changed its members more than six times, including the drain and the stop.

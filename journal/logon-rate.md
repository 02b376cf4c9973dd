# What limits 400,000 logons

**Problem.** The setup of the full size took 17 s, and 22 s with account state, against an expectation of 15 s and a limit of 4.7 s.

## The tail was the load generator

It offers 1,000 logons a second to each admission node, so the setup takes at least 10 s. The median machine took 11.4 s, and a logon 0.47 s at p99. The last machines had over 50% steal, but their loops slept for 60% of the time.
The generator added a fixed credit in each timer of 2 ms, so late timers lowered its rate. It now follows the clock, as for orders. The limit on logons in progress is unchanged. **This changes the offered load, not the venue.**

## Then three slow admission nodes

With that change, the next full size took 18 s on every terminal machine, with a p50 of 0.3 s and a p99 of 7.3 s for a logon. The generator's attempt interval is 2.5 s, so the p99 is three intervals, and the end is three intervals after the last start.
`admission-1` to `admission-3` were slow. The connector tried them in the list's order, so each probably passed its overflow to the next. No log shows the attempts themselves.
A client whose first or second attempt is still deferred by BUSY after 500 ms now tries another node at once, which its token's hash selects. The full size had not run with that when we wrote this.

## A logon's cost

`hst_load venue --gateways 100 --terminals 60 --admission-nodes 6 --packets` counts the datagrams of 6,000 logons, as `0 logon`.

| Datagrams for each logon | Without account state | With it |
|---|---|---|
| With the terminal: handshake; votes; others | 3.9; 7.0; 8.2 | 3.9; 9.0; 8.2 |
| Between nodes: messages; acknowledgements; new links | 15.3; 5.1; 0.6 | 37.6; 8.2; 2.9 |

The median logon takes 178 ms, or five round trips of the terminal, either way. An account's creation adds the commits of its registration, release and retirement, on gateways that get 67 logons a second each.
The admission nodes are the busy ones: at full size their loops ran for 50% of the time and waited for a core for 21 to 26%, and their workers took another third of a core.
In a profile of one, libcrypto had a fifth of the loop's samples, because it ran first flights itself whenever 12 were queued. [The workers now take more](mass-failover.md#what-stands-in-the-way). We did not measure that gain for logons.

## What stands in the way

Those loops would saturate at about 1,400 logons a second, or 7 s, so we left the generator's rate. The limit counts only the handshake. A logon also has a commit on the admission node and a handoff, and we cut no datagram or sync of those.

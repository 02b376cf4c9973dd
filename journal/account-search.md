# A bounded search for an account

## Problem

20 logons just after a gateway's crash cost 22,247 handshakes and 118 CPU-seconds among 640 nodes. The search doubled its width in every round, and a round ended by a timeout of 100 ms.
It thus widened while a holder only waited for the owner's silence, and whenever the cluster was busy. The venue creates 400,000 accounts in 15 s, which would have linked all nodes.

## Options

| Option | Result |
|---|---|
| Ask only the hints and their members | An account that an operator has moved, or whose holders have all changed, would never be found |
| Keep each account's location in the registry | Every move and failover would write to a second log |
| Widen only after negative answers or silence; sweep the rest at a limited rate | Chosen. The search affects no safety rule, so the model is unchanged |

Holders now answer *pending*. A node that has released an account names the next owner, so an operator's move needs no sweep.

## Measured

| Case | Before | After |
|---|---|---|
| 20 logons after a crash, 640 real nodes, one run | 22,247 handshakes, 118 CPU-seconds, 8.3 s | 132, 9.9 CPU-seconds with the idle cost, 2.6 s |
| 20,000 first logons, 640 real nodes | Could not be run | 128 searches went beyond the partition's owner, and none asked more than two other nodes |

A first logon costs one claim, one commit at the partition's owner, and a retirement. Each of the 64 owners accepts 600 links and creates 6,250 of the venue's accounts. No node stood out in the profile, so the partition count stays.

## A wrong guess

The first version let every search sweep at 62 links a second for each node. Among 602 nodes on a contended machine, terminals logged on before the bootstrap had finished. No node had a partition, so all gateways swept,
and their handshakes kept the bootstrap from finishing: no logon in 175 s. A sweep now has that rate only for an account that is known to exist, and otherwise one link a second.
We changed the number of proxies at the same time, so the real run does not separate the two. `LogonsBeforeTheBootstrapOpenFewLinks` checks the limit.

## A link to an ended process

An independent test found first logons that took 11 to 23 s after a restart of the partition's owner. A new process opens links only to the nodes of its logs, and does not answer on its predecessor's links.
The other gateways sent their claims into those until `liveness_timeout`. An account's message now replaces a link that has been silent for `member_timeout`, unless it leads to a member.
Without that, five of the eight logons in `FirstLogonReachesARestartedPartitionOwner` took 27 s. The queries of resumes and session ends still use such links.

## Limits

- An existing account without any hint takes up to 9 s to find among 640 nodes. It needs a move by an operator and a restart of the earlier owner.
- A partition that is on neither its placement nor that node's six preferred members is found at one node a second, once for each gateway.
- The bootstrap still needs every node to answer twice. The controller's record of the registry can replace it.

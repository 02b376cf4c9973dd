# Host names and multihomed hosts

## Problem

The cluster file's names were resolved once, to one IPv4 address, and a failure made the whole file invalid. A gateway that restarted at a new
address stayed unreachable, so the next SIGTERM closed every connection. `hst ctl publish` and `hst init --hosts` stored the numbers, which made the
first result permanent.

## Resolving again

| Option | Assessment |
|---|---|
| Resolve every name every 5 s | 640 nodes x 640 names / 5 s is 82,000 queries per second. Not built |
| Resolve when a peer is silent | The fewest queries, but a node has no link to most peers until a drain, and the sans-I/O server would need another output. Not built |
| Resolve in turn at 5 per second, and all at once before a drain | At most 3,200 queries per second among 640 nodes. Chosen |

An unresolved node stays a member with port 0, to which the kernel sends nothing. Removing it would change the placement on some nodes only, and
the peer filter would refuse its links. The resolver thread is detached, because `getaddrinfo` cannot be cancelled and would delay an exit.

The first load of the file still resolves its names in sequence, so a DNS server that times out delays a start by one timeout for each name.

## Two families

Binding `[::]` for a name with both records needs no second socket, but it would expose `localhost:7000` on every interface. So the driver has a
second socket. A logon alone was not enough: PREPARE and the log group each carry one address per server. Adding a second to the wire format would
exclude released clients, so the server that tells a client an address translates it to that client's family.

## The source address of replies

The endpoint could carry a local address through every path and `Transmit`. A bounded table in the sender, from peer to contacted address, leaves
the sans-I/O API unchanged, and only wildcard sockets pay for it. Its limit: a peer that contacts two addresses of one node from one socket is
answered from the later one.

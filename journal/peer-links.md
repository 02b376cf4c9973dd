# Peer links on demand

## Problem

Every node kept a link with keepalives to every gateway, so an idle node used 3.3% of a core among 640 nodes. With 640 nodes on one machine, the links were not open in time,
and their handshakes overloaded it.

## First contact

A link now opens when a handoff needs it, and then stays open without traffic. Its handshake is still mutual TLS. A key that the cluster shares would be cheaper, but would let any
member use another's name, and session resumption does not help a first contact. So the cost is limited by a window instead of reduced.

Clusters of up to 32 members still open their links at the start. `paused_source` depends on it: its phases leave no time for a handshake at 300 ms server RTT.

An idle link does not notice its peer's restart. The first attempt over it fails after about 100 ms, and used to be retried at another gateway, or for a convergence not at all. It now
retries the same target.

## 640 nodes on 8 cores

`scenarios/wide_drain.toml` on an 8-vCPU AMD EPYC VM, one run each, stopped once the outcome was clear. Each row adds to the one before.

| Change | Result |
|---|---|
| Links on demand, with a handshake window | The log groups collapse before any logon: 350,000 datagrams/s and link RTTs of seconds |
| Opening links share one rate of repetitions; faster probe backoff without earlier loss | The cluster starts, with 25 links per node, and collapses 3 s into the logons |
| Late links share one rate of probes; no substitutes for members that may be starting; repair rounds follow the reply time | 5 links per node after the start. The logons still collapse, at 155,000 datagrams/s, mostly handshakes and status queries |
| The common RTT scales handshakes, silence and `member_timeout`; a late handshake shrinks the window at once | Socket drops fall to about a tenth at first, but only 5,255 logons complete in 80 s, and others are rejected after 30 s |
| `0a18e7e`: slower heartbeats and repetitions, batching only above 6 ms, and the endpoint's other overload changes | Worse: 85 confirmed logons in four minutes. We did not find out which change caused that |

The profile is flat. With 640 processes every wake-up finds cold caches, and a node spends over 100 us per datagram that it sends, so the machine carries about 45,000 of them per
second. The eight proxies compete with all those processes and get one core in total, so the queue forms in the emulated network, where no node can prioritize it. In the last run, links sent 25,000 datagrams
per second, and admission nodes 11,000 to waiting clients. Heartbeats therefore slow down with the common RTT, and repetitions above 400 ms RTT.

[A later entry](wide-cluster.md) has the causes of this collapse and their fixes.

**Wrong guess.** We expected the drain's handshakes to be the problem. Replication's start came first: a member that starts 2 s late made each owner contact up to 16 others.

**Tried and removed.** Adding the link's queue delay to `vote_timeout`. A step in the link's RTT looks like a queue, and would have delayed an abort vote by 5 s.

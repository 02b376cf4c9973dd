# The cost of a first contact

## Problem

`scenarios/wide_drain.toml` makes about 19,500 pairs of nodes meet during its logons, and 18,000 more during its drain. Each pair runs a mutual TLS handshake, which took 1.3 ms of
CPU time with warm caches. OpenSSL and its allocations were about a quarter of the machine's profile during the logons. A handoff over a new link also shares no packet, wake-up or commit with another.

## A cheaper handshake

| Option | Result |
|---|---|
| One key for the cluster, or keys from an introducing node | Not built. A member could use another's name, and revoking it would not end its access |
| Cached verification, or session resumption | Not built. Neither helps a first contact |
| One static key agreement with the certificates' keys | Not built. We estimated half of the cost, for a protocol of our own without forward secrecy or RSA keys |
| An OpenSSL context with only the handshake's algorithms (chosen) | 1,299 to 1,072 µs. Each parsed certificate is 110 µs cheaper, also at a terminal |

The figures are the fastest of 500 handshakes in memory, with OpenSSL 3.0. That version searches all its decoders for each public key; 3.2 caches the search, and gets the default context.

[pre-shared-keys](pre-shared-keys.md) has the later choice.

## Fewer pairs

A placement that gives each gateway a few fixed substitutes would need few links, but we estimated that it loads the busiest gateway 1.5 times as much as the mean, for good. On separate machines
the 60 handshakes of a source cost only 40 ms, so that price is too high.

A drain therefore uses the true placement until its handshakes prove slow, and then the links that it has. The connections converge later, which moves them a second time. Before this change a drain of 20,000
connections had moved 600 after 18 s, and afterwards 17,500. The runner's scheduling [changed too](wide-cluster.md), so the gain of each alone is not known.

Logons do not use that fallback: their convergence would need links between gateways, of which there are more. An admission node answers BUSY instead. In the simulator that keeps its waiting logons below 100, against 176.

**Wrong guess.** At first a retry did not use the fallback, and opened a link of its own. The last tenth of the drain then moved at 160 connections/s.

## The datagrams of a link

A link for handoffs needs three handshake datagrams and WELCOME. It then sends no keepalive, and ends after a day without use, so its opening is its whole cost. During the logons of `wide_drain` it cost about ten datagrams, because the common RTT
is the lower of two links' and a busy admission node answers much later. The intervals of both repetitions now double up to eight times the peak RTT, unless the links have loss. WELCOME fell from 3.3 to 2.0 datagrams per link.

TLS remains most of the cost. From OpenSSL's share of the profile, we estimate 2.5 ms per link with cold caches. We found no way to lower that which keeps per-node authentication, and did not measure a rebalance on many machines again.

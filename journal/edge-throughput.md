# The edge's throughput and failures

**Problem.** One core should carry 20,000 connections and 25,000 orders/s. It was saturated at that load (p50 50 ms), and an edge that was cut off from the
cluster delayed its terminals by four timeouts. **The throughput target is still missed.**

## Where the time goes

`perf` at 10,000 connections and 12,500 orders/s with a Zipf exponent of 1, on a virtual machine with a load average of 50 to 115. The target allows 40 us for each order.

| Part | Before | After | For each order |
|---|---|---|---|
| TCP writes | 21.6% | 21.5% | 0.8 calls: an ACK shares the reply's record, and replies of one iteration share it too |
| UDP sends | 18.7% | 17.8% | The order, a late acknowledgement, and the saved offset if no next order carries it |
| TCP reads | 6.0% | 8.2% | 1.1 calls |
| epoll | 5.5% | 4.8% | |
| The kernel in all | 55% | 57% | 21 points are the receivers' side of loopback, with their wakeups. System call entry is 0.3% |
| HST | 26% | 24% | No function has more than 2%, and the first ones are cache misses |
| OpenSSL | 14% | 14% | Two records. HST's cipher takes 1.6% for more datagrams, because it keeps no state for a connection |
| CPU time | 64 us | 55 us | Single runs, whose noise is as large as the difference |
| Datagrams of all processes | 3.9 | 3.3 | |

## Changes

Four clusters ran at once on an otherwise idle machine, on eight cores each, so they shared its cache and memory. 19,900 connections, 25,000 orders/s, three runs, order p50 / p99 in ms.
Every edge was saturated, so the delay only ranks the versions.

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 147 / 4,865 | 113 / 1,711 | 90 / 436 |
| Changes 1 to 3 | 130 / 4,094 | 86 / 1,367 | 77 / 923 |
| And change 4 | 83 / 1,443 | 92 / 642 | 53 / 196 |
| No edge | 2.7 / 24 | 2.7 / 28 | 2.4 / 10 |

1. **No probes for a held reply.** The edge saves a reply only when its terminal acknowledges it, up to 1 s later. The gateway probed for that every 250 ms, and the edge answered each probe.
   It now waits 2 s if the reply has arrived and nothing else waits. That is the change in datagrams above, and the gateway saves as much.
2. **The sweep of timeouts skips idle connections.** It read 40,000 cold connections each second, more than the orders did. `Edge::advance_time` and `get_info` took 2.3% of the profile, and now have less than 0.6% each.
3. **AES-128-GCM with SHA-256** is preferred. Not measured by itself.
4. **Huge pages for the heap**: 90% of the resident memory, and no more bytes for a connection. The median p50 above fell by 3%, and the mean by 22%; that is within the noise.

One cluster alone on that machine, three runs of 10 s:

| Load | Cores | p50, ms | p99, ms | p50 without the edge |
|---|---|---|---|---|
| 19,900 connections, 25,000 orders/s, an earlier measurement of 20 s before the changes | 1.00 | 48, 51, 54 | 231, 169, 216 | |
| The same after them | 0.99 to 1.00 | 45, 22, 18 | 123, 115, 126 | |
| 5,000 connections, 10,000 orders/s | 0.72 to 0.75 | 1.88, 1.82, 1.87 | 3.2, 3.0, 3.2 | 1.56, 1.49, 1.58 |

The edge adds 0.29 to 0.33 ms at the lower load. An order costs 73 us there, because few share an iteration and its wakeups.

## What stands in the way

The profile is flat because each order waits for memory: the socket, the file, OpenSSL's connection and two cipher contexts, and HST's connection are all cold.

| Option | Estimate from the profile | Why not |
|---|---|---|
| io_uring, or fewer system calls | Under 1% | Entry costs 0.3%; the time is inside TCP and UDP. This was the wrong guess of [the first version](edge.md#capacity) |
| Segmentation offload across connections | Part of 18% | A gateway steers each datagram to a worker by its route, and would steer a whole train by the first |
| Kernel TLS | Part of 14% | This kernel lacks it |
| A TLS 1.3 record layer of our own on `PacketCipher`, freeing OpenSSL's state after the handshake | 12 to 15%, and most of the memory | It is the next step, but parses untrusted records outside a library, and TLS 1.2 would keep the present path. Not built |
| A network card instead of loopback | Up to 21% | Not measured. The edge's own receive path then runs on the card's interrupt core |

## Loss of an edge

A resume costs the next edge about 0.9 ms: 0.4 ms for the terminal's TLS handshake, and 0.3 ms for the gateway's with a pre-shared key. Most of both is OpenSSL 3.0's allocations, lookups by name and key generation.
TLS session tickets would save only the signature, a tenth of the first.

An edge that was cut off waited two timeouts for each session by itself, plus its sweep, and took any datagram for a sign of life. So it never noticed a cut of only its sending direction, while gateways retransmitted.
Now only answers count: acknowledgements, handshake packets and the members' replies. A silent owner's members are asked after half of the timeout, so one timeout without any answer proves the isolation.
All terminals with unsaved bytes then leave within a tenth of it. Two attempts subtracted unsolicited packets from all datagrams instead, and 80% of the terminals stayed:
other datagrams ended the isolation, probably those for the connections that had just left.

| Fault, with a timeout of 1 s | p99 delay before | After |
|---|---|---|
| `kill -9`, 1,000 terminals at one other edge (`scenarios/edge_loss.toml`, idle machine) | Not run | 0.96, 0.98, 1.57 s |
| Cut in both directions, 200 terminals (overloaded machine, single runs) | 4.7 s | 1.5 s |
| Cut of the edge's sending direction, with reports | The whole cut of 5 s | 1.8 s |

The rate of resumes has hardly changed. A silent loss, which first takes the timeout, meets the target only up to about 1,000 terminals for each surviving edge.
A cut of one direction is noticed only once some session has received nothing for the timeout.

Seed 144 of the simulator's `edges` suite once failed in `verify_move_result`: a connection had ended 0.15 ms before the command's result, which rightly omitted it, but its `Session` had no deactivation yet.
The checker now takes that end from the connection's trace.

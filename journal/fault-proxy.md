# Fault proxy: addressing and timing

## Problem

A drain test has 20,000 terminals, each of which talks to at least three nodes, and a limit of 20,000 descriptors per process. The proxy
must return each reply to the right terminal and select each terminal's link without reading the encrypted packets. The kernel that we test
on has no netem.

## Return path

| Option | Descriptors | Result |
|---|---|---|
| One upstream socket per terminal and node | 60,000 or more | Over the limit, and over the 28,232 ephemeral ports. Not built |
| Encapsulate with the terminal's address | 2 per node | Nodes would need a test-only packet format. Not built |
| One socket, a loopback alias per sender through `IP_PKTINFO` | 2 per node, plus 1 | Chosen. The alias table is also the NAT model |

The price is that a proxy runs on the machine of its nodes. That also decided the sharding: by node, so each bandwidth queue has one owner.

## Link selection

The first proposal encoded the class and the RTT in a terminal's 127/8 source address. Such an address cannot leave its machine, so the
source port carries them instead. An RTT range therefore has only 64 values.

## Timing

One flow, 1 s per run, 150 us of configured one-way delay, measured from before the send call to the receiver's kernel timestamp. The 8-core
virtual machine was busy with compilers, so these are medians of single runs, and the tails say nothing.

| Variant, at 2,000 datagrams/s | Minimum | Median | Proxy CPU per datagram |
|---|---|---|---|
| Sleep until the deadline | 179 us | 198 us | 62 us |
| Wake 50 us early and poll (two runs) | 157, 156 us | 163, 162 us | 69, 64 us |

Polling for every datagram would occupy a whole core from 20,000 datagrams/s, so it applies only to delays below 0.5 ms.

| 1,452-byte datagrams | Proxy CPU per datagram | Implied limit of one core |
|---|---|---|
| Sent one by one | 8.2 to 8.4 us, 95% of the profile in the kernel | 1.4 Gbit/s |
| Segmentation offload, 8 per send | 2.9 us; 1.28 Gbit/s offered and delivered | 4 Gbit/s |
| Segmentation offload, 32 per send | 2.1 us | 5.4 Gbit/s |

The proxy coalesces only datagrams that arrived in one offloaded send. Coalescing by address would merge terminals that share a socket, and
would make gateways look faster than they are.

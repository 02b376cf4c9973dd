# recvmmsg and sendmmsg, io_uring or AF_XDP

**Problem.** The kernel takes two thirds of a gateway's time with the log off, and HST reached only half of `raw_udp`'s order rate.

`bench/experiments/socket_calls.cpp` in commit a099aad echoes 160-byte datagrams of 10,000 sockets over a veth pair, without wake-ups. The
figures are server CPU per echo, the range of three runs on a 32-core AMD EPYC virtual machine.

| Design | Batches of 8 | Batches of 64 |
|---|---|---|
| `epoll_wait`, `recvmmsg`, `sendmmsg` (kept) | 5.5-6.2 us | 5.0-6.0 us |
| io_uring: multishot receive, provided buffers, registered descriptor, deferred task work | 6.1-6.7 us | 5.6-5.8 us |
| AF_XDP in copy mode, without UDP checksums | 2.1-2.2 us | 1.9-2.0 us |

An earlier set of three runs had io_uring slightly ahead in batches of 8: 5.7-6.0 against 6.1-7.0 us.

**io_uring** gains nothing beyond the noise. A batch already makes only three system calls; the time goes into routing, socket buffers and
delivery, which io_uring also runs for each datagram.

**AF_XDP** would save 3.5 us of an order's 12 us at saturation, and of its 95 us at an ordinary gateway's load, which is what a venue pays for.
It needs privileges, an XDP program and receive queue for each endpoint, and routing and neighbor resolution in user space. The gap to `raw_udp`
turned out to be cache misses in user space ([order-path.md](order-path.md)), so the sockets stayed. They are still the default, and a node can now
[select AF_XDP](af-xdp.md).

The AF_XDP server at first worked only without optimization, and the compiler was suspected. The cause was the experiment's: libxdp expects the
ring structures to be zeroed.

**Offload.** [udp-driver.md](udp-driver.md) measures segmentation and receive offload: 0.34 us per bulk datagram instead of 5.2. `strace` then
showed that a send batch of 64 split bulk data into messages of 44 and 20 datagrams. A batch of 88 fills both, which is 27% fewer messages.
Throughput went from 8.1-11.1 to 9.7-11.5 Gbit/s, beside 9.1-12.1 for `tcp_tls` (three runs of 1 s).

**Other networks**, by reasoning. Loss adds datagrams at the same cost each, so the ranking of the three stays. Offload gains less there, because
retransmissions have unequal sizes, and an offloaded message reaches a queue as one burst of up to 64 KiB; pacing therefore limits a burst to
about a millisecond of the send rate.

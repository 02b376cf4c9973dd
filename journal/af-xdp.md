# AF_XDP beside the kernel's socket

**Problem.** `order_rate` was 1.29 times the best TCP peer, and the target is 2. With [batch prefetching](order-path.md#whole-batches), the kernel
still took 66% of a saturated gateway's core, and `raw_udp` itself was only 1.8 times TCP.

The machine is an 8-vCPU AMD EPYC (Zen 5) VM with Linux 7.3, and the build is Clang 19 at `-O2`. Its speed changed by up to a factor of two from one second
to the next, and it runs an accounting BPF program on every socket call, which took 4% of the socket gateway's time.

## Results

All implementations ran over one veth pair, with 10,000 connections and polling terminals.

| | `tcp_exported_keys` | `hst` | `raw_udp` | `hst_xdp` |
|---|---|---|---|---|
| CPU per order with 224 orders outstanding, consecutive runs, us | 19.2-21.1 | 15.7-16.0 | 11.1-11.2 | 12.2-15.6 |
| The same, lowest of any run | 19.2 | 15.7 | 11.1 | 8.5 |
| One rate search, trials of 0.2 s, orders/s | 48,800 | 95,400 | | 104,300 |
| Its confirmation, trials of 2 s | 26,900 | 71,500 | | 57,400 |

The last row mostly measures the machine's stalls. In 14 consecutive trials of 1 s, AF_XDP passed at 130,000 orders/s (p99 3.1 ms, 6.7 us per order) and later failed at 60,000.
We suspected veth's ring of 256 frames, but it dropped nothing in those trials. So twice the best peer is plausible, and these runs do not establish it.
[release-figures.md](release-figures.md#orders) has the published figures.

## Profile and limit

| Share of the saturated gateway | Sockets | AF_XDP |
|---|---|---|
| The kernel's delivery to the terminal's socket | 31% | 48% |
| The rest of the send call | 26% | 13% |
| The receive call | 9% | none |
| User space | 34% | 39% |

On one machine, a sender runs the receiver's IP and UDP layers. For TCP and for sockets that roughly replaces their own receive path, which the terminals run for
them. An AF_XDP server has almost no receive path of its own, so the benchmark overcharges it. Without that row it would take 4.6 to 6.5 us per order, by calculation. We had no
physical interface, so zero-copy mode has never run.

Moving the delivery to another CPU was considered and not built. RPS costs the sender an interrupt between processors, which is what made wake-ups expensive in this VM.
Timer-driven NAPI avoids that, but then no server pays for any receive path.

## Design

The alternatives were reasoned, not measured.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Replace the UDP socket? | The driver keeps it and has a list of `DatagramSocket`s, which also replaced the special case of the second address family | Loopback, ARP, fragments and the reservation of the port would all need code of their own |
| Next hop | Routes and neighbors by netlink, cached for 500 ms. The kernel sends while a neighbor is stale, which makes it confirm the entry | The source of the host's last frame, as at first: one unauthenticated frame redirected that host's replies. Only authenticated frames: the address would have to follow each datagram through the endpoint's queues. `bpf_fib_lookup` needs forwarding enabled |
| XDP program | Instructions generated from a list of byte comparisons | libxdp's default program takes every frame of the queue. A C program needs Clang in every build |
| Attachment | A BPF link, which the kernel removes when the process dies | libxdp's dispatcher allows several programs on an interface, but outlives a crash |
| Selection | A key of one node | A cluster-wide key: privileges and interfaces belong to a machine |
| Checksums | Written, not verified | veth delivers frames without them, and every HST datagram has a MAC or tag |
| Library | The server library | The transport library would need libxdp, libbpf and libelf for every client |

All terminals of the benchmark have one IP address, so the hop table is always in the cache there. Real terminals add one load from a table of 2 MiB for each datagram, and two netlink requests in 500 ms.

The first version took its buffers from `aligned_alloc`. The kernel releases a queue asynchronously, so a zero-copy device could have written to reused heap memory. We found that by reading
the code, and the buffers are now a mapping of their own. The same delay makes a restart's `bind` fail with `EBUSY`, so the socket retries.

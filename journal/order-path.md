# CPU per order with 10,000 connections

**Problem.** `order_rate` was 40,000/s beside 86,000/s for `raw_udp` and 32,000/s for `tcp_tls`, on a 32-core AMD EPYC virtual machine.

**Roofline.** `raw_udp` takes 11 us per order at saturation: 5.3 us in socket calls ([socket-calls.md](socket-calls.md)), and most of the rest to
wake the client's thread, which a server on loopback pays for. HST must add two cipher operations (0.3 us), and receive an acknowledgement for each
reply that no order follows within 250 ms: 0.37 per order at 40,000/s, and 0.14 at 80,000/s.

**Profile.** The top functions in user space do almost nothing: `apply_liveness_deadline`, `poll_first_connection`, `get_loss_deadline`. Each is the
first to read one cache line of a connection. A connection sends four orders per second, so all of its lines miss, one after another. They missed
twice per order: a reply armed a probe timer, the scheduler kept that timer after the acknowledgement, and its expiry serviced the connection again.

Each row adds one change to the row above. The range is of three alternating runs at a fixed 40,000 orders/s, where batches are small.

| Change | CPU per order | Gain in each run |
|---|---|---|
| None | 23.3-24.1 us | |
| ipsec-mb ([packet-cipher.md](packet-cipher.md)) | 22.4-24.1 us | -0.7, 0.3, 0.9 us |
| The scheduler corrects a postponed timer without servicing its connection; four children per heap node | 20.1-21.6 us | 3.1, 2.3, 2.4 us |
| Prefetch the whole connection when its packet arrives | 19.2-21.2 us | 0.6, 0.3, 0.9 us |
| Recycle small buffers | 18.7-20.3 us | 0.1, 0.9, 0.5 us |
| Huge pages for malloc (not kept) | 19.3-20.4 us | 1.0, 0.0, -0.7 us |
| `raw_udp` | 16.6-17.8 us | |

Prefetching also at a timer's expiry was added from a later profile and was not measured by itself.

**Smaller iterations** were expected to keep a batch in the cache. A receive limit of 64 datagrams instead of 512 gave 38,000, 56,000 and 64,000
orders/s against 63,000, 49,000 and 84,000, and it would lower the number of orders per sync, so the limit stays. The host was taking CPU time from
the machine in the first two pairs; one stall of 5 ms fails a trial.

**What remains** is 2-3.5 us above `raw_udp`: the first miss on each connection, the extra acknowledgements and the timer heap. Prefetching for a
whole batch would hide that miss, but needs a batch call in the public API.

**Result.** One side-by-side run afterwards, on a machine that ran a second benchmark, gave 64,000 orders/s: 1.5 times the baseline, 1.9 times
`tcp_tls`, 2.0 times `enet` and 70% of `raw_udp`. That misses the targets for `tcp_tls` and `raw_udp`.

## Whole batches

**Problem.** The rate was 1.29 times that of `tcp_exported_keys`. On the [machine of the AF_XDP runs](af-xdp.md), one stall could also end a trial at half of the saturated rate: terminals
repeat an order after 12 ms, the repeats enter the ingress queue, and CPU per order rose from 16 to 28-36 us. In that state `malloc` and `free` took 17% of the core, the queue's lists and table 6%, and
the first miss on each connection, in `classify_datagram`, 6%.

That machine's speed varies too much for CPU per order to show a gain of 10%. The kernel's work for each order is constant, so the table has the samples outside the kernel divided by those inside it,
in a saturated AF_XDP gateway. Each figure is one run, and each row adds one change.

| Change | User time / kernel time |
|---|---|
| The ingress queue's memory is a pool | 1.14 |
| Prefetch payloads, connections, scheduler entries and send blocks, each for 32 datagrams | 0.76, 0.88 |
| Prefetch the sessions of the next events | 0.64, 0.71, 0.79 |
| Huge pages for malloc (not kept) | 0.72 |

The pool was not timed by itself; its purpose is also [memory](idle-memory.md). Prefetching the next level of the timer heap, which took 2.4%, was added between these runs and not measured by itself either.
The first sample of session prefetching showed no gain, and we nearly removed it.

**Waking a terminal.** The generator's threads now poll in the rate cases. That removes the interrupt, but not the kernel's delivery to the terminal's socket, which is now the largest item in the profile.

**What remains** in user space is flat: the cipher 5.6% of the core, the two prefetch passes 5.5%, and no other function above 2.5%.

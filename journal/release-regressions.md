# Regressions against release 0.1.0

**Problem.** With one log copy, no case may be worse than in 0.1.0. At `121a16d`, `handoff_rate` was 63% of it, `logon_rate` 90% and `bulk` 88%, and `idle_memory` was 1.22 times as large.

The machine is an 8-vCPU AMD EPYC VM without performance counters, and the compiler is GCC 12 at `-O2`. Its speed varies by a factor of two: the release's `handoff_rate` was
between 12,000 and 22,900. Two comparisons survive that. One is the ratio of `perf`'s user samples to its kernel samples, because both versions give the kernel the same work.
It still rises when the host's memory is slow. The other runs both versions at the same time on one CPU. Each figure is one run.

| Case | Before | After | 0.1.0 | |
|---|---|---|---|---|
| `handoff_rate`, share of the release's in the next run | 73% | 89%, 64%, 131% | | Not established |
| Its user time / kernel time in those runs | 1.02 | 1.12, 0.69, 0.52 | 0.50; 0.93, 0.57, 0.70 | |
| `idle_memory`, bytes | 2,360, on 32 vCPUs | 1,879, 1,939, 1,947, 2,017 | 1,898, 1,943 | Equal within the noise |
| `order_rate` with AF_XDP, trials of 2 s and 0.2 s | 98,800 and 116,000 | 101,000 and 127,000 | | `tcp_exported_keys` had 49,400 and 54,900 |
| `bulk` on a shared CPU, share of the release's | 86%, 88%, 86% | 86%, 81%, 91%, 91% | | Missed |
| `logon_rate` on a shared CPU | 2,210 | 2,140 | 2,560 | Missed |
| `handoff_cpu`, 1,000 connections, us | 153, 160 | 156, 168 | | Missed |
| `order_cpu`, three copies, on a shared CPU, us | 166, 152, 169, 133 | 171, 152, 167, 130 | | Unchanged |
| `order_rate_log`, 4,000 connections, 1 s | 29,900 | 29,000 | | Unchanged |

"After" also has the other commits of that period.

## Handoffs

Both versions spent 37 us per handoff in the kernel. User time had doubled, from 19 to 38 us, in functions that do little but touch an object first. The release had limited
the source to 64 new attempts in 3 ms. With [credit](handoff-credit.md), a saturated source started 256 in each iteration, while one slice of its ingress queue completes
about 115. So the attempts queued, and every step missed the cache.

| Change | Gain by itself |
|---|---|
| 64 starts per iteration (kept) | User time from 38 to 23 us; 12,800 to 18,000 handoffs/s with 10,000 connections |
| 32 or 16 | No less user time, and 18% more kernel time |
| A schedule also requests 64 per iteration, without a pause (kept) | None with 10,000 connections. With 20,000, lookups among the waiting requests had taken about 4% |
| Events in a reused vector (kept). An `Event` has 448 bytes, so `std::deque` allocated for each | Not timed by itself |
| `encode_state` reserves its buffer; four fewer allocations per request; prefetching at the start and for each peer message (kept) | Not timed by themselves |

**The limit of `handoff_cpu`.** At 2,000 per second, nothing queues, so these changes gain nothing measurable. A trace of both gateways' datagrams showed
about the minimum of [handoff-cpu.md](handoff-cpu.md#limit): a batch of ten takes about ten iterations and five link packets at each gateway, and each gateway sends the terminal
two packets, or sometimes three. The kernel has 54% of the samples, HST 27%, libc 10% and key derivation 5%. An HMAC of our own on OpenSSL's deprecated SHA-256 functions
could save at most that 5%, and the target needs 18%, so it was not built.

## Orders

| Change | Share of the AF_XDP gateway's samples, before and after |
|---|---|
| No repair history in advance at an RTT of up to 2 ms. After a trial that overflowed, each order had allocated and cleared one | 1.8% to none. With the event vector, libc fell from 5.6% to 1.8% |
| `std::copy` for `std::ranges::copy`, which in libstdc++ 12 copies constant bytes one at a time | `write_frame`: 2.0% to 0.9% |
| Sessions are prefetched for 16 events at once, instead of one per event | 4.0% to 2.2% |
| Huge pages for the AF_XDP buffers | `parse_frame`: 1.0% to 0.7%, which is within the noise |

User time / kernel time fell from 0.71 to 0.55. The same byte loop took 1.1% of the core in `order_rate_log`, in the prewriting of segments.

**The limit with a log.** In `order_cpu` with one copy, the sync thread has 47% of the samples, and the kernel 81%. Only an inline sync would return to the release's cost, and one
stuck sync would then stop the loop ([sync-worker.md](sync-worker.md)). With three copies, no function of HST reaches 1% of the owner's samples. In `order_rate_log`,
the kernel has 70% and waking the receivers of datagrams 17%, and the sync threads have 28%. Only fewer commits would help, at the price in [commit-batching.md](commit-batching.md).

## Memory

| Change, each on top of the previous | Bytes per idle connection |
|---|---|
| No repair history in advance on a short path | 2,062 |
| The event vector and the other changes for handoffs | 1,995, 2,119 |
| Three ranges of packet numbers inside the connection, in former padding; 8 bytes less in `SessionHost` | 1,879 to 2,017 |

A walk of the heap before the last step found about 240 nearly empty pages that were resident only for an allocation of 32 or 64 bytes, the size of two or four ranges.
A connection, its host and its session took 1,680 bytes. The release's connection is 270 bytes smaller, but its heap is more fragmented.

## Bulk

**Wrong guess.** `perf annotate` showed about 7% of the samples on failed store forwarding, a string instruction and needless arithmetic, in the associated data, the nonce,
the new packet and the range sets. Most of those samples disappeared with the fixes, and throughput did not measurably change. Probably the stalls had overlapped the previous packet's encryption.

What remains against the release is one more copy, which is 2% to 3%: a session's output waits in its own queue, so that a handler that throws leaves nothing
in the stream. The rest is spread over the decisions for each packet. A separate path for bulk packets would avoid them and duplicate the sender, so it was not built.
Link-time optimization was not tried.

## Logons

A node with one permitted CPU now starts no handshake workers. That was faster in six of eight pairs of runs, by a median of 4%, which is near the noise.

On a shared CPU, a logon takes 79 us more than in the release: 35 us in the kernel, 23 in OpenSSL and 19 in HST. The likely cause is the slice of 3 ms, which holds only six
handshakes, so that few logons share a sync, a link packet or a warm instruction cache. The slice bounds how long a vote or a commit waits, so it stays.

## Wire overhead

In one pair of simultaneous runs, it was 31.8 bytes per datagram against 31.4, with equal numbers of datagrams. The case also counts handshakes, control messages and peer links.
The difference of about 9 kB in 8 s was not traced.

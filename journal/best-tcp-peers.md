# Comparing with the best TCP design

## Problem

Version 0.1 claimed an eighth of TCP's handoff delay, twice its order rate and a tenth of its memory. Its peers waited for a client round trip
in each handoff, and kept an `SSL` object and OpenSSL's cipher for each connection. TCP needs neither.

## The new peers

| Choice | Alternative | Why |
|---|---|---|
| The peer links HST's `PacketCipher` | Its own calls of ipsec-mb | Identical code cannot decide the comparison. It is the one exception to the layer check |
| A handoff presents a single-use ticket and runs no TLS | TLS resumption, as `tcp_tls_reconnect` at 500-596 us | An HST handoff has no key exchange either. With the ticket a handoff costs 145-184 us |
| The source sends the state after that connection's last commit | After the current batch | HST waits only for the connection's own records |
| The target counts orders from the transferred state | Trusting the sequence number | The terminal's check of each reply then verifies the transfer |
| epoll, one `recv` and one `send` per order | io_uring | Not tried. It may make the peer faster still |

The first draft sent the state before it had logged the orders that shared a segment with the end marker. No run would have shown that, because
nothing crashes in this case. Reading the code did.

## Against the library of 9cff477

Three alternating runs on 32 vCPUs, with the synchronous log on both sides. The host withheld up to 44 s of CPU time per run.

| Case | HST | New peer | Peer published before |
|---|---|---|---|
| `handoff_delay` p50 / p99, ms, the one undisturbed run | 1.93 / 3.52 | 1.67 / 5.05 | 31.1 / 32.5 |
| The other two | 5.4 / 18.2 and 6.3 / 18.2, both invalid | 5.9 / 13.4, invalid, and 1.75 / 7.4 | |
| `order_rate`, 1 s trials | 61,000, 59,500, 61,000 | 47,600, 28,100 (invalid), 35,200 | 31,300 |
| The same, 10 s trial | 39,700, 44,600, 42,700 | 35,700, 26,700 (invalid), 33,400 | |
| `idle_memory`, bytes | 1,900-1,940 | 4,950-5,190, of which 600 in the process | 18,600 |
| `bulk`, Gbit/s | 7.5, 8.9, 10.1 | 11.9, 12.1, 9.9 | 9.46 |
| `handoff_cpu`, us | 193, 167, 187 | 184, 145, 150 | 507 |

So on a clean network HST led in order rate and memory, and trailed in bulk throughput, handoff CPU and median handoff delay.

## Ten-second trials

A rate that passed for 1 s, with one retry, rarely passed for 10 s. A whole search with 10 s trials takes minutes, so the short search only gives the
starting point. A trial that follows an overloaded one may suffer from it, so the result is a lower bound. Both figures are reported.

## Three copies

HST's default keeps three durable copies and the peers kept one, so no comparison of defaults was between equals. The peers now send each batch to two members and reply on any two syncs.

| Question | Choice | Alternative |
|---|---|---|
| Transport between servers | The peer's own, encrypted | Plain TCP would save about the cipher's cost, which HST pays |
| A member's write | One record for all that one `recv` returned, in its own log, so that its syncs are shared | One record for each order costs CPU time and gains the benchmark nothing |
| Majority | Any two of three, so the owner's disk may be last | Waiting for the owner's sync |
| Batches in flight | No limit | A limit of one, below |

We tried a limit of 1, 2 and 4 uncommitted batches, alternately and three times each, on 8 cores of a node whose other cores and disk were busy. The noise exceeds the differences.

| Limit | `handoff_delay` p50 on disk, ms | On tmpfs | `order_rate_log` on disk, 1,000 orders/s | On tmpfs |
|---|---|---|---|---|
| 1 | 7.6, 6.5, 6.8 | 11.7, 5.3, 8.8 | 15.7, 14.5, 12.0 | 14.7, 19.5, 20.9 |
| 2 | 8.9, 7.4, 7.1 | | 7.5, 6.8, 17.5 | |
| 4 | 7.6, 6.2, 6.7 | | 11.6, 7.5, 6.8 | |
| None | 9.5, 11.3, 11.6 | 10.9, 11.8, 3.7 | 9.5, 16.0, 8.4 | 15.5, 15.5, 20.7 |

A limit of one may win on a contended disk. It was not kept, because on an idle machine it makes an order wait for the previous commit, and under loss it leaves TCP no later segment to reveal a gap.
It is worth measuring again on a quiet machine.

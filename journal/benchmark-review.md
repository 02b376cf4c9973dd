# Fairness review of the benchmarks

A model that had not written `bench/` read the peers and the method before any tuning. It asked of each case: do all
implementations get the same traffic, delay, cipher and durability, is every byte verified, does the statistic match its
definition, and can the generator or the proxy set the result?

## Changed

| Finding | Favored | Change |
|---|---|---|
| With the log off, no server read an order's body, so only the cipher protected it, and nothing in `raw_udp` | Nobody | Every server compares each body with the generated one. `hst node` has the setting `verify_order_bodies` for it. The `baseline` program lacks the setting and saves that comparison |
| `handoff_delay` had 144 samples, so its p99 was the second largest. `handoff_floor` had 32 for each RTT, so its p99 was the maximum | Chance | 408 and 104 samples in each repetition. Four RTTs instead of six pay for the longer runs |
| A rate trial lasted 0.5 s, so one 5 ms stall of the machine failed it | Chance | 1 s |
| A failed trial was repeated only if the server was under 95% busy, but a batching server is that busy far below its limit | Chance | Every failed trial is repeated once |
| The search doubled the rate, and results often stuck at exactly the last rate before that overload | Chance | Steps of a quarter |
| Two cases at a time, on 16 CPUs each, raised p99 `handoff_delay` from under 4 ms to 19 ms | The peers | Latency cases run alone |
| `raw_udp` committed its log after at most 64 orders, TCP after 256 and HST after 512 | HST | `raw_udp` reads up to four batches before a commit |
| The idle period that `handoff_cpu` subtracts came directly after the logons, and included each connection's first order | Both, unequally | A pause and one order on each connection come first |
| `handoff_cpu` only had handoffs 0.5 ms apart, where wake-ups are most of the cost | The peer, which has fewer wake-ups | The result stays paced. `unpaced` is reported beside it for both |
| `background_latency` counted orders for a fixed 190 ms, so a slower drain would have hidden most of its effect | HST | The window lasts from the request until the last handoff is confirmed, and the drain's duration is reported |
| `idle_memory` divided by zero when no socket was added | Nobody | Fixed |

## Examined and kept

- **ENet** sends its ACK in a datagram of its own before it returns the packet, so an order costs four datagrams. The public
  API cannot avoid that. Small hosts and one cached key are the best case for it.
- **`tcp_tls`** makes one `recv` and one `send` for an order and never reads until `EAGAIN`. In `bulk`, loopback TCP gets
  64 KiB segmentation offload, and so does HST.
- **`tcp_tls_reconnect`** uses neither TCP Fast Open nor TLS early data. Both can be replayed, which would place an order twice.
- **The TCP handoffs** exchange no state between servers, and their relay acknowledges locally. Both favor them.
- **`no_op`** has a window that is three RTTs shorter than a real handoff's, so it meets fewer stalls of the machine. That is the
  definition, and it is the stricter choice for HST.
- **`handoff_rate` and `logon_rate`** are per second of one node's CPU time. `wall_clock_rate` shows whether the rate was reached.
- **Loopback** charges the server for waking the generator's thread on each reply. The charge is the same for all, so it makes
  the ratio to `raw_udp` easier and the ratio to `tcp_tls` harder than a network card would.
- **The proxy** is on HST's path between servers as well, and its delay counts against HST. The generator's lag is checked;
  the proxy's is not, but `no_op` and `no_handoffs` run through it and bound it.

## What the trials of one search showed

| Implementation | Last rate that passed | A rate that failed |
|---|---|---|
| `hst` | 56,000/s: p99 1.2 ms, 17 us per order | 58,000/s: 793 ms, 24 us |
| `raw_udp` | 67,000/s: 1.9 ms, 14 us | 69,000/s: 10 ms, 14 us |
| `tcp_tls` | 26,000/s: 1.2 ms, 31 us | 28,000/s: 28 ms, 33 us |

Only HST gets more expensive in overload. The likely cause, not confirmed: once the socket's queue exceeds the 10 ms probe margin, every
client probes, and the server answers each probe. Slower probes would lengthen loss recovery. Ignoring a probe that arrived before the
last ACK left needs arrival times from the socket, and was not tried.

## Runs that were repeated for steal time

In the first measurement of `e9cecb8`, the host withheld 200 to 360 s of CPU time from three of six groups of cases. Those were repeated on another VM,
except `handoff_duration` and `bulk_handoff`, which were valid and as before. The discarded medians:

| Case | HST | Compared with |
|---|---|---|
| `drain` | No result: a run ended with a failed connection | The output did not say whether it was HST's or `baseline`'s. Run separately, `baseline` failed so in one of three runs and HST in none of six |
| `handoff_cpu` | 167 us (155-290) | |
| `handoff_rate` | 15,800/s | `raw_udp` was invalid |
| `logon_rate` | 1,930/s | 2,200/s |
| `bulk` | 5.78 Gbit/s | 6.07 Gbit/s |
| `wire_overhead` | 31.4 bytes, 1.47 datagrams | |
| `order_cpu`, `order_rate_skewed` | Invalid | Invalid |

## A repetition on a disturbed machine

8794263 differs from f0d6b7d only in `undrain` and in a client's status queries. Its headline cases ran once more, three times each, alternating with `baseline`:

| Case | Steal time, and that at f0d6b7d | HST | `baseline` | Best peer |
|---|---|---|---|---|
| `handoff_delay`, ms | 24 s, 2 s | 8.19 (3.59-10.1) | 7.50 (6.19-25.0), invalid | 33.3 |
| `order_rate` | 11 s, 1 s | 50,400 (46,400-61,000) | 43,900 (40,300-48,800) | 31,300; `raw_udp` 64,900 |
| `order_rate_log` | 1 s, 1 s | 48,800 (48,800-59,500) | 48,800 | 29,700 |
| `idle_memory`, bytes | | 1,900 (1,870-1,940) | 1,730 | 18,600 |
| `handoff_duration`, s | 1 s, 1 s | 0.233 and 1.28 | 0.166 and 1.22 | |

We attribute the first two rows to the host, because `baseline` and `raw_udp` were slower too. No further run confirmed that.

# CPU per handoff, and the other costs against release 0.1.0

**Problem.** `handoff_cpu` must be a fifth of `tcp_tls_reconnect` and no worse than in 0.1.0. It was 193 us against 546. **The target is still missed.** [release-regressions.md](release-regressions.md) has later profiles and changes.

The machine is the noisy 8-vCPU VM of [af-xdp.md](af-xdp.md). Release 0.1.0 was built by GCC 12, and the new code by Clang 19 with frame pointers, both at `-O2`. Each figure is one run, and the versions alternate.

| Case, log off or one copy | 0.1.0 | Now |
|---|---|---|
| `handoff_cpu` with sleeping terminals, us | 151 | 199 |
| The same under `perf`, samples in 1.5 s | 9,953 | 9,834 |
| With polling terminals, us | | 189, against 530 for `tcp_tls_reconnect` |
| Unpaced, us; only the new terminals poll | 150 | 151 |
| `handoff_rate`, 5,000 connections, per core second | 19,300, 13,300 | 16,100, 11,000 |
| `logon_rate`, 3,000 connections, per core second | 2,080, 1,720 | 1,740, 2,420; with three copies 1,470, 1,770 |
| `handoff_duration`, p99 at 30 and 230 ms RTT, s | 0.252, 1.26 | 0.256, 1.30 |
| `bulk`, Gbit/s | 10.46 | 10.48, against 16.3 for `tcp_exported_keys` |
| `wire_overhead` for 3 s, bytes per datagram, three runs on another machine | 32.4-33.1 | 32.9-33.1 |

`handoff_rate` was 17% lower in both pairs. With three copies, `wire_overhead` was 153 bytes, because it then includes the replicated records.

## Profile of a handoff

| Share of both gateways, sleeping terminals | 0.1.0 | Now |
|---|---|---|
| Waking a terminal or the other gateway | 24% | 21% |
| Waking up | 11% | 9% |
| The rest of the kernel | 33% | 31% |
| HST's code | 19% | 24% |
| libc, mostly malloc | 7% | 8% |
| Key derivation and the cipher | 7% | 6% |

HST's own share has grown by a quarter, with the credit, the validation of state and the server API. No function of it reaches 1%: the largest are the account index at 0.7% and the credit's expiry set at 0.5%.

## Attempts

| Change | Gain by itself |
|---|---|
| The terminals poll | 20, 10 and -58 us in three runs. Waking the other gateway still takes 9% |
| The account index compares hashes instead of names, which are in other sessions' memory | `memcmp` (1.6%) left the profile |
| Batch prefetching | Not measurable: a batch has about ten datagrams |

## Limit

The two gateways exchange at least four datagram pairs with the terminal: PREPARE and READY, PROBE and its answer, and the outcome with each. `raw_udp` takes 11 us for a pair at saturation and 15 us at 30,000 per second.
With the wake-ups of both gateways (about 35 us) and the cryptography (11 us), that is 90 to 105 us before any of HST's own code, and the target on this machine is 106.

So the target needs fewer messages or larger batches. One announcement of the outcome instead of two would save a pair, but its loss would then stall the cutover. Batches further apart than 5 ms would share more wake-ups, and would delay
the other connections' orders for longer. Neither was built.

## Bulk

The server's core is the limit: the kernel takes 31%, the cipher 20%, copies 13%, the generation of the replies 6%, and the work for each packet most of the rest. TCP encrypts 16 KiB records and leaves the packets to the kernel. Nothing was changed for it.

# Checking histories from per-connection digests

## Problem

A connection's bytes are spread over the logs of several machines, and what its terminal wrote is on yet another. 200 million orders are
about 32 GB of logs, and all results of such a run must fit in 50 MiB.

## Options

For 400,000 connections, 1,000,000 ownerships and 200 million orders:

| Option | Size | Assessment |
|---|---|---|
| Copy the logs | 32 GB (computed) | |
| 8 bytes per order from each side | 3.2 GB (computed) | |
| A running hash per connection | small | Does not compose: a node lacks the hash state at its first offset, and a terminal would have to take the cutover offsets from the transport under test |
| Sum of position-dependent 64-bit order hashes | 34.7 MiB (computed) | |
| The same with 32 bits | 30.9 MiB (measured, synthetic skewed history) | Chosen |

## Choice

Sums compose in any order, so each machine reduces its logs alone. Offsets, sequence ranges and counts travel beside the digest and are
compared exactly, which is why 32 bits suffice. The hash covers only an order's header: the body is a function of account and sequence
number, and the log's machine compares it byte for byte. A terminal therefore pays four multiplications per order, also for 1 MiB orders.

When the final offset is unknown, the logs may end after any unanswered order. The terminal keeps those orders' headers, and the checker
extends the terminal's digest to wherever the logs end. Only orders before the sent offset are kept, so the congestion window bounds the list.

The files are CBOR arrays. Its variable-length integers were small enough, so no custom encoding was tried.

## Measurements

CPU time on an 8-core virtual machine that was busy with other work.

| | 40,000 connections | 400,000 connections |
|---|---|---|
| File size | 3.0 MiB | 30.9 MiB |
| Read (one run) | 0.08 s | 0.94 s |
| Check (one run) | 0.04 s | 0.59 s |

Generating and reducing a log record with one 161-byte order took 177, 179 and 191 ns in three runs, without disk reads.

Each terminal process adds a measurement file of 16 to 29 KB, or up to 11 MiB for 400 processes. The time series in it would have been the
largest result of all with dense, full-resolution histograms; it stores sparse ones with four buckets per octave.

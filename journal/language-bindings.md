# C and Python APIs

## Problem

Terminals and gateways in other languages need the transport inside their own event loops, without losing its promises: no
acknowledgement before the log's sync, and no failure that looks like an EOF.

## Shape of the C API

These options were compared on paper; only the last was built.

| Option | Result |
|---|---|
| Mirror the sans-I/O `Endpoint` | Every caller would rewrite batching, offload and the commit-before-send order |
| Own the socket, and queue events for the caller to poll | The iteration sends before the application has seen its events, so a reply could not share the iteration, or the sync, of its request |
| Own the socket and the log; call back inside `hst_run_once` | Chosen. It is the C++ iteration unchanged, and `hst_consume` cannot omit the log record. The epoll descriptor and one timeout nest it in any loop |

## Python

`ctypes` needs no compiler and one package serves every Python version; its price is the cost of each call. The client implements
`asyncio.Transport` and reuses asyncio's reader and writer, except for `StreamReader.set_exception`, which discards buffered bytes that
the server regards as delivered.

The first comparison (`bench_bindings`, loopback, a machine with about two runnable processes per core, median of 3, microseconds per
echoed batch):

| Batch | C++ | C | Python |
|---|---|---|---|
| 1 x 100 B | 196 | 167 | 360 |
| 100 x 100 B | 304 | 336 | 718 |
| 1 x 64 KiB | 599 | 527 | 702 |

C is within the noise of C++. The worst gap was Python with many small writes: each made a `ctypes` call and replaced an asyncio handle.
Three changes to commit 8abb660, as the Python process's CPU microseconds per batch (median and range of 5 alternating runs, same machine):

| Variant | 1 x 100 B | 100 x 100 B | 1 x 64 KiB |
|---|---|---|---|
| Before | 53 (38-63) | 328 (272-486) | 302 (265-342) |
| A: one pending run for all writes | 55 (49-93) | 289 (161-301) | 308 (289-366) |
| B: keep a timer that is early | 47 (40-94) | 369 (273-463) | 321 (307-327) |
| A and B | 47 (32-87) | 256 (162-323) | 330 (207-340) |
| A, B and C: writes below 16 KiB share one call | 45 (37-61) | 158 (119-178) | 295 (240-340) |

All three were kept. C needs A, and is the only gain that exceeds the noise by itself. Its extra copy does not show at 64 KiB.

## A wrong guess

The 4 MiB workload hung in about one run of eight, and only under CPU load, so the congestion controller was suspected first. A dump of
the offsets showed every byte received and 245 kB unread. `StreamReader` calls `resume_reading()` before it creates its waiter, and the
transport delivered inside that call, which woke nobody. Fifteen tests had passed with this bug; the sixteenth fails without the fix.

## Asynchronous commits in C

The endpoint no longer waits for its log, but `hst_run_once` was documented to, and a program may act on an order after it returns. Making it
asynchronous would change that silently. Renaming `log_directory` would stop every server with a log from compiling, although most do not
depend on it. So the call still waits by default, and `commit_in_background` selects the endpoint's own behavior. Its gain is that the
call returns while a sync hangs; its effect on throughput was not measured.

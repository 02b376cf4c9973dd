# Socket calls of the UDP driver

**Problem.** Bulk transfer at a 1,500-byte MTU must match TCP, which the kernel segments. Handoff messages repeat at a quarter of a 0.3 ms
RTT, so timers must be accurate to tens of microseconds.

The figures are ranges of three alternating runs on loopback, on an AMD EPYC virtual machine that was also compiling.

| Batches of 64 datagrams of 1,472 bytes | CPU per datagram, send plus receive |
|---|---|
| `sendmmsg` and `recvmmsg` | 5.02-5.35 us |
| With segmentation offload | 1.48-1.59 us |
| With segmentation and receive offload (chosen) | 0.32-0.36 us |

| Wait of 75 us in `epoll_pwait2` | Median lateness |
|---|---|
| Default timer slack | 91-99 us |
| Timer slack of 1 ns (chosen) | 41-47 us |

In a single run, an iteration without work cost 0.39 us of CPU with one idle driver and 0.38 us with 10,000.

These choices were reasoned, not measured:

- **When to disable offload.** An MTU probe above the interface MTU can fail an offloaded send with the same `EINVAL` as a route without
  offload. Disabling on that error alone would give up the gain above for good. The driver resends without offload, and disables it only if
  the first datagram then succeeds.
- **Drop counts.** `SO_RXQ_OVFL` attaches the counter to the next datagram, so the drops at the end of a burst stay invisible.
  `SO_MEMINFO` reads the same counter on demand.
- **Full send buffer.** Dropping the batch would look like network loss and cause redundant copies. The driver keeps the one batch and stops
  polling the endpoint for more.
- **Events that the batch callback raises** wait for the next iteration. A handler that ran between the batch callback and the send could
  emit a reply for an order that is not yet durable.

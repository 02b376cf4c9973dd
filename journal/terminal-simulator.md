# One socket per simulated terminal

## Problem

Terminals that share a socket share a NAT mapping and cannot rebind separately, and their system calls batch in a way that separate machines'
cannot. A socket each costs descriptors, and the simulator must not limit the load.

## Measurements

One process, 2,000 terminals with Zipf exponent 1, two gateways on loopback, no proxy. CPU time over 2 s, one run each, on an 8-core virtual
machine that was busy with other work, so the figures are approximate.

| Orders/s | 2,000 sockets | 64 sockets |
|---|---|---|
| 10,000 | 44 us/order | 38 us/order |
| 40,000 | 20 us/order | 16 us/order |

The simulator's own steps (arrival, encoding, verifying the reply, digest, latency classification) took 526, 569 and 593 ns per order in three
runs with 10,000 terminals and no I/O. The rest is mostly the kernel and the transport.

30,000 terminals on 16,000 sockets used 277 MiB. Each logon cost the terminal process about 1.2 ms of CPU, so the number of processes,
not the admission nodes, limits the logon rate of a small run.

## Choice

Sharing saves at most a fifth, so each terminal has its own socket until descriptors or ports run out.

## A wrong guess

The first version took one `handoff_delay` sample per PREPARE. An overloaded run then had 3,608 samples for 2,488 requests, because attempts
were retried. A terminal cannot see requests, so it now treats a PREPARE within the window of an aborted attempt as the same request.

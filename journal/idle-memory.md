# Memory of an idle connection

**Problem.** `idle_memory` rose from 1,920 bytes in release 0.1.0 to 3,230. We expected larger structures, and they were only a small part.

## Diagnosis

The case sends one order on each of 10,000 connections at once. The gateway's socket overflows, in 0.1.0 as well: 27,000 and 54,000 datagrams were dropped. heaptrack showed this at the end of a run:

| Bytes per connection | |
|---|---|
| `ServerConnection` 1,264, `SessionHost` 280, the session 120, the quota 48, tables and malloc's headers | 1,910 |
| Repair histories of the two thirds that had seen a loss, until their next keepalive | 240 |
| The ingress queue's empty hash table | 70 |
| Gaps in the received packet numbers, for good | 40 |
| Free, but resident | about 950 |

The gaps caused most of the last row. Each is an allocation of 32 or 64 bytes that is made during the burst, between the 512-byte blocks of the replies and the queued datagrams. So nearly every page of the burst
kept one live allocation: after `malloc_trim`, the heap had 24.8 MiB resident and 18.6 MiB in use.

## Changes

Each row adds to the row above. The machine is an 8-vCPU AMD EPYC (Zen 5) VM, and each figure is one run.

| Change | Bytes |
|---|---|
| Release 0.1.0 | 1,995 |
| Before | 3,330, 3,407 |
| The ingress queue allocates from a pool, and releases it and its table when it empties | 2,672 |
| Session timers are allocated on first use; the account index holds hashes; a late acknowledgement frees the repair history | 2,545 |
| It also frees the gaps; no quota for a connection that cannot reach it alone (64 bytes); the resume hash only where there is one (32) | 2,343, 2,377 |
| The trim interval follows the cheaper of the last two calls | 2,334, 2,364; beside a build 1,912, 2,143, 2,178 |

The last step gains nothing on the quiet machine. It came from a busy one, where the burst lasts for seconds. There, a `malloc_trim` of this heap takes 40 us, but the one that released the burst took 2.5 ms. That postponed the next call by 12 s, although the replies' blocks were freed only
250 ms later. The cost of the change is that a node with a burst every few seconds now stalls for such a call after each.

## What remained

At this point the target was missed by a sixth; [release-regressions.md](release-regressions.md#memory) has the later changes. The live heap was about 1,850 bytes per connection. A tenth of the connections send no late acknowledgement, or lose it, and keep their history
until the next keepalive, and their gaps. Those, and the block pool's 512 blocks, still keep about 4 MiB of the burst's pages resident.

## Not built

- Any packet without data could free the gaps after 250 ms without data. An idle connection's handoff consists of such packets, and a reordered one would then count as a duplicate.
- Slabs for the 512-byte blocks would make the result independent of trimming, but a block could no longer grow by `realloc`.
- Compacting an idle connection to its keys and offsets could save about 800 bytes. It needs a second representation of every part of a connection.

# How a client resumes

**Problem.** A resume must take few round trips, and must survive the failure of the member that it goes to. The figures are computed for a 100 ms timeout and 30 ms RTT.

| Design | Excess latency | Why not |
|---|---|---|
| The ticket comes with WELCOME, and orders follow it | 220 ms | A member can activate without the client learning its ticket. The old log would have to store that ticket and redirect the client |
| The same, with a TLS handshake beside the fence | 190 ms | Every false suspicion costs a member 0.5 ms, just when the cluster is slow |
| The ticket comes with the server's TLS flight, and orders follow RESUME (chosen) | 190 ms | |

With the chosen design the member is an ordinary possible owner, so a failed resume is an ordinary failure: fence, final offset, resume.

The ticket leaves before the client has proved anything. If the client chose the epoch, it could obtain the status key of another connection's ownership and fence it.
The server therefore adds 32 random bits to the epoch. It also adds 2^32, because the lost owner may have offered the following epochs to other servers, and its late abort would
otherwise hit an attempt of the new owner.

## What the benchmark found

**A lost round trip.** At 3,333 orders/s the median failover delay was 231 ms, where the design predicts about 165. The client sent RESUME and its orders ahead of its TLS Finished,
the member had no key for them yet, and a probe repeated them. With the order corrected, p50 was 168 ms and p99 207 ms.

**Handshakes on the loop.** At 80% of capacity, with 667 connections on the lost gateway, p99 was still 267 to 298 ms. A profile showed TLS accepts: 340 us each with warm caches,
about 700 us between orders, so 230 ms on each of the two members' loops. The client's side costs 830 us. Accepts now run on up to three worker threads, four tasks each;
the rest wait in the endpoint, which can shed them. Runs on 8 cores could not show the gain, because the clients saturated the machine; [release-figures.md](release-figures.md) has the 32-core figure.

## The handshake beside the fence

The table above omits a combination: the ticket in the server's flight, and the handshake beside the fence. It needs 160 ms. The simulator measured 192 ms before and 162 ms after it.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| The final offset is unknown at ClientHello | ClientHello has the saved offset, and RESUME the final one. Within 16 KiB, truncated offsets still expand correctly | Bytes around Finished, which need their own authentication |
| False suspicions | At most one early handshake per connection and liveness timeout: about 1% of a member's core | A hint in the probe's reply, which is wrong for an idle owner |

**Under load.** The 32-core runs had been invalid because 28 terminals shared each generator thread, and so waited for each other's handshakes. Each terminal now has a thread.
The capacity search once stopped at 2,000 orders/s from noise, so the case now also raises the load until the gateway's core is 80% busy.

Eight cores cannot run that case. These are single runs of a clang `-O1` build:

| Connections | Orders/s | Owner's core | p99, killed and paused | Valid |
|---|---|---|---|---|
| 667 | 3,333 | 71%, before commit batching | 189 and 223 ms; p50 144 | No: 1.4 ms of generator lag |
| 100 | 10,800 | 56% | 202 and 200 ms | By the earlier rule |
| 200 | 46,100 | 76% | 346 and 417 ms | No: 1.4 ms |
| 667 | 30,200 | 72% | 1,804 and 1,292 ms | No: 5.5 ms |

`LoadedFailoverTest` therefore runs the case in virtual time, with a core for each party, 21 us per order and 38,000 orders/s. It showed that the members are
saturated for about 100 ms, and that each of a resume's two commits then takes several long iterations. The table has the range of four runs.

| Change, each by itself | p99, ms |
|---|---|
| Early handshake only | 245-268 |
| A resuming client sends in batches until WELCOME (chosen) | 218-238 |
| Peer links ignore delay below a window of 1 MB | 236-247 |
| That window, and a quarter of each slice for handshakes in progress | 222-246 |
| That window, and admission nodes keep resumed sessions for 500 ms | 218-239 |
| That window and the batches | 212-228 |
| All four | 208-222 |

The other three add about 10 ms to the batches and change policies that drains rely on, so they were not kept. A first model charged 10 us for
each order's handler, which made the backlog dominate and hid the gain of the batches.

## Clients that send nothing

| Option | Assessment |
|---|---|
| Ping once in each `failover_timeout` | 6,700 pings/s per gateway at 100 ms, twice its order rate. Not built |
| Members notify the clients | A NAT drops packets from an address that the client has not contacted. Not built |
| Ping when the input pauses for three mean gaps | Chosen: 5% more packets for a Poisson stream, and none for an idle client, which still waits for its keepalive |

## Members that change during a resume

A run on 26 machines had 482 attempts that a former member refused, in bursts of about 0.3 s. That race is unavoidable and costs one attempt.
But the client never asked for the new members, so it could not resume at all once no former member was left. A failed attempt now probes the old group.

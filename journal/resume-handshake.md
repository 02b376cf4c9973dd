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
the rest wait in the endpoint, which can shed them. Runs on 8 cores could not show the gain, because the clients saturated the machine; docs/performance.md has the 32-core figure.

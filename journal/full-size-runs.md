# Making the main job run at full size

[full-size-baseline](full-size-baseline.md) has the failure that this work started from. [Runs 4 and 5](#runs-4-and-5-after-the-new-storage) are the newest.

## Questions for many machines

One machine cannot answer these, because it has neither the cores nor a network whose delay follows the number of datagrams.

1. On 42 machines: does the wide drain finish once no iteration scans the cluster, and what does each change of load control gain there?
2. At a tenth of the size: does the venue run with account state?
3. On 256 machines: does `coldwater.toml` move its 20,000 connections in 10 s with exact final offsets, with and without account state, and where does the time go?

## The first three full-size runs

`coldwater.toml`, unchanged, seed 1, with its four machine faults, on 160 server machines with 6 cores and 90 terminal machines with 4. These are all the runs; none was repeated or left out, and no machine was replaced for being slow.
Runs 2 and 3 shared one cluster, whose network was twice as slow as that of run 1. A first request for 256 machines failed, so we asked for 250. There is no alternating run of 2217f52b: it costs 170 core-hours, and its drain never ends.

| | Baseline | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Commit | 2217f52b | 16a96718 | 4d9b2938 | 4d9b2938 |
| Account state | No | Yes | No | Yes |
| Control: plain UDP round trip under load, p50 / p99, ms | 9 / 96 | 4.6 / 86 | 10.0 / 114 | 9.7 / 106 |
| Drain: connections moved | 672 | 20,621 in 9.7 s | 20,593 in 9.2 s | 20,566 in 7.4 s |
| Unknown final offsets; orders in doubt | 13,000; 683,052 | 0; 0 | 0; 0 | 0; 0 |
| Orders found exactly once | | 300,580,257 | 300,579,186 | 300,576,148 |
| Connections that failed without a fault | | 0 | 0 | 0 |
| p99 handoff duration (limit 2 s) | | **5.1** | **2.15** | **2.97** |
| p99 handoff delay (target 0.25 s) | 13 | **12.3** | **1.04** | **2.15** |
| In the drain: p99 handoff delay, and that of other orders, s | | 23.4, 2.4 | 1.38, 1.81 | 2.67, 3.62 |
| p99 failover delay (limit 1 s) | 123 | **1.63** | **1.64** | **14.6** |
| Logons (limit 15 s) | 27.9 | **24.6** | **26.9** | **29.8** |
| Overlapping chains, of 100 | | **98** | **99** | **93** |

Run 1 had the fixes of [cost-follows-work](cost-follows-work.md), the [account search](account-search.md), [suspicion](suspicion.md), [pacing](drain-pacing.md), the [redundancy budget](redundancy-under-congestion.md) and [io_uring](one-wakeup-per-commit.md).
It showed the [commit backlog](commit-backlog.md). Runs 2 and 3 added that fix, the refusal of offers by a lagging target, and the controller. Their gains were not separated at this size.

### What stands in the way

- **Slow machines, which nothing ejects.** In every phase the last gateways were on machines that lost 40 to 70% of their time to other tenants, with plain round trips of 35 to 100 ms at p50. One such machine has 0.6% of the rebalance's sources,
  and one drained gateway on it has 0.9% of all handoffs, so two of them decide the p99. Their orders waited for up to 42 s without a fault. A handoff from them needs their commits; the planned fence by their members does not.
- **Resumes land on two members.** In run 3, gateway-585's terminals resumed at gateway-32, whose machine lost 37% to other tenants, and took 5 to 15 s. Each resume is a TLS handshake, and with account state also a claim. We did not separate the two.
- **Logons** take 15 to 18 s on the median terminal machine, against a limit of 4.7 s. The last ones had 60% steal. Each of the 24,000 pairs of an admission node and a gateway also needs a handshake, which that limit does not count.
- **The machines mostly wait.** A node's loop computes for 12% of the time and waits for a core for 30%, although 1.8 of 6 cores are idle. The median order takes 1.5 to 1.8 times the limit that the controls give.

A tenth of the venue on 42 machines with 4 cores, with account state at 9bce9f80, met every expectation but the logons (18 s) and the overlaps (8 of 10). Its p99 handoff duration was 428 ms, and its p99 handoff delay 142 ms.

## The wide drain on 42 machines

Five loaded gateways among 600, at 30% loss. All 3,330 connections moved in every run. Each block is one cluster, and its variants ran in turn. The target is a p99 delay of 60 ms and a p99 duration of 0.6 s.

| Cluster | Variant | Drain, s | p99 handoff delay, ms | p99 duration, s | Million datagrams |
|---|---|---|---|---|---|
| 1 | A: only the fix of `is_drained()`, bd3b0172 | 3.8, 3.6, 3.5 | 149, 139, 126 | 0.88, 0.76, 0.75 | 5.7-6.0 |
| 2 | A | 3.1 | 129 | 1.36 | 5.9 |
| 2 | B: with pacing and less suspicion, 9bce9f80 | 6.2, 5.7, 5.5 | 294, 155, 93 | 1.12, 0.69, 0.45 | 5.2-5.5 |
| 3 | A | 4.5, 3.8 | 165, 237 | 1.27, 1.42 | 5.5-5.7 |
| 3 | B | 6.2, 6.1 | 300, 171 | 0.80, 0.82 | 5.1-5.4 |
| 3 | C: with the new redundancy budget and io_uring, 16a96718 | 5.7; one log copy timed out | 327, 455 | 0.98, 1.23 | 4.3-4.4 |
| 3 | D: with the commit backlog and the controller, 82e042e6 | 5.2, 5.5, 5.2, 5.4, 5.2 | 319, 528, 171, 499, 283 | 1.38, 0.77, 0.57, 1.16, 0.69 | 4.2-5.1 |
| 4 | D, at d1162301 | 5.2, 5.2, 5.3 | 367, 218, 252 | 0.72, 0.54, 0.58 | 4.5-4.7 |
| 4 | E: the RTT's jitter counts as a benefit of copies, and not as a queue | 5.4, 6.6, 5.1 | 390, 1,426, 145 | 1.60, 1.80, 1.22 | 4.7-5.1 |
| 4 | F: E, and a queue in the network has no price | 5.0, 5.8, 6.3 | 98, 245, 646 | 0.52, 0.92, 1.71 | 4.9-5.0 |

**The p99 handoff delay is about twice as high as with the one fix alone**, while the p99 duration fell and a fifth fewer datagrams are sent. The likely cause is that other tenants' stalls raise the RTT, which the new budget takes for a queue,
so it sends no copies. E and F had the best single runs and the worst. Behind a saturated machine, `hst_load slow_machine` gave them a p99 duration of 11 and 14 s instead of 4.5 s. The full size has such machines, so we kept D.
The commit "Try to count a path's jitter as the cost of a retransmission, and not as a queue" has both. The next attempt should price only a standing queue, such as the minimum of the last eight samples, and fit the simulator's stalls to the controls above.
Three runs cannot tell variants apart that differ by less than a factor of two.

Some runs had errors of their set-up. Before the controller, the first run on each of clusters 1 and 2 failed about 1,100 logons, probably because the nodes still waited for each other's revocations.
A shorter trial run on cluster 1 did too, and is not in the table. D's third run reported 1,071 unknown connections: two hosts still ran the previous run's nodes on the same ports and credentials for 6 s. Later runs used other ports.

## Method

The static program ran on every host, as in the manual's deployment page. Each host packed its results, one host downloaded them over HTTP, and `hst report` ran there: 330 MiB in 16 s.
Starting 250 machines took 200 s and each run 300 s, which together cost 185 core-hours. `--setup-duration` was 36 to 42 s, and `--linger-duration` 25 s.

## Where the time went in run 1

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-42.0 s: logons                                 90 machines   4.70  15.25  15.38  24.62  400000 TLS handshakes of 0.47 ms / 40 admission nodes
60.0 s: move gateway-[0-599]                   596 gateways  10.20  10.22  20.34  24.90  the schedule of 10 s + 3 client round trips of 65 ms
75.5 s: drain gateway-[0-30]                    31 gateways   0.40   9.10   9.15   9.69  6.1 client round trips of 65.9 ms at 30% loss
87.5 s: move gateway-40                          1 gateways   1.19  15.61  15.61  15.61  the schedule of 1 s + 3 client round trips of 64.4 ms
88.0 s: failover gateway-40                 533 connections   0.69   1.40   3.39   7.12  the failover_timeout of 0.5 s + 3 client round trips of 64.3 ms
101.1 s: failover gateway-540 and 3 more  2,827 connections   0.69   1.78   3.80   7.49  the failover_timeout of 0.5 s + 3 client round trips of 64.7 ms
105.0 s: failover gateway-75 and 3 more   2,834 connections   0.69   1.88   3.80   7.58  the failover_timeout of 0.5 s + 3 client round trips of 64.7 ms
112.5 s: move bulk                             171 gateways   0.39   0.26   0.48   1.36  2 hops x 3 client round trips of 64.4 ms
124.2 s: failover gateway-410 and 3 more  2,860 connections   0.69   2.03   3.74   7.62  the failover_timeout of 0.5 s + 3 client round trips of 64.2 ms
135.1 s: failover gateway-265 and 3 more  2,788 connections   0.69   1.76   3.83   7.30  the failover_timeout of 0.5 s + 3 client round trips of 64.3 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-42.0 s: logons
  host249                                     249  24.62  4,444           17%           26%    60%   16%         14.42 / 99.09    7.41 / 42.47  steal 60% (median 9%); round trip p50 14.4 ms (median 2.5); round trip p99 99.1 ms (me
  host183                                     183  18.62  4,444           18%           23%    51%   22%         10.03 / 43.25    3.70 / 24.00  steal 51% (median 10%); sync p99 24.0 ms (median 7.6)
  host240                                     240  17.47  4,444           18%           23%    45%   26%          9.31 / 64.49    2.98 / 50.31  steal 45% (median 10%); sync p99 50.3 ms (median 7.3)
  host223                                     223  16.63  4,444           17%           19%    44%   28%          7.83 / 60.03    3.47 / 62.02  steal 44% (median 10%); sync p99 62.0 ms (median 7.2)
  host230                                     230  16.50  4,444           19%           21%    39%   28%          6.75 / 32.24    4.18 / 65.11  steal 39% (median 10%); sync p99 65.1 ms (median 7.2)
60.0 s: move gateway-[0-599]
  gateway-344                                  64  24.90     86           20%           35%    70%   10%        99.61 / 708.84  17.96 / 211.81  steal 70% (median 6%); cores 90% busy; round trip p50 99.6 ms (median 4.5); round trip
  gateway-238                                 118  24.63     86           27%           32%     2%   36%          3.64 / 81.26     0.62 / 2.70  no outlier: waiting for others
  gateway-287                                   7  24.63     86           28%           27%    13%   36%          4.59 / 22.41     0.86 / 6.09  no outlier: waiting for others
  gateway-447                                   7  24.63     82           28%           30%    13%   36%          4.59 / 22.41     0.86 / 6.09  no outlier: waiting for others
  gateway-463                                  23  24.62     84           27%           22%     0%   44%          2.72 / 18.35     0.46 / 1.28  no outlier: waiting for others
75.5 s: drain gateway-[0-30]
  gateway-15                                   55   9.69    678           27%           29%     9%   31%          5.67 / 53.22    1.08 / 27.67  sync p99 27.7 ms (median 5.9)
  gateway-21                                   61   9.68    702           27%           23%     6%   37%          4.00 / 22.28     0.75 / 2.74  no outlier: waiting for others
  gateway-25                                   65   9.16    674           23%           34%    44%   16%         19.79 / 99.61    4.98 / 70.08  steal 44% (median 5%); round trip p50 19.8 ms (median 5.6); round trip p99 99.6 ms (me
  gateway-26                                   66   9.15    692           27%           25%     3%   37%         4.88 / 114.29     0.71 / 3.00  round trip p99 114.3 ms (median 41.4)
87.5 s: move gateway-40
  gateway-40                                   80  15.61    545            5%            2%     5%   44%          3.23 / 24.38     0.63 / 5.49  fault: pause gateway-40
88.0 s: failover gateway-40
  gateway-40                                   80   7.12    533            5%            1%     6%   43%          3.31 / 23.86     0.65 / 3.84  fault: pause gateway-40
101.1 s: failover gateway-540 and 3 more
  gateway-380                                   -   7.49    689             -             -      -     -                     -               -  its host failed during the run
105.0 s: failover gateway-75 and 3 more
  gateway-235                                 115   7.58    683           25%           10%     5%   52%          3.57 / 21.92     0.61 / 2.49  its host failed during the run
112.5 s: move bulk
  gateway-262                                 142   1.36      1           22%           38%     7%   33%          4.33 / 21.39     0.96 / 2.13  no outlier: waiting for others
  gateway-586                                 146   1.30      1           19%           48%    55%   14%        35.65 / 103.85   16.19 / 48.18  steal 55% (median 5%); round trip p50 35.7 ms (median 3.9); round trip p99 103.9 ms (m
  gateway-40                                   80   1.28      1           22%           19%     1%   45%          2.87 / 41.57     0.41 / 1.04  no outlier: waiting for others
  gateway-450                                  10   1.28      2           25%           37%    17%   30%          4.92 / 20.42     1.02 / 2.63  more work (median 1); steal 17% (median 5%)
  gateway-406                                 126   0.68      1           26%           42%    11%   29%          4.98 / 72.64     2.02 / 2.58  round trip p99 72.6 ms (median 22.5)
124.2 s: failover gateway-410 and 3 more
  gateway-250                                 130   7.62    709            7%            2%     1%   89%           2.42 / 6.21     0.83 / 1.57  its host failed during the run
135.1 s: failover gateway-265 and 3 more
  gateway-425                                 145   7.30    670           37%            4%     1%   52%          2.24 / 73.36    0.52 / 11.33  its host failed during the run; round trip p99 73.4 ms (median 32.4)

Single requests (ms, p50 / p99)                 own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-42.0 s: logons                            329.25 / 3,171                 -               -         6.13    2.67 / 65.27            0  0.79 / 21.63
0.0 s: before the first event                           -                 -  18.87 / 469.76        10.68    4.82 / 84.93           50  1.05 / 24.12
60.0 s: move gateway-[0-599]               24.90 / 15,368    198.18 / 2,500   22.02 / 1,208        11.03   5.01 / 111.15           11  1.01 / 23.59
75.5 s: drain gateway-[0-30]               52.43 / 23,354    266.34 / 6,208   31.46 / 2,416        12.87   5.93 / 128.45            8  1.01 / 25.30
87.5 s: move gateway-40                     26.08 / 1,166   278.92 / 15,502  17.83 / 243.27         9.79    4.39 / 81.26            1  1.00 / 23.33
88.0 s: failover gateway-40                637.53 / 1,376                 -  17.83 / 218.10         9.58    4.29 / 80.22            0  1.00 / 23.59
101.1 s: failover gateway-540 and 3 more   704.64 / 1,460                 -  18.87 / 385.88        10.38    4.69 / 95.42           86  1.01 / 25.82
105.0 s: failover gateway-75 and 3 more    662.70 / 1,485                 -  18.87 / 285.21        10.46    4.72 / 82.84          301  1.02 / 23.20
112.5 s: move bulk                         34.08 / 367.00   165.68 / 675.28  18.87 / 125.83         9.83    4.39 / 54.00           98  1.05 / 18.09
124.2 s: failover gateway-410 and 3 more   645.92 / 1,720                 -  17.83 / 184.55         9.45    4.23 / 71.83          415  1.00 / 19.66
135.1 s: failover gateway-265 and 3 more  650.12 / 989.86                 -  17.83 / 285.21         9.51    4.26 / 81.79          441  0.99 / 20.58

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,665     49,665        0        0           0           0
75.5 s: drain gateway-[0-30]     20,590     20,590        0        0           0           0
87.5 s: move gateway-40             545        166      379        0           0           0
112.5 s: move bulk                  200        200        0        0           0          98

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-42.0 s: logons                               nodes        27%           15%                 25%     34%                    26%
0.0 s: before the first event                 nodes        13%           10%                 28%     49%                     4%
60.0 s: move gateway-[0-599]                  nodes        16%           10%                 33%     41%                     5%
75.5 s: drain gateway-[0-30]                  nodes        18%            7%                 26%     48%                     3%
87.5 s: move gateway-40                       nodes         4%            1%                  2%     93%                     0%
88.0 s: failover gateway-40                   nodes        14%            9%                 29%     48%                     5%
101.1 s: failover gateway-540 and 3 more      nodes        13%            9%                 28%     49%                     5%
105.0 s: failover gateway-75 and 3 more       nodes        14%           10%                 29%     48%                     5%
112.5 s: move bulk                            nodes        15%           10%                 31%     43%                     6%
124.2 s: failover gateway-410 and 3 more      nodes        14%            9%                 28%     49%                     5%
135.1 s: failover gateway-265 and 3 more      nodes        14%           10%                 27%     50%                     5%
-42.0 s: logons                           terminals        12%            6%                 11%     72%                     0%
0.0 s: before the first event             terminals        12%           12%                 31%     45%                     0%
60.0 s: move gateway-[0-599]              terminals        13%           13%                 31%     44%                     0%
75.5 s: drain gateway-[0-30]              terminals        14%           14%                 31%     41%                     0%
87.5 s: move gateway-40                   terminals        12%           12%                 31%     45%                     0%
88.0 s: failover gateway-40               terminals        12%           12%                 31%     45%                     0%
101.1 s: failover gateway-540 and 3 more  terminals        13%           12%                 31%     45%                     0%
105.0 s: failover gateway-75 and 3 more   terminals        13%           12%                 31%     45%                     0%
112.5 s: move bulk                        terminals        12%           12%                 30%     46%                     0%
124.2 s: failover gateway-410 and 3 more  terminals        12%           12%                 31%     45%                     0%
135.1 s: failover gateway-265 and 3 more  terminals        12%           12%                 30%     46%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-42.0 s: logons                             servers   6.01   0.88     0.30       0.00               1.09   0.99  2.75
0.0 s: before the first event               servers   5.99   1.06     0.42       0.00               1.63   0.78  2.10
60.0 s: move gateway-[0-599]                servers   5.99   1.19     0.44       0.00               1.72   0.63  2.01
75.5 s: drain gateway-[0-30]                servers   5.98   1.16     0.48       0.00               1.77   0.61  1.96
87.5 s: move gateway-40                     servers   5.99   1.10     0.42       0.00               1.67   0.69  2.10
88.0 s: failover gateway-40                 servers   5.99   1.11     0.43       0.00               1.70   0.67  2.09
101.1 s: failover gateway-540 and 3 more    servers   5.98   1.08     0.42       0.00               1.65   0.73  2.10
105.0 s: failover gateway-75 and 3 more     servers   5.98   1.10     0.43       0.00               1.65   0.74  2.06
112.5 s: move bulk                          servers   5.99   1.12     0.43       0.00               1.72   0.66  2.06
124.2 s: failover gateway-410 and 3 more    servers   5.98   1.11     0.42       0.00               1.67   0.65  2.15
135.1 s: failover gateway-265 and 3 more    servers   5.98   1.09     0.42       0.00               1.67   0.65  2.15
-42.0 s: logons                           terminals   3.98   0.00     0.00       0.71               0.66   0.51  2.10
0.0 s: before the first event             terminals   3.93   0.00     0.00       0.95               1.21   0.45  1.32
60.0 s: move gateway-[0-599]              terminals   3.94   0.00     0.00       1.02               1.20   0.42  1.30
75.5 s: drain gateway-[0-30]              terminals   3.95   0.00     0.00       1.11               1.18   0.40  1.26
87.5 s: move gateway-40                   terminals   3.93   0.00     0.00       0.97               1.26   0.35  1.35
88.0 s: failover gateway-40               terminals   3.93   0.00     0.00       0.97               1.26   0.34  1.36
101.1 s: failover gateway-540 and 3 more  terminals   3.93   0.00     0.00       0.98               1.25   0.36  1.34
105.0 s: failover gateway-75 and 3 more   terminals   3.93   0.00     0.00       0.99               1.25   0.37  1.32
112.5 s: move bulk                        terminals   3.95   0.00     0.00       0.96               1.22   0.39  1.38
124.2 s: failover gateway-410 and 3 more  terminals   3.93   0.00     0.00       0.96               1.23   0.44  1.29
135.1 s: failover gateway-265 and 3 more  terminals   3.93   0.00     0.00       0.96               1.24   0.38  1.34
```

## Where the time went in run 2

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-36.0 s: logons                                 90 machines   4.70  15.02  18.08  26.92  400000 TLS handshakes of 0.47 ms / 40 admission nodes
60.0 s: move gateway-[0-599]                   596 gateways  10.21  10.26  10.64  12.68  the schedule of 10 s + 3 client round trips of 70.1 ms
75.5 s: drain gateway-[0-30]                    31 gateways   0.45   5.72   6.67   9.21  6.1 client round trips of 72.7 ms at 30% loss
87.5 s: move gateway-40                          1 gateways   1.21  15.59  15.59  15.59  the schedule of 1 s + 3 client round trips of 69 ms
87.8 s: failover gateway-40                 663 connections   0.71   1.80   3.89   7.48  the failover_timeout of 0.5 s + 3 client round trips of 69.2 ms
101.2 s: failover gateway-60 and 3 more   2,842 connections   0.71   1.90   3.94   7.96  the failover_timeout of 0.5 s + 3 client round trips of 68.8 ms
105.0 s: failover gateway-75 and 3 more   2,909 connections   0.71   2.03   4.19   7.65  the failover_timeout of 0.5 s + 3 client round trips of 68.8 ms
112.5 s: move bulk                             172 gateways   0.41   0.36   0.86   2.07  2 hops x 3 client round trips of 68.7 ms
121.6 s: failover gateway-570 and 3 more  2,831 connections   0.70   2.15   4.33   8.31  the failover_timeout of 0.5 s + 3 client round trips of 68.3 ms
135.2 s: failover gateway-585 and 3 more  2,769 connections   0.70   2.02   4.26   7.71  the failover_timeout of 0.5 s + 3 client round trips of 68.2 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-36.0 s: logons
  host244                                     244  26.92  4,444           16%           28%    65%   15%         15.53 / 66.32    9.83 / 72.35  steal 65% (median 18%); round trip p50 15.5 ms (median 4.2); sync p99 72.4 ms (median
  host160                                     160  25.30  4,448           15%           26%    64%   17%         15.53 / 81.79    8.78 / 47.45  steal 64% (median 19%); round trip p50 15.5 ms (median 4.2); sync p99 47.4 ms (median
  host183                                     183  22.41  4,444           17%           24%    57%   20%         15.60 / 89.13    7.50 / 45.88  steal 57% (median 20%); round trip p50 15.6 ms (median 4.3); sync p99 45.9 ms (median
  host213                                     213  21.79  4,444           17%           22%    45%   37%        14.35 / 101.19   11.21 / 54.26  steal 45% (median 20%); round trip p50 14.4 ms (median 4.3); sync p99 54.3 ms (median
  host227                                     227  20.61  4,444           14%           25%    59%   20%         11.40 / 42.99    5.67 / 34.08  steal 59% (median 20%); sync p99 34.1 ms (median 10.5)
60.0 s: move gateway-[0-599]
  gateway-550                                 110  12.68     82           19%           42%    50%   24%        54.00 / 183.50  15.27 / 115.13  steal 50% (median 14%); round trip p50 54.0 ms (median 8.9); round trip p99 183.5 ms (
  gateway-481                                  41  12.03     82           15%           34%    64%   13%        45.09 / 139.46   18.09 / 88.85  steal 64% (median 14%); round trip p50 45.1 ms (median 8.8); sync p99 88.9 ms (median
  gateway-70                                  110  11.96     80           19%           42%    50%   24%        53.22 / 166.72  15.60 / 115.13  steal 50% (median 14%); round trip p50 53.2 ms (median 8.8); round trip p99 166.7 ms (
  gateway-230                                 110  11.65     87           22%           39%    50%   24%        53.74 / 166.72  15.79 / 115.13  steal 50% (median 14%); round trip p50 53.7 ms (median 8.9); round trip p99 166.7 ms (
  gateway-263                                 143  11.49     84           20%           46%    38%   16%        24.77 / 168.82    7.73 / 47.12  steal 38% (median 14%); round trip p50 24.8 ms (median 8.9); round trip p99 168.8 ms (
75.5 s: drain gateway-[0-30]
  gateway-10                                   50   9.21    675           16%           26%    59%   15%        39.85 / 218.10    8.06 / 97.35  steal 59% (median 13%); round trip p50 39.8 ms (median 11.8); round trip p99 218.1 ms
  gateway-1                                    41   9.17    633           15%           30%    63%   14%        43.78 / 137.36  18.87 / 134.20  steal 63% (median 13%); round trip p50 43.8 ms (median 11.8); sync p99 134.2 ms (media
  gateway-12                                   52   7.03    684           26%           34%    50%   15%        35.39 / 177.21    8.78 / 71.47  steal 50% (median 14%); round trip p50 35.4 ms (median 12.6); round trip p99 177.2 ms
  gateway-8                                    48   6.67    634           29%           23%     5%   36%          6.00 / 36.44     0.82 / 3.30  no outlier: waiting for others
87.5 s: move gateway-40
  gateway-40                                   80  15.59    442            3%            3%    44%   21%         18.09 / 72.35    5.60 / 62.72  fault: pause gateway-40; steal 44% (median 12%); sync p99 62.7 ms (median 10.5)
87.8 s: failover gateway-40
  gateway-40                                   80   7.48    663            2%            3%    39%   24%         15.07 / 76.55    4.95 / 32.32  fault: pause gateway-40; steal 39% (median 12%); sync p99 32.3 ms (median 8.3)
101.2 s: failover gateway-60 and 3 more
  gateway-220                                   -   7.96    704             -             -      -     -                     -               -  its host failed during the run
105.0 s: failover gateway-75 and 3 more
  gateway-235                                 115   7.65    712           16%            4%     0%   59%          4.26 / 44.07     0.48 / 2.60  its host failed during the run
112.5 s: move bulk
  gateway-40                                   80   2.07      1           16%           36%    53%   14%         29.49 / 95.31   16.06 / 37.24  steal 53% (median 10%); round trip p50 29.5 ms (median 7.9); sync p99 37.2 ms (median
  gateway-81                                  121   1.89      1           23%           17%     0%   45%          6.62 / 62.67     0.40 / 0.76  no outlier: waiting for others
  gateway-302                                  22   1.74      1           15%           35%    62%   16%        45.88 / 159.57   10.29 / 72.73  steal 62% (median 11%); round trip p50 45.9 ms (median 7.9); round trip p99 159.6 ms (
  gateway-317                                  37   1.63      1           20%           38%    57%   15%        32.24 / 101.14    7.57 / 37.53  steal 57% (median 11%); round trip p50 32.2 ms (median 7.9); sync p99 37.5 ms (median
  gateway-157                                  37   1.58      3           22%           36%    57%   15%        32.24 / 101.14    7.57 / 37.53  more work (median 1); steal 57% (median 11%); round trip p50 32.2 ms (median 7.9); syn
121.6 s: failover gateway-570 and 3 more
  gateway-250                                 130   8.31    698            5%            3%    12%   74%         13.37 / 61.59    1.61 / 10.65  its host failed during the run
135.2 s: failover gateway-585 and 3 more
  gateway-105                                 145   7.71    728           46%            9%    18%   32%          6.46 / 53.73    6.06 / 25.13  its host failed during the run; sync p99 25.1 ms (median 7.9)

Single requests (ms, p50 / p99)                own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-36.0 s: logons                           339.74 / 3,607                 -               -         9.79    4.36 / 67.11          855  1.07 / 29.75
0.0 s: before the first event                          -                 -   39.85 / 2,013        24.93  11.60 / 131.60           32  1.73 / 41.42
60.0 s: move gateway-[0-599]              37.22 / 511.71    265.29 / 1,191  35.65 / 385.88        21.74  10.09 / 105.38            7  1.56 / 35.13
75.5 s: drain gateway-[0-30]              183.50 / 1,376    455.08 / 2,718   67.11 / 1,812        27.01  12.71 / 119.54           18  1.58 / 40.37
87.5 s: move gateway-40                    53.48 / 1,418   343.93 / 15,532  30.41 / 704.64        19.52   9.04 / 108.53            7  1.43 / 36.44
87.8 s: failover gateway-40               687.87 / 1,250                 -  31.46 / 838.86        19.79   9.18 / 115.87            5  1.44 / 37.22
101.2 s: failover gateway-60 and 3 more   696.25 / 1,292                 -  30.41 / 570.43        18.97   8.78 / 106.95           99  1.41 / 32.77
105.0 s: failover gateway-75 and 3 more   708.84 / 2,139                 -  31.46 / 486.54        19.10    8.85 / 99.09          299  1.40 / 31.98
112.5 s: move bulk                         91.75 / 3,959    240.12 / 1,099  30.41 / 285.21        18.68    8.65 / 86.51          114  1.38 / 30.15
121.6 s: failover gateway-570 and 3 more  687.87 / 1,091                 -  29.36 / 335.54        18.01    8.32 / 82.84          441  1.36 / 30.80
135.2 s: failover gateway-585 and 3 more  775.95 / 1,669                 -   29.36 / 1,745        17.69    8.16 / 86.51          542  1.38 / 30.41

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,662     49,662        0        0           0           0
75.5 s: drain gateway-[0-30]     20,593     20,593        0        0           0           0
87.5 s: move gateway-40             442         28      414        0           0           0
112.5 s: move bulk                  200        200        0        0           0          99

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-36.0 s: logons                               nodes        26%           15%                 20%     38%                    27%
0.0 s: before the first event                 nodes        12%           10%                 30%     49%                     4%
60.0 s: move gateway-[0-599]                  nodes        15%           10%                 33%     43%                     5%
75.5 s: drain gateway-[0-30]                  nodes        17%            8%                 31%     44%                     4%
87.5 s: move gateway-40                       nodes         2%            1%                  3%     95%                     1%
87.8 s: failover gateway-40                   nodes        13%           10%                 30%     47%                     5%
101.2 s: failover gateway-60 and 3 more       nodes        13%            9%                 30%     48%                     5%
105.0 s: failover gateway-75 and 3 more       nodes        13%            9%                 30%     47%                     5%
112.5 s: move bulk                            nodes        14%           10%                 31%     45%                     6%
121.6 s: failover gateway-570 and 3 more      nodes        13%            9%                 29%     48%                     5%
135.2 s: failover gateway-585 and 3 more      nodes        13%            9%                 29%     48%                     5%
-36.0 s: logons                           terminals        11%            5%                 11%     73%                     0%
0.0 s: before the first event             terminals        13%           12%                 31%     44%                     0%
60.0 s: move gateway-[0-599]              terminals        13%           12%                 31%     44%                     0%
75.5 s: drain gateway-[0-30]              terminals        16%           14%                 33%     38%                     0%
87.5 s: move gateway-40                   terminals        14%           12%                 32%     43%                     0%
87.8 s: failover gateway-40               terminals        14%           12%                 31%     43%                     0%
101.2 s: failover gateway-60 and 3 more   terminals        14%           12%                 32%     43%                     0%
105.0 s: failover gateway-75 and 3 more   terminals        14%           12%                 31%     43%                     0%
112.5 s: move bulk                        terminals        14%           12%                 31%     43%                     0%
121.6 s: failover gateway-570 and 3 more  terminals        14%           12%                 32%     43%                     0%
135.2 s: failover gateway-585 and 3 more  terminals        14%           12%                 31%     43%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-36.0 s: logons                             servers   6.03   0.64     0.31       0.00               0.79   1.41  2.88
0.0 s: before the first event               servers   6.00   0.99     0.45       0.00               1.34   1.40  1.81
60.0 s: move gateway-[0-599]                servers   5.99   1.14     0.44       0.00               1.45   1.17  1.79
75.5 s: drain gateway-[0-30]                servers   5.99   1.12     0.50       0.00               1.48   1.20  1.69
87.5 s: move gateway-40                     servers   5.99   1.07     0.45       0.00               1.49   1.12  1.87
87.8 s: failover gateway-40                 servers   5.99   1.07     0.45       0.00               1.47   1.17  1.84
101.2 s: failover gateway-60 and 3 more     servers   6.00   1.07     0.45       0.00               1.51   1.08  1.89
105.0 s: failover gateway-75 and 3 more     servers   6.00   1.08     0.46       0.00               1.50   1.09  1.88
112.5 s: move bulk                          servers   5.99   1.09     0.46       0.00               1.53   1.04  1.87
121.6 s: failover gateway-570 and 3 more    servers   5.99   1.07     0.45       0.00               1.54   0.99  1.94
135.2 s: failover gateway-585 and 3 more    servers   5.99   1.08     0.45       0.00               1.53   1.00  1.94
-36.0 s: logons                           terminals   4.00   0.00     0.00       0.67               0.56   0.73  2.04
0.0 s: before the first event             terminals   3.95   0.00     0.00       0.98               1.03   0.86  1.09
60.0 s: move gateway-[0-599]              terminals   3.94   0.00     0.00       1.00               1.10   0.71  1.13
75.5 s: drain gateway-[0-30]              terminals   3.96   0.00     0.00       1.19               1.07   0.68  1.02
87.5 s: move gateway-40                   terminals   3.94   0.00     0.00       1.02               1.14   0.63  1.15
87.8 s: failover gateway-40               terminals   3.94   0.00     0.00       1.02               1.12   0.66  1.14
101.2 s: failover gateway-60 and 3 more   terminals   3.94   0.00     0.00       1.03               1.14   0.62  1.15
105.0 s: failover gateway-75 and 3 more   terminals   3.95   0.00     0.00       1.04               1.13   0.62  1.16
112.5 s: move bulk                        terminals   3.95   0.00     0.00       1.03               1.14   0.60  1.18
121.6 s: failover gateway-570 and 3 more  terminals   3.94   0.00     0.00       1.03               1.16   0.60  1.16
135.2 s: failover gateway-585 and 3 more  terminals   3.94   0.00     0.00       1.04               1.16   0.57  1.18
```

## Where the time went in run 3

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-38.0 s: logons                                 90 machines   4.70  18.16  19.30  29.75  400000 TLS handshakes of 0.47 ms / 40 admission nodes
60.0 s: move gateway-[0-599]                   596 gateways  10.21  10.34  10.94  13.53  the schedule of 10 s + 3 client round trips of 69.7 ms
75.5 s: drain gateway-[0-30]                    31 gateways   0.45   6.33   6.81   7.38  6.1 client round trips of 72.7 ms at 30% loss
87.3 s: failover gateway-40                 614 connections   0.71   2.33   4.20   7.12  the failover_timeout of 0.5 s + 3 client round trips of 70.3 ms
87.5 s: move gateway-40                          1 gateways   1.21  15.79  15.79  15.79  the schedule of 1 s + 3 client round trips of 70 ms
100.5 s: failover gateway-60 and 3 more   2,832 connections   0.71   3.07   5.40   7.81  the failover_timeout of 0.5 s + 3 client round trips of 69.6 ms
104.6 s: failover gateway-395 and 3 more  2,910 connections   0.71   1.94   4.04   7.55  the failover_timeout of 0.5 s + 3 client round trips of 69.3 ms
112.5 s: move bulk                             173 gateways   0.41   0.34   0.97   1.92  2 hops x 3 client round trips of 68.6 ms
121.9 s: failover gateway-250 and 3 more  2,898 connections   0.71   2.43   4.17   8.01  the failover_timeout of 0.5 s + 3 client round trips of 68.5 ms
134.6 s: failover gateway-265 and 3 more  2,801 connections   0.70   2.65   6.06  15.22  the failover_timeout of 0.5 s + 3 client round trips of 68.1 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-38.0 s: logons
  host166                                     166  29.75  4,448           17%           27%    66%   15%        33.42 / 320.86   14.88 / 82.84  steal 66% (median 14%); round trip p50 33.4 ms (median 4.0); round trip p99 320.9 ms (
  host171                                     171  26.95  4,444           18%           27%    62%   16%        20.71 / 103.28   11.53 / 50.33  steal 62% (median 15%); round trip p50 20.7 ms (median 4.3); sync p99 50.3 ms (median
  host175                                     175  22.85  4,444           19%           23%    54%   21%         17.96 / 96.99    6.85 / 37.75  steal 54% (median 16%); round trip p50 18.0 ms (median 4.7); sync p99 37.7 ms (median
  host239                                     239  20.86  4,444           26%           28%    37%   21%         15.53 / 89.65    4.95 / 32.11  round trip p50 15.5 ms (median 4.9); sync p99 32.1 ms (median 7.9)
  host227                                     227  20.73  4,444           15%           25%    58%   19%        13.57 / 108.00    6.39 / 30.02  steal 58% (median 16%); sync p99 30.0 ms (median 7.9)
60.0 s: move gateway-[0-599]
  gateway-11                                   51  13.53     77           24%           34%    64%   11%        65.27 / 205.52  26.08 / 250.84  steal 64% (median 13%); round trip p50 65.3 ms (median 9.1); round trip p99 205.5 ms (
  gateway-171                                  51  13.44     83           19%           37%    64%   11%        65.27 / 205.52  26.08 / 250.84  steal 64% (median 13%); round trip p50 65.3 ms (median 9.1); round trip p99 205.5 ms (
  gateway-331                                  51  13.16     87           22%           35%    64%   11%        67.63 / 205.52  26.35 / 250.84  steal 64% (median 13%); round trip p50 67.6 ms (median 9.0); round trip p99 205.5 ms (
  gateway-491                                  51  12.75     84           22%           37%    65%   11%        70.78 / 205.52  26.74 / 250.84  steal 65% (median 13%); round trip p50 70.8 ms (median 9.2); round trip p99 205.5 ms (
  gateway-550                                 110  12.27     80           26%           47%    48%   18%        61.08 / 179.31   17.69 / 85.28  steal 48% (median 13%); round trip p50 61.1 ms (median 9.3); round trip p99 179.3 ms (
75.5 s: drain gateway-[0-30]
  gateway-24                                   64   7.38    608           30%           28%    26%   25%        15.53 / 106.43    3.36 / 26.09  sync p99 26.1 ms (median 9.5)
  gateway-1                                    41   7.30    645           23%           38%    57%   14%        43.78 / 165.68   18.74 / 97.72  steal 57% (median 12%); round trip p50 43.8 ms (median 11.7); round trip p99 165.7 ms
  gateway-7                                    47   6.93    699           26%           36%    59%   13%        49.28 / 181.40  20.32 / 107.50  steal 59% (median 13%); round trip p50 49.3 ms (median 11.9); round trip p99 181.4 ms
  gateway-23                                   63   6.81    695           42%           40%    10%   21%         12.32 / 85.98    1.78 / 10.20  event loop 81% runnable
87.3 s: failover gateway-40
  gateway-40                                   80   7.12    614            7%            5%    15%   35%          6.42 / 61.87     1.70 / 5.69  fault: pause gateway-40
87.5 s: move gateway-40
  gateway-40                                   80  15.79    609            5%            2%    16%   35%          6.39 / 61.34     1.56 / 8.69  fault: pause gateway-40
100.5 s: failover gateway-60 and 3 more
  gateway-540                                   -   7.81    664             -             -      -     -                     -               -  its host failed during the run
104.6 s: failover gateway-395 and 3 more
  gateway-235                                 115   7.55    710           24%            8%     3%   55%          4.85 / 41.63     0.68 / 3.76  its host failed during the run
112.5 s: move bulk
  gateway-424                                 144   1.92      1           22%           47%    42%   18%        26.48 / 113.74    3.03 / 36.39  steal 42% (median 10%); round trip p50 26.5 ms (median 7.9); sync p99 36.4 ms (median
  gateway-370                                  90   1.87      2           25%           21%     1%   44%          5.37 / 87.39     0.43 / 3.03  more work (median 1)
  gateway-492                                  52   1.81      1           28%           29%    10%   38%         6.36 / 133.94     1.29 / 2.46  round trip p99 133.9 ms (median 56.8)
  gateway-211                                  91   1.68      1           29%           42%    12%   29%          8.39 / 38.55     2.24 / 4.12  no outlier: waiting for others
  gateway-145                                  25   1.59      2           33%           31%    10%   34%          7.47 / 37.03     1.04 / 3.66  more work (median 1)
121.9 s: failover gateway-250 and 3 more
  gateway-250                                 130   8.01    724           10%            6%    27%   53%         28.05 / 58.73    2.95 / 12.74  its host failed during the run; round trip p50 28.0 ms (median 7.7)
134.6 s: failover gateway-265 and 3 more
  gateway-585                                 145  15.22    705           22%            8%    20%   41%          6.16 / 38.27    1.71 / 17.48  its host failed during the run

Single requests (ms, p50 / p99)                 own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-38.0 s: logons                            446.69 / 3,540                 -               -        10.16   4.59 / 104.86            0  0.98 / 30.41
0.0 s: before the first event                           -                 -  33.55 / 603.98        22.09  10.29 / 108.53           32  1.51 / 34.87
60.0 s: move gateway-[0-599]               38.27 / 666.89    272.63 / 1,569   35.65 / 1,409        20.86   9.70 / 119.01           13  1.46 / 34.60
75.5 s: drain gateway-[0-30]               196.08 / 2,668    465.57 / 3,506   88.08 / 3,624        26.91  12.71 / 119.54           11  1.48 / 35.91
87.3 s: failover gateway-40                759.17 / 1,770                 -   35.65 / 1,074        22.06  10.29 / 108.00            5  1.48 / 35.65
87.5 s: move gateway-40                    570.43 / 2,047   385.88 / 15,561  35.65 / 805.31        21.38   9.96 / 106.95           12  1.46 / 34.87
100.5 s: failover gateway-60 and 3 more     1,644 / 5,671                 -  35.65 / 637.53        20.72   9.63 / 104.86           94  1.45 / 32.11
104.6 s: failover gateway-395 and 3 more   851.44 / 1,602                 -  33.55 / 503.32        20.03    9.31 / 96.47          296  1.42 / 30.93
112.5 s: move bulk                         89.13 / 38,016    210.76 / 1,149  31.46 / 452.98        18.51   8.59 / 107.48           94  1.34 / 29.10
121.9 s: failover gateway-250 and 3 more   897.58 / 3,540                 -  31.46 / 704.64        18.24    8.45 / 90.70          428  1.33 / 30.54
134.6 s: failover gateway-265 and 3 more  855.64 / 15,234                 -  29.36 / 419.43        17.44    8.06 / 93.32          740  1.32 / 29.36

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,655     49,655        0        0           0           0
75.5 s: drain gateway-[0-30]     20,566     20,566        0        0           0           0
87.5 s: move gateway-40             609        108      501        0           0           0
112.5 s: move bulk                  200        200        0        0           0          93

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-38.0 s: logons                               nodes        26%           14%                 26%     34%                    25%
0.0 s: before the first event                 nodes        14%           10%                 31%     45%                     4%
60.0 s: move gateway-[0-599]                  nodes        18%           10%                 36%     36%                     6%
75.5 s: drain gateway-[0-30]                  nodes        24%            9%                 30%     37%                     4%
87.3 s: failover gateway-40                   nodes        15%            9%                 32%     44%                     5%
87.5 s: move gateway-40                       nodes         4%            1%                  2%     94%                     1%
100.5 s: failover gateway-60 and 3 more       nodes        15%            9%                 32%     44%                     5%
104.6 s: failover gateway-395 and 3 more      nodes        15%            9%                 32%     43%                     6%
112.5 s: move bulk                            nodes        17%           10%                 33%     41%                     6%
121.9 s: failover gateway-250 and 3 more      nodes        15%            9%                 31%     44%                     5%
134.6 s: failover gateway-265 and 3 more      nodes        15%            9%                 31%     44%                     5%
-38.0 s: logons                           terminals        12%            6%                 11%     72%                     0%
0.0 s: before the first event             terminals        13%           12%                 31%     44%                     0%
60.0 s: move gateway-[0-599]              terminals        13%           12%                 32%     43%                     0%
75.5 s: drain gateway-[0-30]              terminals        16%           14%                 32%     38%                     0%
87.3 s: failover gateway-40               terminals        14%           12%                 32%     43%                     0%
87.5 s: move gateway-40                   terminals        14%           12%                 31%     43%                     0%
100.5 s: failover gateway-60 and 3 more   terminals        14%           12%                 31%     43%                     0%
104.6 s: failover gateway-395 and 3 more  terminals        14%           12%                 31%     43%                     0%
112.5 s: move bulk                        terminals        14%           12%                 31%     44%                     0%
121.9 s: failover gateway-250 and 3 more  terminals        14%           12%                 31%     43%                     0%
134.6 s: failover gateway-265 and 3 more  terminals        14%           12%                 31%     43%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-38.0 s: logons                             servers   6.03   0.86     0.31       0.00               0.94   1.41  2.50
0.0 s: before the first event               servers   5.99   1.08     0.45       0.00               1.42   1.23  1.80
60.0 s: move gateway-[0-599]                servers   5.99   1.30     0.45       0.00               1.48   1.05  1.70
75.5 s: drain gateway-[0-30]                servers   5.99   1.22     0.50       0.00               1.55   1.06  1.66
87.3 s: failover gateway-40                 servers   6.00   1.14     0.46       0.00               1.44   1.18  1.79
87.5 s: move gateway-40                     servers   5.99   1.14     0.46       0.00               1.46   1.15  1.80
100.5 s: failover gateway-60 and 3 more     servers   5.99   1.15     0.45       0.00               1.46   1.13  1.80
104.6 s: failover gateway-395 and 3 more    servers   5.99   1.16     0.46       0.00               1.47   1.10  1.79
112.5 s: move bulk                          servers   5.99   1.18     0.46       0.00               1.53   0.98  1.83
121.9 s: failover gateway-250 and 3 more    servers   6.00   1.15     0.45       0.00               1.52   1.00  1.88
134.6 s: failover gateway-265 and 3 more    servers   6.00   1.16     0.45       0.00               1.48   1.07  1.83
-38.0 s: logons                           terminals   3.99   0.00     0.00       0.69               0.62   0.67  2.01
0.0 s: before the first event             terminals   3.94   0.00     0.00       1.00               1.12   0.65  1.16
60.0 s: move gateway-[0-599]              terminals   3.94   0.00     0.00       1.02               1.13   0.65  1.15
75.5 s: drain gateway-[0-30]              terminals   3.96   0.00     0.00       1.20               1.08   0.63  1.05
87.3 s: failover gateway-40               terminals   3.94   0.00     0.00       1.03               1.11   0.67  1.13
87.5 s: move gateway-40                   terminals   3.95   0.00     0.00       1.03               1.12   0.63  1.17
100.5 s: failover gateway-60 and 3 more   terminals   3.95   0.00     0.00       1.04               1.13   0.59  1.18
104.6 s: failover gateway-395 and 3 more  terminals   3.95   0.00     0.00       1.04               1.14   0.56  1.21
112.5 s: move bulk                        terminals   3.95   0.00     0.00       1.03               1.15   0.57  1.21
121.9 s: failover gateway-250 and 3 more  terminals   3.95   0.00     0.00       1.04               1.17   0.55  1.19
134.6 s: failover gateway-265 and 3 more  terminals   3.95   0.00     0.00       1.04               1.16   0.56  1.19
```

## Question after the new storage

Does `coldwater.toml` still pass its drain on 250 machines with the journal, the records of logs and spans, pre-shared keys and ejections, and do those remove its misses? One machine has neither 640 loaded logs for the controller nor slow hosts.

## Runs 4 and 5, after the new storage

**No. No order was lost or duplicated, but the drain takes 12 to 13 s, and an ejection starts repeated elections that delay failovers by up to 26 s.** Each run met 13 of the 17 expectations.

Both ran 62b41d6f on one cluster of the same shape, with the same scenario, seed and faults. These are all the runs. The network's p99 was about half of that in runs 1 to 3, and no old version ran on this cluster,
so the better figures are not attributable to the code alone. The machine faults took effect up to 3.4 s late. The cluster cost 324 core-hours.

| | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|
| Commit | 4d9b2938 | 4d9b2938 | 62b41d6f | 62b41d6f |
| Account state | No | Yes | No | Yes |
| Control: plain UDP round trip under load, p50 / p99, ms | 10.0 / 114 | 9.7 / 106 | 4.9 / 44 | 5.0 / 52 |
| Drain: connections moved (at least 20,000 in 10 s) | 20,593 in 9.2 s | 20,566 in 7.4 s | 20,633 in **13.0 s** | 20,925 in **12.3 s** |
| Unknown final offsets; orders in doubt | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Orders found exactly once | 300,579,186 | 300,576,148 | 300,585,847 | 300,598,296 |
| Connections that failed without a fault | 0 | 0 | **3,543** | **12,927** |
| p99 handoff duration (limit 2 s) | **2.15** | **2.97** | 0.65 | 1.11 |
| p99 handoff delay (target 0.25 s) | **1.04** | **2.15** | **1.01** | **16.8** |
| In the drain: p99 handoff delay, and that of other orders, s | 1.38, 1.81 | 2.67, 3.62 | 18.1, 0.57 | 22.7, 1.01 |
| p99 failover delay (limit 1 s) | **1.64** | **14.6** | **19.3** | **23.0** |
| Logons (limit 15 s) | **26.9** | **29.8** | **17.2** | **22.2** |
| Overlapping chains, of 100 | **99** | **93** | **98** | **91** |
| Ejections; those during the 5 s of 30% loss or just after | | | 7; 3 | 19; 8 |
| Established connections (400,000) | | | 400,000 | 400,000 |
| Orders lost; duplicated; saved and unanswered (0) | | | 0; 0; 0 | 0; 0; 0 |
| Under-replicated logs (0) | | | 0 | 0 |
| Orders/s (at least 1,990,000) | | | 2,000,578 | 2,000,574 |
| Committed handoffs (at least 70,000) | | | 82,118 | 91,183 |
| p99 duration of handoffs from admission nodes (limit 2 s) | | | 0.28 | 0.35 |
| Answered bulk orders (at least 58,600) | | | 60,418 | 60,410 |
| Longest log copy of a drain, s | | | 50 | 70 |
| Controller's CPU, % of a core: 0-60 s; 60-150 s; busiest second | | | 6; 11; 27 | 7; 12; 42 |
| Controller's CPU time while the 640 nodes start, s; peak resident size, MiB | | | 5.1; 127 | 4.7; 131 |

Every connection that failed without a fault belonged to an ejected gateway, and resumed with an exact final offset. The controller's figures are samples of `/proc` once per second; it is not a bottleneck.
Six handoffs from the paused gateway-40 were reported as unresolved in run 5. We did not examine them.

### What stands in the way now

- **An ejected owner and its members depose each other.** In 25 of the 26 ejections, the log had 73 to 1,415 elections within 2.6 to 27 s, about half of them won by the owner. No other log had more than 6.
  The exception, gateway-224 in run 4, had no election and no failed connection. The counts are the log lines "this node leads term", including suppressed ones.
  The likely cause, from reading `HeldLog::seek_leader`: a member campaigns at once while the ejected owner leads and a fence is proposed, and the owner campaigns at once whenever it is a follower.
  An owner with no CPU time to spare, as in [`slow_node`](slow-gateways.md), would lose that race; these owners had enough. It was then reproduced and [fixed](slow-gateways.md) in the simulator.
- **Those elections decide the p99 failover delay.** The worst were gateway-565 in run 4 (739 elections from 80 to 101 s, p99 20.1 s) and gateway-345 in run 5 (1,415 from 78 to 105 s).
  The phases of the injected faults had a p99 of 0.86 to 1.33 s in run 4 and 1.4 to 3.4 s in run 5, so most of them would miss the limit too.
- **They also decide the drain.** 30 of 31 gateways finished within 6.1 and 6.6 s. In both runs, the last one finished when a connection that had moved from it to gateway-565 failed over, after a freeze of 7.4 and 10.5 s.
- **A gateway on a normal machine can be ejected.** Gateway-565 was, in both runs, during the 30% loss. Its machine was not among run 4's slow ones, but those of both other members of its log were.
- **Logons** take 11.4 s on the median terminal machine, and 12.6 and 13.1 s at 90%. One machine in run 4 and three in run 5 exceeded 15 s; they had 39 to 56% steal.
- **Overlapping chains:** all 200 handoffs committed. We did not examine why 2 and 9 chains did not overlap.

The next steps are a simulator test that ejects an owner with spare CPU time and bounds the number of elections, and an owner that does not campaign while its members fence its connections.
A run with `eject_slow_gateways = false` would show whether ejection gains anything at this size; there was none.

## Where the time went in run 4

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-42.0 s: logons                                 90 machines   4.70  11.40  12.60  17.17  400000 TLS handshakes of 0.47 ms / 40 admission nodes
50.2 s: failover gateway-64                  47 connections   0.69   1.01   1.79   2.55  the failover_timeout of 0.5 s + 3 client round trips of 64.8 ms
60.0 s: move gateway-[0-599]                   595 gateways  10.19  10.14  10.25  10.81  the schedule of 10 s + 3 client round trips of 64.9 ms
75.5 s: drain gateway-[0-30]                    31 gateways   0.41   5.35   6.06  13.04  6.1 client round trips of 67.4 ms at 30% loss
76.0 s: failover gateway-343 and 1 more   1,332 connections   0.92   4.97   8.72   9.55  the failover_timeout of 0.5 s + 6.1 client round trips of 68.3 ms at 30% loss
78.8 s: failover gateway-565                735 connections   0.90   9.75  22.94  23.18  the failover_timeout of 0.5 s + 6.1 client round trips of 65.3 ms at 30% loss
87.5 s: move gateway-40                          1 gateways   1.19  15.63  15.63  15.63  the schedule of 1 s + 3 client round trips of 64.7 ms
88.0 s: failover gateway-40                 437 connections   0.69   1.57   3.92   7.22  the failover_timeout of 0.5 s + 3 client round trips of 64.7 ms
102.9 s: failover gateway-220 and 3 more  2,838 connections   0.69   1.71   3.64   7.10  the failover_timeout of 0.5 s + 3 client round trips of 64.6 ms
105.7 s: failover gateway-235 and 3 more  2,905 connections   0.69   1.73   3.78   7.35  the failover_timeout of 0.5 s + 3 client round trips of 64.6 ms
112.5 s: move bulk                             172 gateways   0.39   0.23   0.39   1.41  2 hops x 3 client round trips of 64.8 ms
123.1 s: failover gateway-570 and 3 more  2,872 connections   0.69   2.03   4.15   7.64  the failover_timeout of 0.5 s + 3 client round trips of 64.6 ms
125.6 s: failover gateway-54 and 1 more   1,429 connections   0.69   2.12   3.78   6.78  the failover_timeout of 0.5 s + 3 client round trips of 64.6 ms
137.6 s: failover gateway-425 and 3 more  2,826 connections   0.69   1.83   4.08   7.37  the failover_timeout of 0.5 s + 3 client round trips of 64.3 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-42.0 s: logons
  host200                                     200  17.17  4,444           16%           22%    52%   23%          7.57 / 30.41    5.24 / 23.29  steal 52% (median 6%); sync p99 23.3 ms (median 5.0)
  host175                                     175  14.99  4,444           19%           18%    34%   33%          4.88 / 35.65    2.97 / 38.65  steal 34% (median 7%); sync p99 38.6 ms (median 5.0)
  host238                                     238  14.46  4,444           24%           19%    25%   33%          5.08 / 23.20    3.33 / 13.22  steal 25% (median 7%)
  host247                                     247  13.97  4,444           20%           17%    30%   36%          5.18 / 28.84    2.23 / 19.00  steal 30% (median 7%); sync p99 19.0 ms (median 4.8)
  host203                                     203  13.41  4,444           18%           13%    26%   43%          3.36 / 31.20    1.17 / 23.53  steal 26% (median 7%); sync p99 23.5 ms (median 4.8)
50.2 s: failover gateway-64
  gateway-64                                  104   2.55     47           22%           40%    44%   19%         26.08 / 74.69    9.31 / 30.85  steal 44% (median 5%); round trip p50 26.1 ms (median 4.
60.0 s: move gateway-[0-599]
  gateway-544                                 104  10.81    110           21%           29%    62%   17%        32.64 / 119.54   16.38 / 50.62  steal 62% (median 6%); round trip p50 32.6 ms (median 4.
  gateway-384                                 104  10.76    108           20%           29%    62%   17%        32.64 / 119.54   16.38 / 50.62  steal 62% (median 6%); round trip p50 32.6 ms (median 4.
  gateway-534                                  94  10.45     78           23%           39%    33%   19%         16.52 / 58.98    5.51 / 33.87  steal 33% (median 6%); round trip p50 16.5 ms (median 4.
  gateway-411                                 131  10.41     84           20%           36%    39%   21%         13.70 / 52.43    4.82 / 22.76  steal 39% (median 6%); sync p99 22.8 ms (median 5.1)
  gateway-390                                 110  10.39     83           24%           38%    31%   24%         17.30 / 78.64    4.65 / 70.13  steal 31% (median 6%); round trip p50 17.3 ms (median 4.
75.5 s: drain gateway-[0-30]
  gateway-10                                   50  13.04    663           17%           22%     7%   36%          5.93 / 74.97     0.84 / 3.73  no outlier: waiting for others
  gateway-6                                    46   6.11    673           28%           40%    18%   22%         13.50 / 52.69    2.49 / 19.98  sync p99 20.0 ms (median 6.0)
  gateway-29                                   69   6.09    671           22%           23%     1%   41%          4.88 / 24.77     0.48 / 2.88  no outlier: waiting for others
  gateway-28                                   68   6.06    623           25%           33%     1%   34%         10.62 / 60.29     0.90 / 4.52  no outlier: waiting for others
76.0 s: failover gateway-343 and 1 more
  gateway-343                                  63   9.55    682           24%           30%    21%   27%         11.53 / 42.99    2.07 / 24.78  steal 21% (median 7%); sync p99 24.8 ms (median 6.5)
78.8 s: failover gateway-565
  gateway-565                                 125  23.18    735           15%           24%    13%   30%          7.14 / 50.59    1.80 / 14.81  no outlier: waiting for others
87.5 s: move gateway-40
  gateway-40                                   80  15.63    683            3%            1%     2%   49%          2.46 / 49.81     0.49 / 1.42  fault: pause gateway-40
88.0 s: failover gateway-40
  gateway-40                                   80   7.22    437            0%            0%     2%   50%          2.28 / 49.81     0.49 / 1.19  fault: pause gateway-40
102.9 s: failover gateway-220 and 3 more
  gateway-220                                   -   7.10    723             -             -      -     -                     -               -  its host failed during the run
105.7 s: failover gateway-235 and 3 more
  gateway-235                                 115   7.35    706           27%           18%     3%   42%          2.90 / 14.93     0.62 / 2.61  its host failed during the run
112.5 s: move bulk
  gateway-450                                  10   1.41      2           26%           30%     5%   37%          5.21 / 28.46     1.03 / 3.60  more work (median 1)
  gateway-40                                   80   1.30      1           15%           13%     1%   46%          2.75 / 12.26     0.60 / 0.92  no outlier: waiting for others
  gateway-54                                   94   1.20      1           21%           46%    46%   14%         32.64 / 61.17    4.03 / 25.68  steal 46% (median 5%); round trip p50 32.6 ms (median 4.
  gateway-214                                  94   1.01      1           20%           46%    49%   13%         34.87 / 61.17    4.03 / 25.68  steal 49% (median 5%); round trip p50 34.9 ms (median 4.
  gateway-411                                 131   0.79      1           23%           40%    46%   15%         20.45 / 42.83   12.78 / 42.81  steal 46% (median 5%); round trip p50 20.4 ms (median 4.
123.1 s: failover gateway-570 and 3 more
  gateway-410                                 130   7.64    662            5%            1%     1%   91%          5.44 / 21.02     0.68 / 2.19  its host failed during the run
125.6 s: failover gateway-54 and 1 more
  gateway-374                                  94   6.78    726           16%           33%    51%   17%        25.82 / 105.91    9.44 / 61.68  steal 51% (median 6%); round trip p50 25.8 ms (median 4.
137.6 s: failover gateway-425 and 3 more
  gateway-585                                 145   7.37    723           18%            8%    16%   48%          3.49 / 26.12     0.85 / 6.18  its host failed during the run; steal 16% (median 5%)

Single requests (ms, p50 / p99)                 own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-42.0 s: logons                           242.22 / 467.66                 -               -         5.19    2.21 / 22.02            0  0.77 / 12.71
0.0 s: before the first event                           -                 -  18.87 / 121.63        10.73    4.85 / 46.66            0  1.03 / 14.55
50.2 s: failover gateway-64                960.50 / 1,088                 -  18.87 / 109.05        10.48    4.75 / 43.52            0  0.98 / 13.30
60.0 s: move gateway-[0-599]               19.40 / 138.41   185.60 / 494.93  18.87 / 117.44        10.81    4.92 / 47.19            0  0.98 / 13.43
75.5 s: drain gateway-[0-30]               53.74 / 18,119   289.41 / 759.17  29.36 / 570.43        15.81    7.41 / 52.17            5  1.00 / 14.22
76.0 s: failover gateway-343 and 1 more     2,315 / 8,221                 -  35.65 / 738.20        17.60    8.29 / 53.48            5  1.02 / 14.61
78.8 s: failover gateway-565               8,254 / 20,133                 -  20.97 / 234.88        11.53    5.28 / 45.35            5  0.98 / 13.50
87.5 s: move gateway-40                    30.02 / 943.72   152.04 / 15,228  18.87 / 104.86        10.26    4.65 / 40.89            0  0.96 / 13.17
88.0 s: failover gateway-40                624.95 / 1,141                 -  18.87 / 125.83        10.40    4.72 / 45.61            0  0.97 / 14.16
102.9 s: failover gateway-220 and 3 more   645.92 / 1,149                 -   18.87 / 83.89        10.06    4.55 / 34.87           77  0.95 / 10.62
105.7 s: failover gateway-235 and 3 more  624.95 / 855.64                 -   18.87 / 96.47        10.19    4.62 / 37.22          246  0.95 / 11.73
112.5 s: move bulk                         28.84 / 264.24   161.48 / 700.45  18.87 / 109.05        10.60    4.82 / 38.80          117  0.97 / 13.11
123.1 s: failover gateway-570 and 3 more   637.53 / 1,334                 -   17.83 / 96.47        10.07    4.55 / 40.63          381  0.96 / 11.14
125.6 s: failover gateway-54 and 1 more    721.42 / 1,913                 -   17.83 / 88.08        10.08    4.55 / 39.85          433  0.97 / 11.40
137.6 s: failover gateway-425 and 3 more   671.09 / 1,040                 -   17.83 / 92.27         9.59    4.33 / 35.39          515  0.94 / 11.40

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,653     49,653        0        0           0           0
75.5 s: drain gateway-[0-30]     20,633     20,633        0        0           0           0
87.5 s: move gateway-40             683        265      418        0           0           0
112.5 s: move bulk                  200        200        0        0           0          98

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-42.0 s: logons                               nodes        32%           18%                 21%     28%                    35%
0.0 s: before the first event                 nodes        12%           11%                 26%     51%                     3%
50.2 s: failover gateway-64                   nodes        12%           11%                 26%     51%                     3%
60.0 s: move gateway-[0-599]                  nodes        14%           11%                 28%     48%                     3%
75.5 s: drain gateway-[0-30]                  nodes        16%           10%                 35%     39%                     2%
76.0 s: failover gateway-343 and 1 more       nodes        15%           12%                 34%     39%                     2%
78.8 s: failover gateway-565                  nodes        13%           10%                 27%     49%                     3%
87.5 s: move gateway-40                       nodes         2%            1%                  1%     95%                     1%
88.0 s: failover gateway-40                   nodes        13%           10%                 25%     52%                     3%
102.9 s: failover gateway-220 and 3 more      nodes        13%           10%                 25%     52%                     3%
105.7 s: failover gateway-235 and 3 more      nodes        13%           10%                 26%     51%                     3%
112.5 s: move bulk                            nodes        14%           11%                 27%     47%                     3%
123.1 s: failover gateway-570 and 3 more      nodes        13%           10%                 25%     52%                     3%
125.6 s: failover gateway-54 and 1 more       nodes        13%           10%                 25%     52%                     3%
137.6 s: failover gateway-425 and 3 more      nodes        13%           10%                 24%     53%                     3%
-42.0 s: logons                           terminals        14%            5%                  9%     72%                     0%
0.0 s: before the first event             terminals        12%           12%                 30%     46%                     0%
50.2 s: failover gateway-64               terminals        12%           12%                 30%     46%                     0%
60.0 s: move gateway-[0-599]              terminals        12%           12%                 30%     46%                     0%
75.5 s: drain gateway-[0-30]              terminals        16%           15%                 34%     35%                     0%
76.0 s: failover gateway-343 and 1 more   terminals        15%           14%                 33%     38%                     0%
78.8 s: failover gateway-565              terminals        13%           13%                 31%     43%                     0%
87.5 s: move gateway-40                   terminals        13%           12%                 31%     44%                     0%
88.0 s: failover gateway-40               terminals        13%           12%                 31%     44%                     0%
102.9 s: failover gateway-220 and 3 more  terminals        13%           12%                 31%     44%                     0%
105.7 s: failover gateway-235 and 3 more  terminals        13%           12%                 31%     44%                     0%
112.5 s: move bulk                        terminals        13%           12%                 31%     44%                     0%
123.1 s: failover gateway-570 and 3 more  terminals        13%           12%                 31%     44%                     0%
125.6 s: failover gateway-54 and 1 more   terminals        13%           12%                 30%     45%                     0%
137.6 s: failover gateway-425 and 3 more  terminals        13%           12%                 31%     44%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-42.0 s: logons                             servers   6.01   0.72     0.34       0.00               0.95   0.68  3.31
0.0 s: before the first event               servers   5.98   0.99     0.45       0.00               1.68   0.64  2.22
50.2 s: failover gateway-64                 servers   5.98   0.99     0.45       0.00               1.70   0.60  2.24
60.0 s: move gateway-[0-599]                servers   5.98   1.05     0.45       0.00               1.70   0.59  2.18
75.5 s: drain gateway-[0-30]                servers   5.96   1.19     0.60       0.00               1.81   0.51  1.85
76.0 s: failover gateway-343 and 1 more     servers   5.97   1.13     0.56       0.00               1.78   0.54  1.96
78.8 s: failover gateway-565                servers   5.98   1.01     0.48       0.00               1.72   0.57  2.20
87.5 s: move gateway-40                     servers   5.98   0.99     0.46       0.00               1.70   0.57  2.27
88.0 s: failover gateway-40                 servers   5.98   0.99     0.46       0.00               1.70   0.57  2.25
102.9 s: failover gateway-220 and 3 more    servers   5.98   0.99     0.46       0.00               1.73   0.52  2.28
105.7 s: failover gateway-235 and 3 more    servers   5.98   0.99     0.47       0.00               1.74   0.52  2.26
112.5 s: move bulk                          servers   5.98   1.00     0.47       0.00               1.72   0.55  2.24
123.1 s: failover gateway-570 and 3 more    servers   5.98   0.99     0.45       0.00               1.71   0.55  2.28
125.6 s: failover gateway-54 and 1 more     servers   5.98   0.99     0.45       0.00               1.69   0.56  2.28
137.6 s: failover gateway-425 and 3 more    servers   5.98   0.98     0.45       0.00               1.71   0.54  2.30
-42.0 s: logons                           terminals   3.98   0.00     0.00       0.78               0.69   0.34  2.17
0.0 s: before the first event             terminals   3.93   0.00     0.00       0.96               1.22   0.37  1.38
50.2 s: failover gateway-64               terminals   3.93   0.00     0.00       0.96               1.24   0.35  1.38
60.0 s: move gateway-[0-599]              terminals   3.93   0.00     0.00       0.97               1.24   0.33  1.39
75.5 s: drain gateway-[0-30]              terminals   3.97   0.00     0.00       1.27               1.23   0.41  1.06
76.0 s: failover gateway-343 and 1 more   terminals   3.95   0.00     0.00       1.18               1.24   0.39  1.15
78.8 s: failover gateway-565              terminals   3.94   0.00     0.00       1.03               1.24   0.35  1.32
87.5 s: move gateway-40                   terminals   3.94   0.00     0.00       1.00               1.24   0.34  1.35
88.0 s: failover gateway-40               terminals   3.94   0.00     0.00       1.00               1.25   0.31  1.36
102.9 s: failover gateway-220 and 3 more  terminals   3.94   0.00     0.00       1.01               1.26   0.32  1.34
105.7 s: failover gateway-235 and 3 more  terminals   3.93   0.00     0.00       1.01               1.26   0.33  1.34
112.5 s: move bulk                        terminals   3.94   0.00     0.00       1.00               1.26   0.34  1.34
123.1 s: failover gateway-570 and 3 more  terminals   3.93   0.00     0.00       1.00               1.25   0.33  1.36
125.6 s: failover gateway-54 and 1 more   terminals   3.93   0.00     0.00       1.00               1.25   0.31  1.37
137.6 s: failover gateway-425 and 3 more  terminals   3.93   0.00     0.00       0.99               1.26   0.32  1.36
```

## Where the time went in run 5

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-42.0 s: logons                                 90 machines   4.70  11.41  13.11  22.24  400000 TLS handshakes of 0.47 ms / 40 admission nodes
1.2 s: failover gateway-64 and 2 more     2,084 connections   0.70   4.00   4.59   6.55  the failover_timeout of 0.5 s + 3 client round trips of 65.1 ms
3.4 s: failover gateway-43 and 3 more     2,730 connections   0.69   3.28   5.37   9.64  the failover_timeout of 0.5 s + 3 client round trips of 64.9 ms
12.3 s: failover gateway-297                652 connections   0.69   3.96   5.05   7.22  the failover_timeout of 0.5 s + 3 client round trips of 64.9 ms
60.0 s: move gateway-[0-599]                   588 gateways  10.20  10.15  10.26  10.54  the schedule of 10 s + 3 client round trips of 65.1 ms
75.1 s: failover gateway-121 and 5 more   4,140 connections   0.91   9.19  19.51  28.01  the failover_timeout of 0.5 s + 6.1 client round trips of 66.2 ms at 30% loss
75.5 s: drain gateway-[0-30]                    31 gateways   0.42   5.55   6.07  12.29  6.1 client round trips of 68.5 ms at 30% loss
77.2 s: failover gateway-88 and 1 more    1,382 connections   0.92   3.81   5.13   7.59  the failover_timeout of 0.5 s + 6.1 client round trips of 69.2 ms at 30% loss
87.5 s: move gateway-40                          1 gateways   1.19  15.82  15.82  15.82  the schedule of 1 s + 3 client round trips of 64.9 ms
88.0 s: failover gateway-40                 517 connections   0.70   1.35   3.34   6.56  the failover_timeout of 0.5 s + 3 client round trips of 65.3 ms
100.6 s: failover gateway-220 and 3 more  2,869 connections   0.69   1.86   3.83   7.70  the failover_timeout of 0.5 s + 3 client round trips of 64.7 ms
104.7 s: failover gateway-75 and 3 more   2,928 connections   0.69   1.95   3.51   7.10  the failover_timeout of 0.5 s + 3 client round trips of 64.8 ms
107.6 s: failover gateway-294 and 1 more  1,420 connections   0.69   2.11   3.43   6.21  the failover_timeout of 0.5 s + 3 client round trips of 64.8 ms
112.5 s: move bulk                             172 gateways   0.39   0.25   0.59   1.74  2 hops x 3 client round trips of 64.8 ms
123.4 s: failover gateway-410 and 3 more  2,977 connections   0.69   3.36   5.35   9.45  the failover_timeout of 0.5 s + 3 client round trips of 64.9 ms
132.4 s: failover gateway-384 and 1 more  1,222 connections   0.69   3.50   5.39   8.64  the failover_timeout of 0.5 s + 3 client round trips of 64.5 ms
134.6 s: failover gateway-105 and 2 more  2,178 connections   0.69   2.20   3.67   7.62  the failover_timeout of 0.5 s + 3 client round trips of 64.4 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-42.0 s: logons
  host198                                     198  22.24  4,444           17%           25%    56%   19%         13.11 / 72.35    7.37 / 41.16  steal 56% (median 5%); round trip p50 13.1 ms (median 2.
  host200                                     200  18.49  4,444           15%           24%    53%   22%          9.37 / 51.38    4.88 / 31.62  steal 53% (median 5%); round trip p99 51.4 ms (median 19
  host177                                     177  16.47  4,444           18%           20%    39%   32%          7.08 / 32.77    2.28 / 34.88  steal 39% (median 5%); sync p99 34.9 ms (median 4.4)
  host247                                     247  14.85  4,444           22%           22%    34%   30%          5.73 / 31.85    2.56 / 25.30  steal 34% (median 6%); sync p99 25.3 ms (median 4.3)
  host161                                     161  14.54  4,448           21%           18%    29%   34%          4.85 / 45.09    2.74 / 39.11  steal 29% (median 6%); sync p99 39.1 ms (median 4.3)
1.2 s: failover gateway-64 and 2 more
  gateway-64                                  104   6.55    758           24%           23%    39%   28%        21.36 / 229.64    2.07 / 81.83  steal 39% (median 6%); round trip p50 21.4 ms (median 4.
3.4 s: failover gateway-43 and 3 more
  gateway-43                                   83   9.64    685           16%           25%    61%   17%        24.51 / 168.82    9.24 / 68.46  steal 61% (median 6%); round trip p50 24.5 ms (median 4.
12.3 s: failover gateway-297
  gateway-297                                  17   7.22    652           22%           26%    51%   20%        23.33 / 122.68    4.82 / 64.58  steal 51% (median 6%); round trip p50 23.3 ms (median 4.
60.0 s: move gateway-[0-599]
  gateway-384                                 104  10.54    281           38%           12%    36%   42%         14.29 / 74.45    1.59 / 46.23  more work (median 83); steal 36% (median 4%); round trip
  gateway-89                                  129  10.49     83           25%           42%    25%   23%         11.21 / 42.73    3.75 / 16.11  steal 25% (median 4%); sync p99 16.1 ms (median 4.7)
  gateway-281                                   1  10.47     86           27%           39%    44%   17%         20.71 / 70.78    5.87 / 30.00  steal 44% (median 4%); round trip p50 20.7 ms (median 4.
  gateway-121                                   1  10.47     78           23%           44%    44%   17%         20.71 / 70.78    5.87 / 30.00  steal 44% (median 4%); round trip p50 20.7 ms (median 4.
  gateway-554                                 114  10.47    105           22%           30%    49%   19%         16.38 / 53.74    6.00 / 32.10  steal 49% (median 4%); round trip p50 16.4 ms (median 4.
75.1 s: failover gateway-121 and 5 more
  gateway-345                                  65  28.01    680           22%           21%    26%   31%          8.09 / 46.92    1.70 / 20.05  steal 26% (median 5%); sync p99 20.1 ms (median 5.9)
75.5 s: drain gateway-[0-30]
  gateway-1                                    41  12.29    651           17%           20%     3%   39%          6.03 / 47.71     0.54 / 2.78  no outlier: waiting for others
  gateway-4                                    44   6.59    716           27%           32%     3%   35%          7.90 / 28.31     0.60 / 2.65  no outlier: waiting for others
  gateway-26                                   66   6.22    718           30%           35%     3%   35%         10.88 / 41.68    0.70 / 10.79  no outlier: waiting for others
  gateway-22                                   62   6.07    678           32%           34%     2%   36%          6.32 / 29.88     0.50 / 1.72  no outlier: waiting for others
77.2 s: failover gateway-88 and 1 more
  gateway-91                                  131   7.59    659           19%           36%    48%   17%        26.87 / 101.19    5.96 / 34.03  steal 48% (median 6%); round trip p50 26.9 ms (median 8.
87.5 s: move gateway-40
  gateway-40                                   80  15.82    637            4%            2%    14%   39%          4.62 / 37.75     0.91 / 4.98  fault: pause gateway-40
88.0 s: failover gateway-40
  gateway-40                                   80   6.56    517            0%            0%    12%   39%          5.64 / 31.59     0.92 / 4.07  fault: pause gateway-40
100.6 s: failover gateway-220 and 3 more
  gateway-540                                   -   7.70    696             -             -      -     -                     -               -  its host failed during the run
104.7 s: failover gateway-75 and 3 more
  gateway-555                                 115   7.10    771           15%           14%    16%   42%          3.47 / 29.23     0.86 / 4.92  its host failed during the run; steal 16% (median 5%)
107.6 s: failover gateway-294 and 1 more
  gateway-294                                  14   6.21    729           19%           24%    57%   19%        35.39 / 205.52   11.73 / 94.25  steal 57% (median 4%); round trip p50 35.4 ms (median 4.
112.5 s: move bulk
  gateway-450                                  10   1.74      2           35%           41%     8%   27%          7.60 / 46.15     1.58 / 4.76  more work (median 1)
  gateway-40                                   80   1.30      1           19%           18%     3%   42%           2.77 / 8.19     0.52 / 1.01  no outlier: waiting for others
  gateway-458                                  18   1.06      1           29%           41%    44%   16%         21.23 / 56.01     6.98 / 7.64  steal 44% (median 5%); round trip p50 21.2 ms (median 4.
  gateway-557                                 117   1.03      1           23%           45%    50%   11%         29.88 / 96.27    9.04 / 22.83  steal 50% (median 5%); round trip p50 29.9 ms (median 4.
  gateway-475                                  35   0.88      2           28%           30%    13%   38%          3.39 / 23.55     1.25 / 3.40  more work (median 1)
123.4 s: failover gateway-410 and 3 more
  gateway-410                                 130   9.45    700           12%            9%     7%   69%         6.59 / 127.26     0.92 / 8.59  its host failed during the run; round trip p99 127.3 ms
132.4 s: failover gateway-384 and 1 more
  gateway-265                                 145   8.64    703           19%            8%     1%   54%          2.49 / 13.57     0.48 / 2.12  its host failed during the run
134.6 s: failover gateway-105 and 2 more
  gateway-425                                 145   7.62    690           21%            8%     1%   56%          2.36 / 13.57     0.44 / 2.12  its host failed during the run

Single requests (ms, p50 / p99)                 own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-42.0 s: logons                           270.53 / 570.43                 -               -         5.06    2.16 / 29.88            0  0.74 / 12.32
0.0 s: before the first event                           -                 -  18.87 / 134.22        10.42    4.72 / 52.17           11  0.98 / 16.38
1.2 s: failover gateway-64 and 2 more       2,567 / 4,211                 -  19.92 / 209.72        11.20    5.08 / 69.73            0  1.04 / 20.32
3.4 s: failover gateway-43 and 3 more       1,275 / 6,845                 -  18.87 / 159.38        10.85    4.92 / 58.98            0  1.02 / 18.35
12.3 s: failover gateway-297                1,988 / 4,094                 -  18.87 / 117.44        10.90    4.95 / 49.55            1  1.00 / 16.25
60.0 s: move gateway-[0-599]               20.32 / 127.40   192.94 / 484.44  19.92 / 117.44        11.25    5.14 / 46.92            0  0.96 / 14.94
75.1 s: failover gateway-121 and 5 more   11,543 / 24,696                 -  23.07 / 520.09        13.42    6.23 / 54.79           15  0.97 / 15.14
75.5 s: drain gateway-[0-30]               67.63 / 22,683   318.77 / 901.78   35.65 / 1,007        18.03    8.52 / 61.08           15  0.99 / 16.52
77.2 s: failover gateway-88 and 1 more      1,837 / 4,463                 -   39.85 / 1,208        19.47    9.24 / 63.96           14  0.99 / 16.91
87.5 s: move gateway-40                     55.84 / 1,132   299.89 / 15,498  18.87 / 142.61        10.71    4.88 / 46.66            0  0.94 / 13.83
88.0 s: failover gateway-40                658.51 / 1,367                 -  19.92 / 159.38        11.51    5.28 / 48.50            0  0.96 / 14.68
100.6 s: failover gateway-220 and 3 more   784.33 / 1,627                 -  18.87 / 104.86        10.24    4.65 / 41.68           94  0.94 / 13.11
104.7 s: failover gateway-75 and 3 more    696.25 / 1,854                 -   18.87 / 96.47        10.67    4.85 / 42.47          249  0.97 / 13.37
107.6 s: failover gateway-294 and 1 more   885.00 / 2,248                 -  19.92 / 113.25        10.67    4.85 / 49.55          261  0.97 / 14.88
112.5 s: move bulk                          26.21 / 1,837   169.87 / 759.17  19.92 / 150.99        10.65    4.85 / 63.96           67  0.95 / 17.43
123.4 s: failover gateway-410 and 3 more   763.36 / 3,439                 -  19.92 / 142.61        10.80    4.92 / 59.77          461  0.97 / 16.65
132.4 s: failover gateway-384 and 1 more   637.53 / 2,231                 -  18.87 / 130.02         9.85    4.46 / 54.00          561  0.94 / 14.88
134.6 s: failover gateway-105 and 2 more   830.47 / 1,887                 -  17.83 / 121.63         9.65    4.36 / 50.33          421  0.93 / 14.02

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,586     49,586        0        0           0           0
75.5 s: drain gateway-[0-30]     20,925     20,925        0        0           0           0
87.5 s: move gateway-40             637        199      432        0           6           0
112.5 s: move bulk                  200        200        0        0           0          91

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-42.0 s: logons                               nodes        30%           17%                 26%     28%                    32%
0.0 s: before the first event                 nodes        13%           10%                 27%     49%                     2%
1.2 s: failover gateway-64 and 2 more         nodes        14%           10%                 27%     48%                     3%
3.4 s: failover gateway-43 and 3 more         nodes        14%           10%                 28%     48%                     3%
12.3 s: failover gateway-297                  nodes        14%           10%                 27%     49%                     2%
60.0 s: move gateway-[0-599]                  nodes        16%           11%                 30%     44%                     3%
75.1 s: failover gateway-121 and 5 more       nodes        16%           11%                 31%     43%                     2%
75.5 s: drain gateway-[0-30]                  nodes        21%           10%                 36%     33%                     2%
77.2 s: failover gateway-88 and 1 more        nodes        18%           11%                 36%     35%                     2%
87.5 s: move gateway-40                       nodes         4%            1%                  2%     94%                     0%
88.0 s: failover gateway-40                   nodes        14%           10%                 27%     49%                     2%
100.6 s: failover gateway-220 and 3 more      nodes        14%           10%                 26%     50%                     2%
104.7 s: failover gateway-75 and 3 more       nodes        14%           10%                 26%     49%                     2%
107.6 s: failover gateway-294 and 1 more      nodes        14%           10%                 27%     49%                     3%
112.5 s: move bulk                            nodes        16%           11%                 29%     44%                     3%
123.4 s: failover gateway-410 and 3 more      nodes        15%           10%                 26%     50%                     3%
132.4 s: failover gateway-384 and 1 more      nodes        14%           10%                 26%     50%                     3%
134.6 s: failover gateway-105 and 2 more      nodes        14%           10%                 26%     50%                     3%
-42.0 s: logons                           terminals        14%            5%                 10%     70%                     0%
0.0 s: before the first event             terminals        12%           12%                 30%     46%                     0%
1.2 s: failover gateway-64 and 2 more     terminals        13%           12%                 30%     45%                     0%
3.4 s: failover gateway-43 and 3 more     terminals        12%           12%                 30%     45%                     0%
12.3 s: failover gateway-297              terminals        12%           12%                 30%     46%                     0%
60.0 s: move gateway-[0-599]              terminals        12%           12%                 30%     45%                     0%
75.1 s: failover gateway-121 and 5 more   terminals        14%           13%                 32%     41%                     0%
75.5 s: drain gateway-[0-30]              terminals        16%           15%                 33%     35%                     0%
77.2 s: failover gateway-88 and 1 more    terminals        16%           15%                 33%     36%                     0%
87.5 s: move gateway-40                   terminals        13%           12%                 31%     45%                     0%
88.0 s: failover gateway-40               terminals        13%           12%                 31%     44%                     0%
100.6 s: failover gateway-220 and 3 more  terminals        13%           12%                 31%     44%                     0%
104.7 s: failover gateway-75 and 3 more   terminals        13%           12%                 30%     44%                     0%
107.6 s: failover gateway-294 and 1 more  terminals        13%           12%                 30%     45%                     0%
112.5 s: move bulk                        terminals        13%           12%                 31%     44%                     0%
123.4 s: failover gateway-410 and 3 more  terminals        13%           12%                 30%     44%                     0%
132.4 s: failover gateway-384 and 1 more  terminals        13%           12%                 31%     44%                     0%
134.6 s: failover gateway-105 and 2 more  terminals        13%           12%                 32%     43%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-42.0 s: logons                             servers   6.00   0.97     0.32       0.00               1.26   0.63  2.82
0.0 s: before the first event               servers   5.98   1.01     0.46       0.00               1.69   0.61  2.20
1.2 s: failover gateway-64 and 2 more       servers   5.98   1.05     0.47       0.00               1.67   0.69  2.11
3.4 s: failover gateway-43 and 3 more       servers   5.98   1.05     0.46       0.00               1.68   0.67  2.13
12.3 s: failover gateway-297                servers   5.98   1.01     0.46       0.00               1.68   0.65  2.18
60.0 s: move gateway-[0-599]                servers   5.98   1.10     0.46       0.00               1.72   0.58  2.13
75.1 s: failover gateway-121 and 5 more     servers   5.98   1.10     0.52       0.00               1.73   0.58  2.05
75.5 s: drain gateway-[0-30]                servers   5.97   1.24     0.61       0.00               1.79   0.54  1.80
77.2 s: failover gateway-88 and 1 more      servers   5.97   1.20     0.59       0.00               1.78   0.55  1.85
87.5 s: move gateway-40                     servers   5.98   1.02     0.47       0.00               1.70   0.57  2.22
88.0 s: failover gateway-40                 servers   5.98   1.03     0.47       0.00               1.69   0.61  2.18
100.6 s: failover gateway-220 and 3 more    servers   5.98   1.03     0.46       0.00               1.73   0.51  2.26
104.7 s: failover gateway-75 and 3 more     servers   5.98   1.04     0.47       0.00               1.70   0.58  2.19
107.6 s: failover gateway-294 and 1 more    servers   5.98   1.05     0.48       0.00               1.71   0.57  2.17
112.5 s: move bulk                          servers   5.98   1.06     0.48       0.00               1.71   0.56  2.17
123.4 s: failover gateway-410 and 3 more    servers   5.98   1.05     0.46       0.00               1.69   0.55  2.23
132.4 s: failover gateway-384 and 1 more    servers   5.98   1.04     0.46       0.00               1.73   0.54  2.21
134.6 s: failover gateway-105 and 2 more    servers   5.98   1.03     0.46       0.00               1.77   0.52  2.21
-42.0 s: logons                           terminals   3.98   0.00     0.00       0.78               0.74   0.36  2.10
0.0 s: before the first event             terminals   3.94   0.00     0.00       0.97               1.22   0.38  1.36
1.2 s: failover gateway-64 and 2 more     terminals   3.94   0.00     0.00       0.98               1.21   0.42  1.33
3.4 s: failover gateway-43 and 3 more     terminals   3.94   0.00     0.00       0.97               1.21   0.42  1.33
12.3 s: failover gateway-297              terminals   3.93   0.00     0.00       0.97               1.21   0.39  1.36
60.0 s: move gateway-[0-599]              terminals   3.94   0.00     0.00       0.97               1.25   0.34  1.38
75.1 s: failover gateway-121 and 5 more   terminals   3.95   0.00     0.00       1.10               1.23   0.38  1.23
75.5 s: drain gateway-[0-30]              terminals   3.97   0.00     0.00       1.27               1.21   0.44  1.04
77.2 s: failover gateway-88 and 1 more    terminals   3.96   0.00     0.00       1.24               1.22   0.43  1.07
87.5 s: move gateway-40                   terminals   3.94   0.00     0.00       1.00               1.24   0.35  1.36
88.0 s: failover gateway-40               terminals   3.94   0.00     0.00       1.00               1.23   0.38  1.33
100.6 s: failover gateway-220 and 3 more  terminals   3.94   0.00     0.00       1.00               1.27   0.30  1.37
104.7 s: failover gateway-75 and 3 more   terminals   3.94   0.00     0.00       1.01               1.24   0.33  1.36
107.6 s: failover gateway-294 and 1 more  terminals   3.94   0.00     0.00       1.00               1.23   0.34  1.37
112.5 s: move bulk                        terminals   3.94   0.00     0.00       1.01               1.23   0.39  1.32
123.4 s: failover gateway-410 and 3 more  terminals   3.94   0.00     0.00       1.00               1.24   0.35  1.35
132.4 s: failover gateway-384 and 1 more  terminals   3.94   0.00     0.00       0.99               1.27   0.33  1.34
134.6 s: failover gateway-105 and 2 more  terminals   3.94   0.00     0.00       0.98               1.31   0.34  1.31
```

## Question after warm gateways

On 250 contended machines, do moves off warm gateways replace the ejections, so that no connection fails without a fault, and do the drain, failovers and logons then meet their limits? One machine has no unequal hosts at this load.

## Question after run 6

Do fewer warm moves, the logons' change of admission node and the earlier resumes bring the p99 handoff duration, the logons and the failovers within their limits, without and with account state?

## Runs 6 to 8, with warm gateways

**No order was lost or duplicated and every drain met its 10 s, but no run met all 17 expectations.** These are all the runs. Run 6 had its own cluster, and runs 7 and 8 shared one, in that order.
The clusters cost 189 and 298 core-hours. No old version ran on them, and their machines differ more than these commits do, so the columns do not compare the code. The machine faults took effect up to 7 s late.

| | Run 6 | Run 7 | Run 8 |
|---|---|---|---|
| Commit | f3a657a9 | 239f9cd1 | 239f9cd1 |
| Account state | Yes | No | Yes |
| Expectations met | 14 | 13 | 14 |
| Control: plain UDP round trip, p50 / p99, ms | 4.7 / 64 | 10.3 / 114 | 8.7 / 70 |
| Drain | 20,715 in 8.7 s | 21,075 in 7.5 s | 20,359 in 7.6 s |
| p99 handoff duration (limit 2 s) | **3.05** | **2.35** | 1.45 |
| p99 handoff delay (target 0.25 s) | **1.20** | **1.22** | **0.53** |
| In the drain: p99 handoff delay, and that of other orders, s | 1.23, 2.01 | 1.17, 1.54 | 0.67, 0.77 |
| In the rebalance, the same | 0.29, 0.26 | 0.67, 0.91 | 0.14, 0.13 |
| p99 failover delay (limit 1 s) | **1.80** | **1.99** | **1.29** |
| Logons: median and last machine (limit 15 s) | 17.9, **18.1** | 11.8, **21.8** | 34.4, **34.5** |
| p99 duration of handoffs from admission nodes (limit 2 s) | 1.60 | 1.12 | **2.01** |
| Ejections; connections that failed without a fault | 0; 0 | 0; 0 | 2; **56** |
| Under-replicated logs at the end | 0 | **12** | 0 |
| Overlapping chains, [counted anew](heavy-loss-recovery.md#overlapping-chains) | 100 | 100 | 100 |

Run 6 showed that warm gateways moved batches of 64 mostly idle accounts, whose handoffs queued behind each other and timed out. [That](slow-gateways.md), the [logons](logon-rate.md), a [slow repetition of RESUME](mass-failover.md)
and a [collapsed window](heavy-loss-recovery.md#a-busy-connection-that-falls-behind) were changed before run 7.

### What stands in the way

- **A handoff adds little to what a slow machine already costs.** In each rebalance and drain, the p99 handoff delay was at most 1.12 times that of the other orders. The target of 250 ms is below the other orders' p99 in every drain.
- **Run 7 had two terminal machines that could not meet the limits by themselves.** With 64 and 66% steal, their plain UDP round trips took 208 and 273 ms at p50, and 1.8 and 2.7 s at p99. They had 2.2% of the terminals, and were the last two to log on.
  A handoff takes three or more client round trips, so they probably decide its p99. The report does not split durations by the terminal's machine, so that is not proven.
- **With account state, one slow server delays the logons of every terminal machine.** In run 8 all of them ended within 0.2 s of each other, with idle cores and a p99 of 25 s for a logon; without account state the median machine took 11.8 s.
  Server 84 then had a plain UDP round trip of 1.8 s at p50, at 53% steal and about one order per second. The likely cause is the registry of accounts: every logon here is its account's first, and needs one of 64 partitions. A partition's owner gets 6,250 claims from 600 gateways, and if it is slow, 1.6% of every machine's logons wait,
  which fits a p50 of 0.4 s beside that p99. Warm gateways shed only accounts with connections. We did not check whether server 84 owned a partition; run 6 has the same pattern.
- **The 56 failures of run 8** were on two gateways of that machine, during the logons. The controller ejected them for order delays of 1.7 and 2.3 s. Two resumed, 54 logged on again, and all had exact final offsets.
- **Single busy accounts still fall far behind:** 0.1% of the orders waited 7 to 17 s through most of the first 85 s of run 7, when two terminal machines were that slow. In run 8 the p99.9 was 0.8 s.
- **The 12 under-replicated logs of run 7** were not examined. Its destroyed machine stopped up to 7 s late, and the drain's log copies took 65 s.

## Where the time went in run 6

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-42.0 s: logons                                 90 machines   4.70  17.86  17.97  18.09  400000 TLS handshakes of 0.47 ms / 40 admission nodes
60.0 s: move gateway-[0-599]                   596 gateways  10.19  10.18  10.93  13.11  the schedule of 10 s + 3 client round trips of 64.7 ms
75.5 s: drain gateway-[0-30]                    31 gateways   0.42   6.95   8.14   8.70  6.1 client round trips of 69 ms at 30% loss
87.5 s: move gateway-40                          1 gateways   1.19  15.67  15.67  15.67  the schedule of 1 s + 3 client round trips of 64.5 ms
88.0 s: failover gateway-40                 356 connections   0.69   1.35   3.37   6.02  the failover_timeout of 0.5 s + 3 client round trips of 64.5 ms
100.8 s: failover gateway-380 and 3 more  2,915 connections   0.69   1.50   3.48   6.86  the failover_timeout of 0.5 s + 3 client round trips of 64.6 ms
107.1 s: failover gateway-555 and 3 more  2,946 connections   0.69   1.98   3.65   6.96  the failover_timeout of 0.5 s + 3 client round trips of 64.8 ms
112.5 s: move bulk                             169 gateways   0.39   0.27   0.55   1.48  2 hops x 3 client round trips of 64.8 ms
122.9 s: failover gateway-570 and 3 more  2,991 connections   0.69   1.98   3.97   7.02  the failover_timeout of 0.5 s + 3 client round trips of 64.5 ms
138.1 s: failover gateway-105 and 3 more  2,878 connections   0.69   1.72   3.76   6.49  the failover_timeout of 0.5 s + 3 client round trips of 64.3 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-42.0 s: logons
  node228                                     228  18.09  4,444           19%            7%     8%   55%         3.49 / 131.07     0.93 / 4.91  round trip p99 131.1 ms (median 23.1)
  node237                                     237  17.99  4,444           14%            3%     0%   71%          1.45 / 13.43     0.58 / 1.97  no outlier: waiting for others
  node165                                     165  17.99  4,448           16%            4%     2%   66%          1.74 / 11.73     0.74 / 2.35  no outlier: waiting for others
  node209                                     209  17.99  4,444           15%            3%     2%   67%          1.75 / 14.29     0.67 / 2.25  no outlier: waiting for others
  node248                                     248  17.99  4,444           19%            7%     2%   60%         3.18 / 100.14     0.82 / 2.46  round trip p99 100.1 ms (median 23.1)
60.0 s: move gateway-[0-599]
  gateway-143                                  23  13.11     81           30%           24%     4%   40%          2.98 / 12.19     0.69 / 4.29  no outlier: waiting for others
  gateway-362                                  82  12.22     84           29%           31%     4%   33%          7.01 / 68.68     0.86 / 3.79  round trip p99 68.7 ms (median 31.3)
  gateway-552                                 112  12.04     85           29%           26%     0%   39%          2.88 / 18.09     0.63 / 1.88  no outlier: waiting for others
  gateway-207                                  87  11.91     86           22%           31%    37%   21%        23.59 / 153.09    4.78 / 74.93  steal 37% (median 4%); round trip p50 23.6 ms (median 4.
  gateway-585                                 145  11.72     84           26%           26%     1%   37%          3.65 / 17.43     0.61 / 2.25  its host failed during the run
75.5 s: drain gateway-[0-30]
  gateway-30                                   70   8.70    656           28%           31%     4%   32%          7.70 / 33.55     0.84 / 4.07  no outlier: waiting for others
  gateway-11                                   51   8.53    641           27%           32%    12%   31%          9.44 / 40.11     1.23 / 6.47  no outlier: waiting for others
  gateway-6                                    46   8.30    698           28%           31%     4%   28%          9.11 / 83.89     0.93 / 9.79  no outlier: waiting for others
  gateway-19                                   59   8.14    695           25%           24%     1%   37%          5.83 / 34.60     0.54 / 2.14  no outlier: waiting for others
87.5 s: move gateway-40
  gateway-40                                   80  15.67    447            4%            1%    26%   36%          5.31 / 24.12    1.83 / 12.32  fault: pause gateway-40; steal 26% (median 4%)
88.0 s: failover gateway-40
  gateway-40                                   80   6.02    356            2%            1%    19%   40%          4.39 / 38.01     1.61 / 7.83  fault: pause gateway-40; steal 19% (median 4%)
100.8 s: failover gateway-380 and 3 more
  gateway-220                                   -   6.86    724             -             -      -     -                     -               -  its host failed during the run
107.1 s: failover gateway-555 and 3 more
  gateway-235                                 115   6.96    721           21%           17%     2%   44%          3.33 / 24.25     0.59 / 3.08  its host failed during the run
112.5 s: move bulk
  gateway-262                                 142   1.48      1           26%           41%    15%   26%          8.65 / 31.21     3.36 / 6.89  steal 15% (median 4%)
  gateway-535                                  95   1.42      1           25%           29%     8%   33%          5.18 / 17.21     0.81 / 3.45  no outlier: waiting for others
  gateway-285                                   5   0.82      1           34%           22%     4%   40%          3.54 / 11.77     0.70 / 1.73  no outlier: waiting for others
  gateway-422                                 142   0.80      1           30%           37%    16%   26%          8.98 / 31.21     5.54 / 6.89  steal 16% (median 4%)
  gateway-393                                 113   0.76      1           28%           20%     0%   41%           2.11 / 9.78     0.47 / 0.60  no outlier: waiting for others
122.9 s: failover gateway-570 and 3 more
  gateway-410                                 130   7.02    712            8%            2%     0%   88%           3.24 / 8.56     0.51 / 1.21  its host failed during the run
138.1 s: failover gateway-105 and 3 more
  gateway-425                                 145   6.49    686           28%           14%     4%   48%          2.65 / 28.05     0.63 / 4.21  its host failed during the run

Single requests (ms, p50 / p99)                 own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-42.0 s: logons                            299.89 / 7,281                 -               -         5.57    2.42 / 79.17            0  0.72 / 17.04
0.0 s: before the first event                           -                 -  17.83 / 142.61         9.96    4.52 / 63.70            6  0.91 / 20.84
60.0 s: move gateway-[0-599]               19.66 / 289.41   189.79 / 721.42  18.87 / 260.05        10.18    4.65 / 70.25           12  0.88 / 22.54
75.5 s: drain gateway-[0-30]                61.08 / 1,233    308.28 / 1,904   44.04 / 2,013        18.87   8.98 / 117.44           36  0.91 / 22.81
87.5 s: move gateway-40                     41.68 / 1,007   205.52 / 15,368  17.83 / 167.77         9.79    4.46 / 56.36            8  0.88 / 17.43
88.0 s: failover gateway-40                436.21 / 1,602                 -  17.83 / 201.33         9.80    4.46 / 56.10            4  0.88 / 15.79
100.8 s: failover gateway-380 and 3 more   505.41 / 1,091                 -  18.87 / 142.61        10.00    4.55 / 62.13           66  0.89 / 18.87
107.1 s: failover gateway-555 and 3 more   696.25 / 2,055                 -  18.87 / 134.22        10.39    4.75 / 61.08          265  0.89 / 19.66
112.5 s: move bulk                          64.23 / 5,704   175.11 / 692.06  18.87 / 150.99        10.52    4.82 / 61.60           86  0.89 / 23.33
122.9 s: failover gateway-570 and 3 more   599.79 / 1,678                 -  17.83 / 100.66         9.86    4.49 / 52.43          325  0.88 / 20.58
138.1 s: failover gateway-105 and 3 more  545.26 / 973.08                 -  17.83 / 121.63         9.38    4.26 / 52.69          476  0.86 / 19.27

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,562     49,562        0        0           0          17
75.5 s: drain gateway-[0-30]     20,715     20,715        0        0           0           0
87.5 s: move gateway-40             447        191      254        0           2           0
112.5 s: move bulk                  200        200        0        0           0         100

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-42.0 s: logons                               nodes        24%           14%                 23%     39%                    28%
0.0 s: before the first event                 nodes        15%           10%                 23%     52%                     3%
60.0 s: move gateway-[0-599]                  nodes        17%           10%                 26%     47%                     3%
75.5 s: drain gateway-[0-30]                  nodes        18%            9%                 28%     45%                     2%
87.5 s: move gateway-40                       nodes         3%            1%                  1%     95%                     0%
88.0 s: failover gateway-40                   nodes        15%           10%                 23%     52%                     2%
100.8 s: failover gateway-380 and 3 more      nodes        16%           10%                 23%     52%                     2%
107.1 s: failover gateway-555 and 3 more      nodes        16%           10%                 24%     51%                     3%
112.5 s: move bulk                            nodes        17%           10%                 25%     47%                     3%
122.9 s: failover gateway-570 and 3 more      nodes        16%           10%                 23%     51%                     3%
138.1 s: failover gateway-105 and 3 more      nodes        15%           10%                 23%     52%                     2%
-42.0 s: logons                           terminals        12%            5%                  7%     75%                     0%
0.0 s: before the first event             terminals        14%           12%                 31%     43%                     0%
60.0 s: move gateway-[0-599]              terminals        14%           12%                 32%     42%                     0%
75.5 s: drain gateway-[0-30]              terminals        17%           15%                 34%     34%                     0%
87.5 s: move gateway-40                   terminals        14%           12%                 32%     41%                     0%
88.0 s: failover gateway-40               terminals        14%           12%                 32%     41%                     0%
100.8 s: failover gateway-380 and 3 more  terminals        14%           12%                 32%     41%                     0%
107.1 s: failover gateway-555 and 3 more  terminals        14%           12%                 32%     41%                     0%
112.5 s: move bulk                        terminals        14%           12%                 32%     42%                     0%
122.9 s: failover gateway-570 and 3 more  terminals        14%           12%                 31%     42%                     0%
138.1 s: failover gateway-105 and 3 more  terminals        14%           12%                 33%     41%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-42.0 s: logons                             servers   6.01   0.88     0.32       0.00               1.12   0.60  3.09
0.0 s: before the first event               servers   5.98   1.06     0.44       0.00               1.72   0.56  2.20
60.0 s: move gateway-[0-599]                servers   5.98   1.16     0.45       0.00               1.75   0.49  2.13
75.5 s: drain gateway-[0-30]                servers   5.97   1.27     0.56       0.00               1.85   0.44  1.86
87.5 s: move gateway-40                     servers   5.98   1.06     0.45       0.00               1.73   0.50  2.24
88.0 s: failover gateway-40                 servers   5.98   1.07     0.45       0.00               1.74   0.49  2.22
100.8 s: failover gateway-380 and 3 more    servers   5.98   1.07     0.45       0.00               1.72   0.52  2.22
107.1 s: failover gateway-555 and 3 more    servers   5.98   1.09     0.46       0.00               1.73   0.52  2.18
112.5 s: move bulk                          servers   5.99   1.09     0.46       0.00               1.69   0.55  2.19
122.9 s: failover gateway-570 and 3 more    servers   5.98   1.10     0.44       0.00               1.71   0.52  2.22
138.1 s: failover gateway-105 and 3 more    servers   5.99   1.06     0.44       0.00               1.78   0.48  2.22
-42.0 s: logons                           terminals   3.98   0.00     0.00       0.71               0.68   0.24  2.35
0.0 s: before the first event             terminals   3.93   0.00     0.00       1.03               1.31   0.32  1.27
60.0 s: move gateway-[0-599]              terminals   3.93   0.00     0.00       1.05               1.32   0.33  1.24
75.5 s: drain gateway-[0-30]              terminals   3.96   0.00     0.00       1.28               1.28   0.40  1.00
87.5 s: move gateway-40                   terminals   3.93   0.00     0.00       1.07               1.33   0.30  1.23
88.0 s: failover gateway-40               terminals   3.93   0.00     0.00       1.07               1.33   0.29  1.24
100.8 s: failover gateway-380 and 3 more  terminals   3.93   0.00     0.00       1.07               1.33   0.32  1.22
107.1 s: failover gateway-555 and 3 more  terminals   3.93   0.00     0.00       1.07               1.32   0.32  1.22
112.5 s: move bulk                        terminals   3.94   0.00     0.00       1.05               1.27   0.38  1.24
122.9 s: failover gateway-570 and 3 more  terminals   3.93   0.00     0.00       1.05               1.33   0.30  1.25
138.1 s: failover gateway-105 and 3 more  terminals   3.94   0.00     0.00       1.04               1.38   0.32  1.20
```

## Where the time went in run 7

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-32.0 s: logons                                 90 machines   4.70  11.79  11.90  21.79  400000 TLS handshakes of 0.47 ms / 40 admission nodes
60.0 s: move gateway-[0-599]                   596 gateways  10.21  10.24  11.09  13.55  the schedule of 10 s + 3 client round trips of 70.4 ms
75.5 s: drain gateway-[0-30]                    31 gateways   0.47   7.00   7.25   7.50  6.1 client round trips of 77.2 ms at 30% loss
87.0 s: failover gateway-40                 491 connections   0.71   2.23   4.29   7.49  the failover_timeout of 0.5 s + 3 client round trips of 69.7 ms
87.5 s: move gateway-40                          1 gateways   1.21  15.57  15.57  15.57  the schedule of 1 s + 3 client round trips of 69.6 ms
99.9 s: failover gateway-540 and 3 more   2,945 connections   0.71   3.62   4.86   9.14  the failover_timeout of 0.5 s + 3 client round trips of 70 ms
107.0 s: failover gateway-75 and 3 more   2,250 connections   0.71   2.14   3.57   6.91  the failover_timeout of 0.5 s + 3 client round trips of 69.8 ms
112.5 s: move bulk                             170 gateways   0.42   0.29   0.45   1.43  2 hops x 3 client round trips of 69.2 ms
118.3 s: failover gateway-570               772 connections   0.71   7.47   8.96  12.27  the failover_timeout of 0.5 s + 3 client round trips of 69.6 ms
121.4 s: failover gateway-250 and 2 more  2,257 connections   0.71   4.21   5.67   9.66  the failover_timeout of 0.5 s + 3 client round trips of 69.9 ms
137.7 s: failover gateway-585 and 3 more  2,883 connections   0.71   1.38   2.79   6.48  the failover_timeout of 0.5 s + 3 client round trips of 69.2 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-32.0 s: logons
  node230                                     230  21.79  4,444           23%           33%    70%   10%        72.35 / 278.92  15.20 / 146.65  steal 70% (median 4%); round trip p50 72.4 ms (median 2.
  node199                                     199  16.06  4,444           22%           21%    47%   25%        38.01 / 671.09   2.52 / 270.88  steal 47% (median 5%); round trip p50 38.0 ms (median 2.
  node194                                     194  12.92  4,444           23%           25%    54%   19%        32.77 / 165.68    7.44 / 80.43  steal 54% (median 5%); round trip p50 32.8 ms (median 2.
  node192                                     192  12.70  4,444           25%           26%    53%   18%        29.49 / 169.87    6.42 / 43.16  steal 53% (median 5%); round trip p50 29.5 ms (median 2.
  node232                                     232  12.19  4,444           24%           25%    47%   21%        21.50 / 126.88    4.55 / 56.96  steal 47% (median 5%); round trip p50 21.5 ms (median 2.
60.0 s: move gateway-[0-599]
  gateway-430                                 150  13.55     81           24%           25%     0%   39%          5.01 / 28.31     0.61 / 1.59  no outlier: waiting for others
  gateway-110                                 150  12.87     87           26%           25%     0%   39%          5.01 / 28.31     0.61 / 1.59  no outlier: waiting for others
  gateway-486                                  46  12.03     86           25%           36%    23%   24%         14.55 / 68.16    3.60 / 21.70  steal 23% (median 4%); sync p99 21.7 ms (median 6.0)
  gateway-354                                  74  11.98     85           25%           35%    12%   30%         12.39 / 63.44    1.65 / 10.11  no outlier: waiting for others
  gateway-508                                  68  11.97     83           23%           24%     0%   40%          7.50 / 55.31     0.70 / 4.04  no outlier: waiting for others
75.5 s: drain gateway-[0-30]
  gateway-7                                    47   7.50    711           29%           22%     0%   38%         10.03 / 53.74     0.75 / 5.96  no outlier: waiting for others
  gateway-0                                    40   7.31    664           26%           33%    10%   30%         13.43 / 49.28     2.01 / 8.86  no outlier: waiting for others
  gateway-25                                   65   7.28    681           27%           27%     1%   34%         13.43 / 41.94    0.88 / 32.12  sync p99 32.1 ms (median 6.9)
  gateway-18                                   58   7.25    658           26%           32%    29%   24%        22.94 / 116.85    2.93 / 82.81  steal 29% (median 7%); sync p99 82.8 ms (median 6.9)
87.0 s: failover gateway-40
  gateway-40                                   80   7.49    491            6%            4%     1%   46%          5.54 / 24.90     0.75 / 2.59  fault: pause gateway-40
87.5 s: move gateway-40
  gateway-40                                   80  15.57    491            3%            2%     1%   45%          5.24 / 22.68     0.77 / 2.87  fault: pause gateway-40
99.9 s: failover gateway-540 and 3 more
  gateway-60                                    -   9.14    770             -             -      -     -                     -               -  its host failed during the run
107.0 s: failover gateway-75 and 3 more
  gateway-555                                 115   6.91    582           13%           19%    47%   22%        16.32 / 164.44    4.85 / 30.73  its host failed during the run; steal 47% (median 3%); r
112.5 s: move bulk
  gateway-450                                  10   1.43      2           30%           30%     3%   36%          5.77 / 30.35     0.62 / 2.06  more work (median 1)
  gateway-40                                   80   1.31      1           18%           23%     1%   38%          6.13 / 23.40     0.79 / 1.22  no outlier: waiting for others
  gateway-459                                  19   0.94      1           29%           16%     0%   43%          4.98 / 41.52     0.59 / 0.75  no outlier: waiting for others
  gateway-262                                 142   0.81      1           22%           28%     1%   33%          9.18 / 15.57     1.79 / 3.47  no outlier: waiting for others
  gateway-458                                  18   0.74      1           33%           34%    13%   31%          7.96 / 17.92     1.11 / 3.61  steal 13% (median 3%)
118.3 s: failover gateway-570
  gateway-570                                 130  12.27    772           14%           13%     0%   67%          5.11 / 20.19     0.77 / 2.84  its host failed during the run
121.4 s: failover gateway-250 and 2 more
  gateway-250                                 130   9.66    738           11%            8%     0%   78%          4.92 / 19.64     0.74 / 2.84  its host failed during the run
137.7 s: failover gateway-585 and 3 more
  gateway-105                                 145   6.48    763           20%            4%     0%   61%          4.08 / 21.50     0.52 / 3.39  its host failed during the run

Single requests (ms, p50 / p99)                own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-32.0 s: logons                           316.67 / 2,466                 -               -         5.18    2.21 / 77.07            0  0.76 / 19.92
0.0 s: before the first event                          -                 -   35.65 / 1,040        22.65  10.75 / 128.45          160  1.16 / 26.61
60.0 s: move gateway-[0-599]              35.39 / 666.89    238.03 / 1,619  33.55 / 905.97        21.91  10.42 / 108.00           20  1.06 / 22.15
75.5 s: drain gateway-[0-30]               87.03 / 1,166    387.97 / 2,198   83.89 / 1,544        35.45  17.17 / 149.95           18  1.11 / 24.25
87.0 s: failover gateway-40               518.00 / 2,634                 -  31.46 / 536.87        20.41   9.70 / 100.14           15  1.01 / 20.45
87.5 s: move gateway-40                    53.74 / 1,053   240.12 / 15,368  31.46 / 671.09        20.15   9.57 / 102.24           43  1.01 / 20.19
99.9 s: failover gateway-540 and 3 more   662.70 / 2,030                 -  32.51 / 486.54        20.93   9.96 / 108.53          112  1.01 / 19.27
107.0 s: failover gateway-75 and 3 more   629.15 / 2,072                 -  31.46 / 301.99        20.67   9.83 / 102.24          293  1.01 / 23.33
112.5 s: move bulk                         63.18 / 2,500   193.99 / 734.00  29.36 / 150.99        19.36    9.18 / 77.59          113  1.01 / 18.48
118.3 s: failover gateway-570             809.50 / 4,597                 -  31.46 / 905.97        20.13    9.57 / 82.31          522  1.00 / 21.50
121.4 s: failover gateway-250 and 2 more  583.01 / 3,053                 -  32.51 / 671.09        20.78    9.90 / 84.41          461  0.99 / 22.28
137.7 s: failover gateway-585 and 3 more  557.84 / 1,275                 -  30.41 / 268.44        19.45    9.24 / 85.46          380  0.97 / 15.47

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,651     49,651        0        0           0          27
75.5 s: drain gateway-[0-30]     21,063     21,063        0        0           0           0
87.5 s: move gateway-40             491        261      226        0           4           0
112.5 s: move bulk                  199        199        0        0           0         100

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-32.0 s: logons                               nodes        33%           17%                 25%     25%                    46%
0.0 s: before the first event                 nodes        14%           11%                 26%     49%                     3%
60.0 s: move gateway-[0-599]                  nodes        15%           11%                 27%     47%                     3%
75.5 s: drain gateway-[0-30]                  nodes        18%           10%                 31%     41%                     2%
87.0 s: failover gateway-40                   nodes        14%           10%                 24%     51%                     3%
87.5 s: move gateway-40                       nodes         2%            1%                  2%     96%                     0%
99.9 s: failover gateway-540 and 3 more       nodes        14%           10%                 24%     52%                     2%
107.0 s: failover gateway-75 and 3 more       nodes        14%           10%                 24%     52%                     3%
112.5 s: move bulk                            nodes        16%           11%                 26%     47%                     3%
118.3 s: failover gateway-570                 nodes        14%           10%                 23%     52%                     2%
121.4 s: failover gateway-250 and 2 more      nodes        14%           10%                 24%     52%                     2%
137.7 s: failover gateway-585 and 3 more      nodes        14%           10%                 23%     53%                     3%
-32.0 s: logons                           terminals        17%            7%                 14%     62%                     0%
0.0 s: before the first event             terminals        15%           14%                 30%     40%                     0%
60.0 s: move gateway-[0-599]              terminals        15%           15%                 29%     41%                     0%
75.5 s: drain gateway-[0-30]              terminals        18%           16%                 34%     32%                     0%
87.0 s: failover gateway-40               terminals        15%           14%                 29%     41%                     0%
87.5 s: move gateway-40                   terminals        16%           15%                 29%     41%                     0%
99.9 s: failover gateway-540 and 3 more   terminals        16%           15%                 29%     41%                     0%
107.0 s: failover gateway-75 and 3 more   terminals        16%           15%                 29%     41%                     0%
112.5 s: move bulk                        terminals        15%           14%                 28%     42%                     0%
118.3 s: failover gateway-570             terminals        15%           15%                 29%     41%                     0%
121.4 s: failover gateway-250 and 2 more  terminals        16%           15%                 29%     40%                     0%
137.7 s: failover gateway-585 and 3 more  terminals        16%           15%                 29%     41%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-32.0 s: logons                             servers   6.00   0.82     0.39       0.00               1.05   0.57  3.17
0.0 s: before the first event               servers   5.98   1.07     0.50       0.00               1.74   0.57  2.10
60.0 s: move gateway-[0-599]                servers   5.98   1.12     0.50       0.00               1.75   0.48  2.13
75.5 s: drain gateway-[0-30]                servers   5.97   1.31     0.60       0.00               1.76   0.46  1.83
87.0 s: failover gateway-40                 servers   5.98   1.05     0.50       0.00               1.74   0.51  2.18
87.5 s: move gateway-40                     servers   5.98   1.04     0.50       0.00               1.76   0.47  2.21
99.9 s: failover gateway-540 and 3 more     servers   5.98   1.03     0.50       0.00               1.77   0.45  2.22
107.0 s: failover gateway-75 and 3 more     servers   5.97   1.05     0.51       0.00               1.76   0.47  2.18
112.5 s: move bulk                          servers   5.98   1.04     0.51       0.00               1.78   0.46  2.19
118.3 s: failover gateway-570               servers   5.98   1.04     0.50       0.00               1.76   0.44  2.23
121.4 s: failover gateway-250 and 2 more    servers   5.97   1.05     0.51       0.00               1.76   0.43  2.22
137.7 s: failover gateway-585 and 3 more    servers   5.98   1.05     0.50       0.00               1.78   0.37  2.28
-32.0 s: logons                           terminals   3.97   0.00     0.00       0.96               0.80   0.38  1.83
0.0 s: before the first event             terminals   3.95   0.00     0.00       1.19               1.02   0.46  1.28
60.0 s: move gateway-[0-599]              terminals   3.95   0.00     0.00       1.20               1.04   0.37  1.34
75.5 s: drain gateway-[0-30]              terminals   3.97   0.00     0.00       1.38               1.15   0.54  0.90
87.0 s: failover gateway-40               terminals   3.95   0.00     0.00       1.20               1.05   0.32  1.38
87.5 s: move gateway-40                   terminals   3.95   0.00     0.00       1.20               1.05   0.32  1.38
99.9 s: failover gateway-540 and 3 more   terminals   3.96   0.00     0.00       1.21               1.05   0.32  1.38
107.0 s: failover gateway-75 and 3 more   terminals   3.95   0.00     0.00       1.21               1.04   0.33  1.37
112.5 s: move bulk                        terminals   3.96   0.00     0.00       1.18               1.03   0.31  1.43
118.3 s: failover gateway-570             terminals   3.95   0.00     0.00       1.20               1.05   0.32  1.38
121.4 s: failover gateway-250 and 2 more  terminals   3.96   0.00     0.00       1.22               1.06   0.32  1.36
137.7 s: failover gateway-585 and 3 more  terminals   3.96   0.00     0.00       1.22               1.06   0.28  1.39
```

## Where the time went in run 8

```
Phase (s)                                           counted  limit   half    90%   last  how the limit is counted
-36.0 s: logons                                 90 machines   4.70  34.35  34.47  34.53  400000 TLS handshakes of 0.47 ms / 40 admission nodes
-35.9 s: failover gateway-204 and 1 more      2 connections   0.70   9.75  10.46  10.46  the failover_timeout of 0.5 s + 3 client round trips of 66.1 ms
60.0 s: move gateway-[0-599]                   594 gateways  10.21  10.18  10.27  10.75  the schedule of 10 s + 3 client round trips of 68.6 ms
75.5 s: drain gateway-[0-30]                    31 gateways   0.47   6.36   7.20   7.55  6.1 client round trips of 76.2 ms at 30% loss
87.5 s: move gateway-40                          1 gateways   1.20  15.77  15.77  15.77  the schedule of 1 s + 3 client round trips of 68 ms
88.0 s: failover gateway-40                 493 connections   0.70   1.29   3.33   6.44  the failover_timeout of 0.5 s + 3 client round trips of 68.3 ms
100.5 s: failover gateway-380 and 3 more  2,863 connections   0.70   1.50   3.51   6.53  the failover_timeout of 0.5 s + 3 client round trips of 67.8 ms
104.6 s: failover gateway-555 and 3 more  2,271 connections   0.70   1.57   3.51   7.06  the failover_timeout of 0.5 s + 3 client round trips of 67.9 ms
112.5 s: move bulk                             168 gateways   0.41   0.28   0.40   1.42  2 hops x 3 client round trips of 68 ms
120.9 s: failover gateway-250 and 3 more  2,953 connections   0.70   1.74   3.77   6.71  the failover_timeout of 0.5 s + 3 client round trips of 67.8 ms
134.5 s: failover gateway-105 and 3 more  2,870 connections   0.70   1.59   3.53   7.04  the failover_timeout of 0.5 s + 3 client round trips of 67.5 ms

The last ones                             machine      s   work  loop running  loop waiting  steal  idle  round trip p50 / p99  sync p50 / p99  why
-36.0 s: logons
  node211                                     211  34.53  4,444           14%           11%    29%   43%          5.87 / 41.68    1.78 / 18.22  steal 29% (median 5%); sync p99 18.2 ms (median 5.0)
  node203                                     203  34.50  4,444           14%            7%     4%   67%         6.36 / 392.17     0.82 / 4.18  round trip p99 392.2 ms (median 57.1)
  node189                                     189  34.49  4,444           14%            9%    14%   56%          4.36 / 37.49     1.12 / 6.00  steal 14% (median 5%)
  node245                                     245  34.49  4,444           13%            6%     4%   67%          3.88 / 36.96     0.79 / 4.36  no outlier: waiting for others
  node237                                     237  34.49  4,444           14%            7%     1%   69%          3.10 / 29.36     0.84 / 2.47  no outlier: waiting for others
-35.9 s: failover gateway-204 and 1 more
  gateway-204                                  84  10.46      1           41%           34%    53%    8%         1,820 / 4,429   8.09 / 100.95  steal 53% (median 6%); cores 92% busy; round trip p50 18
60.0 s: move gateway-[0-599]
  gateway-494                                  54  10.75     83           27%           34%    15%   29%         13.63 / 65.54    1.51 / 11.69  steal 15% (median 3%)
  gateway-34                                   74  10.66     80           30%           36%     7%   32%         10.81 / 41.94     1.29 / 6.37  no outlier: waiting for others
  gateway-536                                  96  10.62     83           29%           26%     1%   38%          6.52 / 35.39     0.71 / 2.21  no outlier: waiting for others
  gateway-426                                 146  10.62     82           28%           23%     0%   32%          5.51 / 22.54     0.76 / 1.79  no outlier: waiting for others
  gateway-321                                  41  10.60     86           27%           35%    15%   29%         14.42 / 71.83    1.72 / 15.51  steal 15% (median 3%); round trip p99 71.8 ms (median 32
75.5 s: drain gateway-[0-30]
  gateway-20                                   60   7.55    668           34%           27%     0%   32%         13.76 / 49.55     0.82 / 4.43  no outlier: waiting for others
  gateway-5                                    45   7.40    671           34%           34%     4%   27%         17.04 / 73.92     1.11 / 6.50  no outlier: waiting for others
  gateway-17                                   57   7.31    721           35%           25%     0%   35%          9.63 / 44.04     0.76 / 4.21  no outlier: waiting for others
  gateway-7                                    47   7.20    716           35%           28%     0%   36%         12.78 / 53.22     0.76 / 3.35  no outlier: waiting for others
87.5 s: move gateway-40
  gateway-40                                   80  15.77    623            5%            2%     4%   38%          5.60 / 34.60     0.97 / 8.51  fault: pause gateway-40
88.0 s: failover gateway-40
  gateway-40                                   80   6.44    493            3%            1%     1%   40%          4.72 / 41.42     0.94 / 8.51  fault: pause gateway-40
100.5 s: failover gateway-380 and 3 more
  gateway-220                                   -   6.53    746             -             -      -     -                     -               -  its host failed during the run
104.6 s: failover gateway-555 and 3 more
  gateway-555                                 115   7.06    586           18%           10%     0%   51%          3.46 / 11.40     0.66 / 3.50  its host failed during the run
112.5 s: move bulk
  gateway-450                                  10   1.42      2           28%           26%     1%   40%          3.93 / 15.05     0.60 / 1.16  more work (median 1)
  gateway-40                                   80   1.32      1           22%           28%     5%   33%          7.24 / 34.28     1.25 / 4.05  no outlier: waiting for others
  gateway-406                                 126   0.95      1           27%           32%     4%   33%         12.65 / 28.12     1.31 / 5.07  no outlier: waiting for others
  gateway-517                                  77   0.72      1           33%           31%     2%   32%          9.76 / 23.48     1.13 / 3.16  no outlier: waiting for others
  gateway-422                                 142   0.70      1           29%           36%    14%   28%         11.80 / 37.71     2.42 / 6.45  steal 14% (median 2%)
120.9 s: failover gateway-250 and 3 more
  gateway-250                                 130   6.71    734            9%            3%     0%   87%          4.65 / 12.64     0.77 / 8.20  its host failed during the run
134.5 s: failover gateway-105 and 3 more
  gateway-425                                 145   7.04    698           26%            7%     0%   53%          3.70 / 73.40     0.70 / 6.45  its host failed during the run; round trip p99 73.4 ms (

Single requests (ms, p50 / p99)                 own delay  handoff duration    other orders  order limit  UDP round trip  lost probes    4 KiB sync
-36.0 s: logons                           394.26 / 25,501                 -               -        12.07   5.60 / 234.88        1,463  0.86 / 17.56
-35.9 s: failover gateway-204 and 1 more   9,798 / 10,494                 -               -        13.29   6.13 / 130.55        1,387  1.03 / 18.48
0.0 s: before the first event                           -                 -  30.41 / 192.94        19.69    9.31 / 76.55           35  1.07 / 17.04
60.0 s: move gateway-[0-599]               30.41 / 136.31   222.30 / 476.05  29.36 / 125.83        18.16    8.59 / 47.71            5  0.99 / 11.21
75.5 s: drain gateway-[0-30]               82.31 / 666.89    387.97 / 1,627  71.30 / 771.75        33.39   16.19 / 89.65            4  1.02 / 14.88
87.5 s: move gateway-40                    55.05 / 905.97   308.28 / 15,502  28.31 / 104.86        16.96    8.00 / 58.98            4  0.97 / 11.80
88.0 s: failover gateway-40               629.15 / 968.88                 -   29.36 / 96.47        17.49    8.26 / 57.41            2  0.98 / 12.98
100.5 s: failover gateway-380 and 3 more   534.77 / 1,149                 -   28.31 / 96.47        16.54    7.80 / 59.51           58  0.95 / 10.09
104.6 s: failover gateway-555 and 3 more   591.40 / 1,686                 -   28.31 / 88.08        16.74    7.90 / 54.53          250   0.94 / 9.24
112.5 s: move bulk                         41.16 / 115.87   187.70 / 708.84   28.31 / 79.69        17.04    8.03 / 40.89           64  0.99 / 10.55
120.9 s: failover gateway-250 and 3 more   562.04 / 1,107                 -  27.26 / 130.02        16.49    7.77 / 64.75          321  0.96 / 15.47
134.5 s: failover gateway-105 and 3 more   616.56 / 1,036                 -  27.26 / 121.63        15.88    7.47 / 81.26          478  0.94 / 14.81

Handoffs of each phase        requested  committed  aborted  refused  unresolved  overlapped
60.0 s: move gateway-[0-599]     49,341     49,341        0        0           0          12
75.5 s: drain gateway-[0-30]     20,359     20,359        0        0           0           0
87.5 s: move gateway-40             623        224      390        0           9           0
112.5 s: move bulk                  200        200        0        0           0         100

Event loops up to the 90%                        of  computing  system calls  waiting for a core  asleep  log and other threads
-36.0 s: logons                               nodes        18%           10%                 17%     55%                    17%
-35.9 s: failover gateway-204 and 1 more      nodes        14%           10%                 20%     57%                     3%
0.0 s: before the first event                 nodes        15%           10%                 26%     48%                     2%
60.0 s: move gateway-[0-599]                  nodes        18%           11%                 28%     44%                     3%
75.5 s: drain gateway-[0-30]                  nodes        22%           11%                 30%     37%                     2%
87.5 s: move gateway-40                       nodes         4%            1%                  2%     92%                     1%
88.0 s: failover gateway-40                   nodes        16%           10%                 25%     49%                     3%
100.5 s: failover gateway-380 and 3 more      nodes        16%           10%                 25%     49%                     3%
104.6 s: failover gateway-555 and 3 more      nodes        16%           10%                 25%     49%                     3%
112.5 s: move bulk                            nodes        17%           11%                 27%     45%                     3%
120.9 s: failover gateway-250 and 3 more      nodes        16%           10%                 25%     50%                     3%
134.5 s: failover gateway-105 and 3 more      nodes        16%           10%                 25%     49%                     3%
-36.0 s: logons                           terminals         8%            5%                  7%     80%                     0%
-35.9 s: failover gateway-204 and 1 more  terminals        18%            8%                 18%     57%                     0%
0.0 s: before the first event             terminals        15%           14%                 28%     43%                     0%
60.0 s: move gateway-[0-599]              terminals        15%           14%                 28%     43%                     0%
75.5 s: drain gateway-[0-30]              terminals        18%           17%                 33%     32%                     0%
87.5 s: move gateway-40                   terminals        15%           14%                 28%     43%                     0%
88.0 s: failover gateway-40               terminals        15%           14%                 28%     43%                     0%
100.5 s: failover gateway-380 and 3 more  terminals        15%           14%                 28%     42%                     0%
104.6 s: failover gateway-555 and 3 more  terminals        15%           14%                 27%     43%                     0%
112.5 s: move bulk                        terminals        15%           14%                 28%     42%                     0%
120.9 s: failover gateway-250 and 3 more  terminals        15%           14%                 28%     43%                     0%
134.5 s: failover gateway-105 and 3 more  terminals        15%           14%                 29%     42%                     0%

Cores of a machine up to the 90%               role  total  nodes  proxies  terminals  kernel and others  steal  idle
-36.0 s: logons                             servers   5.99   0.98     0.34       0.00               1.31   0.58  2.78
-35.9 s: failover gateway-204 and 1 more    servers   6.00   1.23     0.35       0.00               1.40   0.63  2.37
0.0 s: before the first event               servers   5.98   1.09     0.49       0.00               1.78   0.48  2.15
60.0 s: move gateway-[0-599]                servers   5.98   1.19     0.49       0.00               1.83   0.34  2.13
75.5 s: drain gateway-[0-30]                servers   5.97   1.39     0.61       0.00               1.83   0.31  1.82
87.5 s: move gateway-40                     servers   5.98   1.10     0.49       0.00               1.83   0.33  2.22
88.0 s: failover gateway-40                 servers   5.98   1.11     0.50       0.00               1.82   0.35  2.20
100.5 s: failover gateway-380 and 3 more    servers   5.98   1.10     0.49       0.00               1.83   0.32  2.23
104.6 s: failover gateway-555 and 3 more    servers   5.97   1.11     0.50       0.00               1.84   0.31  2.22
112.5 s: move bulk                          servers   5.97   1.12     0.50       0.00               1.84   0.31  2.20
120.9 s: failover gateway-250 and 3 more    servers   5.98   1.11     0.49       0.00               1.82   0.32  2.24
134.5 s: failover gateway-105 and 3 more    servers   5.98   1.10     0.48       0.00               1.90   0.31  2.20
-36.0 s: logons                           terminals   4.01   0.00     0.00       0.52               0.58   0.30  2.60
-35.9 s: failover gateway-204 and 1 more  terminals   3.97   0.00     0.00       1.03               0.95   0.38  1.62
0.0 s: before the first event             terminals   3.94   0.00     0.00       1.14               1.06   0.35  1.38
60.0 s: move gateway-[0-599]              terminals   3.93   0.00     0.00       1.16               1.08   0.26  1.44
75.5 s: drain gateway-[0-30]              terminals   3.97   0.00     0.00       1.40               1.20   0.43  0.94
87.5 s: move gateway-40                   terminals   3.93   0.00     0.00       1.18               1.08   0.24  1.44
88.0 s: failover gateway-40               terminals   3.94   0.00     0.00       1.19               1.06   0.24  1.45
100.5 s: failover gateway-380 and 3 more  terminals   3.93   0.00     0.00       1.18               1.09   0.23  1.43
104.6 s: failover gateway-555 and 3 more  terminals   3.93   0.00     0.00       1.18               1.07   0.22  1.46
112.5 s: move bulk                        terminals   3.91   0.00     0.00       1.19               1.10   0.20  1.43
120.9 s: failover gateway-250 and 3 more  terminals   3.93   0.00     0.00       1.18               1.09   0.20  1.46
134.5 s: failover gateway-105 and 3 more  terminals   3.93   0.00     0.00       1.15               1.16   0.22  1.40
```

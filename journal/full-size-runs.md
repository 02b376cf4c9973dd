# Making the main job run at full size

[full-size-baseline](full-size-baseline.md) has the failure that this work started from.

## Questions for many machines

One machine cannot answer these, because it has neither the cores nor a network whose delay follows the number of datagrams.

1. On 42 machines: does the wide drain finish once no iteration scans the cluster, and what does each change of load control gain there?
2. At a tenth of the size: does the venue run with account state?
3. On 256 machines: does `coldwater.toml` move its 20,000 connections in 10 s with exact final offsets, with and without account state, and where does the time go?

## The three full-size runs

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

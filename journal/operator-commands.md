# Status in one request, rollouts and lost domains

## Status

**Problem.** `hst ctl status` made a TLS handshake with each node, which took over a second for 640. Scripts and tests act on its answer right after a change, so it must not be stale.

| Option | Verdict |
|---|---|
| Nodes push their status, and the controller answers from memory | Rejected by reasoning. It is the fastest, but `under_replicated_count` would be 0 for a heartbeat after a crash, and a rollout would restart the next domain |
| The controller gathers all answers, and sends one | Rejected. It needs state and a timeout for each query, and the command could parse nothing until the end |
| **The controller relays each answer, without state** | Chosen. The command asks silent nodes itself, which is also its path without a controller |

`bench/controller_scale.py --controllers 3`, alternately, on 32 cores with load averages of 78 to 315. An idle machine was not available. One run of the new code printed nothing, probably because it timed out waiting for the machine, so I added a last one.

| Seconds | Before, three runs | After |
|---|---|---|
| All ready | 6.90, 6.44, 5.66 | 5.44, 5.57, 6.52 |
| `status`, median | 1.43, 1.80, 0.98 | 0.159, 0.141, 0.152 |
| `move` | 0.146, 0.200, 0.124 | 0.156, 0.131, 0.160 |
| `revoke` | 0.133, 0.191, 0.119 | 0.167, 0.132, 0.135; one took 0.51 |
| Takeover | 1.85, 1.99, 1.87 | 1.92, 1.65, 2.13 |

Only `status` has changed. Single runs with one controller at a load of about 50: the start took 3.8 to 6.9 s, and the restart of that controller 2.4 to 3.0 s (3.9 s at a load of 150).

| Step, at a load of about 50 | `status`, ms | CPU of the command | CPU of the controller |
|---|---|---|---|
| The relay alone | 170 | 102 | 66 |
| The reply follows the JSON object unescaped, and omits default values; text output builds no JSON rows; credentials load once. I did not time these singly | 128 | 69 | 52 |

**What stands in the way of 0.1 s.** Any command takes about 63 ms: 16 to load the program, and the rest for the cluster file, TLS and the members. The kernel has 58% of the controller's time, mostly to wake 640 processes of the same machine.
Sending the query with the subscription would overlap the two. The start's profile has 45% in the kernel, 16% in libcrypto, 6% in the dynamic loader and 21% in `hst`.

## Sessions

A page is a range of the session table's slots, so a node keeps no cursor. With 50,000 connections and 5,000 orders/s, pages of 100 listed all in 2.1 to 2.7 s, and added about 500 iterations of over 1 ms; up to 12 exceeded 10 ms on the busy host.
I then halved the page, and did not measure again. A status or a scrape still visits every session to count the owned ones.

## Rollout

- **Values reach the command through its environment.** Placeholders in arguments were my first plan, but `ssh` and `sh -c` parse arguments again, and a failure domain is any text.
- **It drains first,** although SIGTERM moves connections too. The command may be a reboot, and a SIGTERM gives up after 30 s.
- **A new process has a new `start_id`.** In a container its PID is the same.
- **An error leaves the step's nodes drained.** An undrain would send connections to a program that may be broken.
- **A lost connection stops nothing.** Among 400,000 terminals, some always die during a drain.

One run with 12 nodes in three domains, 6,000 terminals and 12,000 orders/s took 11.8 s. All 437,654 orders were answered, and no connection failed.

## Lost domains

Forcing each log is not enough, because no domain commits alone while the directory has another. The command therefore removes the nodes first.
My first version returned before the members had noticed that the idle owners were gone, and left their accounts blocked. A node outside the directory now counts as silent at once, and its log is sealed without `seal_timeout`. With three domains, that took the test from 33 s to 6 s.

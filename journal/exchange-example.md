# Orders and fills between a gateway and a matching engine

**Problem.** A handler runs before its record commits, and a fill can arrive while its session is frozen, has moved or is being resumed.
The example must still match each accepted order once and deliver each fill once, with only the public API.

| Question | Options (reasoned, not built) | Choice |
|---|---|---|
| How orders reach the engine | The handler sends them; or the feed | The feed. After a crash, a handler can run again on another node |
| Who tracks delivered fills | The engine, by acknowledgements; the gateways, by forwarding undelivered output; or a count in the session's state | The count. It commits with the written bytes, so a handoff and a resume need no code of their own |
| The link to the engine | TCP subscriptions; or long polling over UDP | UDP. A request is idempotent, so there is no framing, reconnection or unsubscription, and one outstanding request is the backpressure |
| Engine restart | Read the feed from its start; or a journal with the cursor | The journal. The feed has no order across connections, so a second reading could produce other trades |

## 100 destroyed gateways

Six traders send 100 orders/s each to one admission node and three gateways. The test waits until no log is under-replicated, kills a
trader's gateway and deletes its log directory. The machines were shared, so the durations only indicate the causes. Three kills had passed
from the first run; each failure below was the 60 s timeout of the wait for the repair.

| Run | Result | Cause |
|---|---|---|
| 30% loss | Failed after about 20 kills | Not established |
| No loss; 30% loss | Failed after 69 and 55 kills. From kill 17 on, most repairs took 6 s instead of 1 s | A trace showed that the catch-up of the restarted member filled the link, so a repair message was dropped and its sender waited 5 s |
| 30% loss | Failed after 67 kills. Some repairs took 10 s | A status was refreshed only by the next idle round. That does not explain the timeout |
| No loss; 30% loss | Passed with 106,747 orders; failed after 94 kills | A repair part that arrived twice left a stale extent. The holder claimed the entries behind it, but every read returned none |
| 30% loss, with that fixed | Passed: 211,027 orders and 290 resumes; the longest repair took 13 s | |

**Wrong guess.** The timeouts were first attributed to the copy rate, because an emptied node receives its whole history again. Only a trace
of each part showed the same empty read once per second. That defect may also have caused the earlier timeouts.

**The checker can fail.** A gateway that omitted one fill per session, and one that recorded rejected orders, each failed a process test.
Unit tests apply eleven wrong histories to the checker.

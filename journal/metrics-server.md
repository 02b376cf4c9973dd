# The metrics server

## Problem

cpp-httplib ran with one worker, so one idle TCP connection delayed `/healthz` by its 2 s read timeout. Its accept queue had no bound, so
clients could use every descriptor that the log needs for its next segment. Each request also posted one rendering to the trading loop.

## Options

| Option | Assessment |
|---|---|
| More workers | N idle connections still block N workers, and the descriptors stay unbounded. Not built |
| Render periodically into a cache | It costs CPU on an idle node, and `/healthz` no longer shows that the loop answers now. Not built |
| Non-blocking sockets on the trading loop | A connection flood would take that loop's time. Not built |
| A second `EventLoop` on its own thread | Chosen. It parses only a request line |

Requests that arrive before a rendering starts share it, so no response is older than its request. The next rendering waits for 100 times the CPU
time of the last. Elapsed time would turn one preemption of 50 ms into 5 s without metrics.

A port conflict used to end the node. A gateway that cannot restart because of its monitoring port harms trading, so it now logs and retries.

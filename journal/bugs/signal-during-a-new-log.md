# A signal was lost while a node replaced its log

**Found by** a model reading the code; an independent model testing under faults reproduced it.

**Symptom.** SIGTERM just after a node had found its log sealed was lost, or killed the node without a drain. SIGHUP could end it too.

**Cause.** Each incarnation owned the signal handlers and their pipe. Unread signals went with the pipe, and between two incarnations the default action applied.

**Fix.** The process owns a `SignalPipe`, which each incarnation watches in turn. A reload that SIGHUP has started is repeated by the next incarnation.

**Test.** `test_sigterm_stops_node_that_replaces_its_log` in `tests/regression`.

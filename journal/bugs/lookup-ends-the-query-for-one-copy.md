# A lookup ended the query for a single copy

**Found by** CI: `audit_orders_test` reported an unknown final offset although no log was damaged. It passed on idle cores, and failed 5 of 30 runs on busy ones.

A client whose owner is silent for 1 s also asks an admission node, which looks the log up at the controller. With one copy, a node that holds nothing answered unknown, which was meant for an owner with an empty disk.
The client took that as final, although the owner restarted a second later with the exact offset. The audit saw it only if a terminal closed just before its gateway's crash.

A node that knows from the controller's record that others hold the log now leaves the query pending. No offset was wrong.

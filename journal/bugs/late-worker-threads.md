# A thread limit could end a running node

**Found by** a model that reviewed the code's assumptions.

**Symptom.** A thread limit that was reached after the start ended the node at a feed read, a handshake or a SIGHUP.

**Cause.** Workers started their thread with their first task.

**Fix.** Each worker starts its thread when it is created. The thread for host names, which a directory change can first need, logs a failure and is retried at the next change.

**Cost.** A few idle threads. A node that replaces its sealed log starts its threads again, as a restart does.

**Test.** `test_running_node_starts_no_thread` in `tests/regression`.

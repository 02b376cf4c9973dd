# An unread terminal stopped a node

**Found by** an independent model testing access and configuration.

**Symptom.** With stderr on a pseudoterminal that nobody read, the event loop blocked after about 80 log lines.

**Cause.** The node polled stderr before each line. A terminal polls as writable while it has any room, and the write then waits for the rest.

**Fix.** The thread that writes to files also writes to terminals. The process's exit still waits for the line that was begun.

**Test.** `test_unread_terminal_does_not_stop_node` in `tests/regression`.

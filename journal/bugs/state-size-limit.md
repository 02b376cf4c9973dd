# An accepted state size kept every node from starting

**Found by** an independent model testing the transport.

**Symptom.** `hst init` accepted `max_application_state_size = "16MiB"`, and each node then exited with a message about a value that was not in the file.

**Cause.** A handoff carries the state and the queued output, and their sum is limited to 16 MiB. Only the endpoint checked that.

**Fix.** The cluster file's reader checks the sum, and names the line and both keys. A larger limit would have changed the peer protocol.

**Test.** `test_impossible_state_size_names_file_and_key` in `tests/regression`.

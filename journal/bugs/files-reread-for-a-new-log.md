# A long pause made a node read its files again

**Found by** an independent model testing access and configuration.

**Symptom.** A running node tolerated a typing error in the cluster file. After a pause beyond `liveness_timeout` it exited with status 2, after which systemd does not restart it.

**Cause.** Each incarnation loaded the cluster file and the credentials as a new process does.

**Fix.** An incarnation takes the settings, the credentials and the last members from its predecessor. Changed settings therefore apply only after a real restart.

**Test.** `test_new_log_needs_no_valid_files` in `tests/regression`.

# CI had no check of an upgrade from 2aa85e4, of leaks, or of the node under a sanitizer

**Found by** a model reviewing which checks CI runs.

**Cause.** `scripts/test-upgrade.sh` builds three releases from the git history, and the audit's leak check needs ten minutes. The sanitizers ran on the node and the C API only with `--all`.

**Fix.** CI has these checks. Each failed on the planted violations in its row, which were not committed.

| Check | Planted violation |
|---|---|
| `test_upgrade_keeps_stored_accounts_session_events_and_cursor` starts a cluster on files that 2aa85e4 wrote | A restored account loses its count; the feed omits a `session_start` |
| `LeakTest.HeapStopsGrowingWithEndedSessions`, in virtual time | A vector gains 16 bytes for each session |
| `test_nodes_keep_no_descriptor_of_finished_requests` | Each SIGHUP opens a file |
| Both clusters, under AddressSanitizer and UndefinedBehaviorSanitizer | Each SIGHUP leaks 16 bytes, or reads freed memory |
| `c_api_test`, under the same | Each `hst_write()` leaks 16 bytes |

`AccountUpgradeTest`, which is not in CI, failed on both violations of the first row.

A first `LeakTest` compared three rounds and failed without a leak: the history of handoff attempts grows until it has 1,024 entries. The test now doubles the sessions until a round adds nothing.

**What remains.** No node or client of an earlier release runs in CI, because that needs the git history and another build. `LeakTest` has no log, whose memory grows without retention.
ThreadSanitizer runs on the node only with `--all`.

## Tests that had not been seen to fail

We disabled parts of six fixes in 29 ways, one at a time: the history exchange, the drain witness, the end of an expired log, the account blockers in the status, the exchange's fill outbox and the close of a frozen session.
Their tests failed for all but one. `FillOutboxTest.RunningSessionKeepsItsFillsThroughAStall` stalled for one minute, which had become shorter than the timeout that it tests. It now stalls for two.

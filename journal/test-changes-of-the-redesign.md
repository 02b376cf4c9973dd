# Strictness of the tests since 2217f52b

A model that wrote none of the changes read every removed or changed line of `git diff -M b69bdde8 main -- tests sim scenarios model`. b69bdde8 itself changes only paths.
The question for each test was whether the promise that it protected is still tested as strictly. No scenario file or model of 2217f52b lost a line, and no test got another seed. The `server` and `accounts` suites draw differently for the same seeds, and check more.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `HeavyLossTest.CommitsNeedNoRetransmissionWhilePeerLinksBatch` | Its workload changed from a queue of 20 ms to a distance of 20 ms, because the new redundancy budget sends no copies into a queue. With the original workload the p99 is 144 ms, and the limit is 60 | Both run. The original is an expected failure and a known issue |
| `CtlAndTheFeedRejectARevokedNodeIfTheyStartWithoutEtcd` | Without a controller, `hst ctl status` now warns instead of rejecting a revoked node. The test asserted the warning | A loss of the product. `test_ctl_rejects_revoked_node_without_a_controller` is an expected failure and a known issue |
| `test_only_new_nodes_on_new_machines_start_no_empty_account` | It became a plain test, but the controller survived the replacement of all machines, and any failed logon passed | It requires the nodes' refusal. With a new controller the accounts still start empty, which is again an expected failure |
| Upgrades from e07677a, 2aa85e4 and 2217f52b | With the mixed clusters went two promises that need none: new clients on released nodes, and released consumers on upgraded nodes | Restored. They pass with 2217f52b; the two older programs were not built for this check |
| `test_older_store_restores_no_cleared_override` | It watched for 3 s instead of 10 | 10 s; passes |
| `NodeTakesNoAddressesFromASavedListThatLacksIt` | Its replacement tests another branch of the filter | Both are tested; passes |
| `ConcurrentWritersLoseNoChange` | Deleted with the file store | `test_concurrent_commands_lose_no_change`; passes |
| `FingerprintsIgnoreCaseAndRangesKeepLeadingZeros` | The importer's test had neither leading zeros nor an account's letter case | Added; passes |

## Changed with the product, and accepted

| Test | Change | Why it is accepted |
|---|---|---|
| `OverloadedDrainTest.DoesNotIdleBehindDistantClients` | The limit rose from 3.5 to 4.5 s | A default drain is now paced over 3 s instead of 0.6, so this drain is slower by design, and the changelog says so. The allowance beyond the schedule fell from 2.9 to 1.5 s, and the defect behind the test took 6.4 s. An explicit duration of 0.6 s is no substitute: it took 3.8 s, with a p99 of 2.1 s |
| `FirstMovesOfAnUnpacedDrainStartTogether` | Deleted | Four tests of the new pace replace it |
| `GatewayOpensItsLinksOnceADrainWouldNeedNearlyAll` | Deleted with the background pass | `LinksOpenShortlyBeforeTheirScheduledMoves` tests its replacement |
| The simulator's "it cannot resume" | It excuses a terminal that missed a shutdown's CLOSE, which [2217f52b fails too](bugs/unseen-shutdown-close.md) | That close is documented. The excuse applies only if the server's history shows that this connection's session ended as `kClosedLocally` in a run with a shutdown. A terminal that received the CLOSE was always excused |
| The simulator's `convergence` check | With accounts, its 20 s extend to two thirds of a terminal's cut after that cut's end | The limit contradicted a [designed backoff](bugs/convergence-check-and-backoff.md), which is now a known issue. Only cuts above 30 s change it. **Looser than necessary:** such a run extends it for every account, and not only for that terminal's |
| `SessionEndTest`'s row "finish after the terminal's" | Replaced by the opposite assertion | Both are newer than 2217f52b, and the present one has that release's behavior |
| `wide_lossy_drain`, which is newer than 2217f52b | Its setup gathers the terminals in six waves, because [one burst failed](bugs/wide-drain-setup-burst.md) | The drain, its loss and its limits are the same, and `drains.connection_count` still requires all 666. **The burst was a real weakness that no test covers now**, so it is a known issue |
| `MoveTest.ShutdownWithoutATarget...` (2851b45a) | Its 15 s cover the two shutdowns, and no longer the directory change between them | As strict for its promise, by reading. The limit still applies to the sum of both shutdowns, each timed from before its signal, so one wait for the 30 s drain timeout fails it. The faults and other assertions are the same. 2217f52b timed two direct requests there, which never waited for the killed node. **The change now waits up to 6 s for that node**, which this test no longer bounds, so it is a known issue |
| `ResumeQuorumTest` | Picks one of 12 connections | The first member depends on the connection ID. The faults and assertions are the same |
| Starts and drains while etcd is down | They now wait or fail | The documented price of reading before serving. The tests still require that orders, logons and handoffs continue, and now also without the controller |
| `CtlFailsIfANodeCannotSaveTheChange` | `revoke` instead of `drain` | A restarted node gets its mark from the controller, which `AnAcknowledgedChangeSurvivesACrash` tests with a crash of every process |
| The audit's `revocation_with_*_directory` | The store is deleted, old or invalid instead of the file | Stricter: the old store is a real earlier copy, and the fault is repeated at the power loss |
| `check_refusal()` of another cluster's directory | Ignores `view.*` | No existing file may change, as before. The node adds its view before it refuses |
| Upgrades count connections with orders | A logon during the stop can fail | Every byte is still compared, and every failed logon needs a final offset |
| `test_undrain_clears_the_state_of_a_removed_gateway` | The removal itself clears it | The test now also adds the node again and moves an account there |
| `OldDiskWithTombstonesOfAnEarlierRelease...`, `HandoffFixture` | They produce the earlier release's state without a store version | The same state and assertions |
| `SeveralHostsShareARunAndOneResumes` | Each host's output is searched for its own restarted node | Both restarts are still awaited |
| `RedundancyBudgetTest` | New inputs, five more rows | The expected values of the eight earlier rows are the same |
| `faults_test` | Four shards of 8 cores instead of one serial run | The same scenarios, with less spare CPU |
| `hst_load`'s traders | A probe order at each PREPARE | More load, as in `hst terminals` |

9978740f fixes the [defect](bugs/shutdown-beside-closed-log.md) that the shutdown test found in 5 of 110 runs, and changes no test. A regression would thus pass most runs.
By reading, each `storage_unavailable` also renews the time of the retained `shutting_down`. If a gateway restarts within 1 s of its last refusal and has no log group yet, it counts as stopping for as long as those refusals continue.
The other gateway can then close its connections after 5 s instead of waiting for it. This has not been observed. A target that itself answers `shutting_down` after closing its log would need no such inference.

## Deleted with their mechanism

| Tests | The promise is now tested by |
|---|---|
| `file_store_test`, `local_changes_test`, `revocation_votes_test`, `copied_revocation_test`, `DrainFromAnotherCopyOfTheFilesSurvivesADeployment`, the two tests of `revocations-unknown`: an old, empty or damaged copy undoes no command | `tests/unit/controller`, `hst_sim --suite controller`, `directory_cases.py`, `empty_disk_cases.py`, `NodeGetsTheRevocationsThatItHasLostOrMissed`, and `tests/unit/migration` for the files of earlier releases |
| `etcd_store_test`, `etcd_retry_test`, `etcd_member_test`: TLS, late and repeated transactions, paused members | `tests/unit/metadata`. Watches are gone |
| `test_drain_keeps_its_marks_while_another_node_delays_their_save`, `PublishKeepsAnUnrevoke...` | No unsaved mark exists, and `publish` copies no revocation |
| `EarlierToolTest`, two tests of store version 1, rolling upgrades | Nodes of different releases no longer link. Rolling restarts of one release keep their tests |

Expected failures that became plain tests with the same fault: an isolated majority with read-only credentials, a missed second drain, and the revocations that a restored etcd lacks.

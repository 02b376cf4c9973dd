# Strictness of the tests since 2217f52b

A model that wrote none of the changes read every removed or changed line of `git diff -M b69bdde8 main -- tests sim scenarios model`. b69bdde8 itself changes only paths.
The question for each test was whether the promise that it protected is still tested as strictly. No scenario file or model of 2217f52b lost a line, and no test got another seed. The `server` and `accounts` suites draw differently for the same seeds, and check more.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `HeavyLossTest.CommitsNeedNoRetransmissionWhilePeerLinksBatch` | Its workload changed from a queue of 20 ms to a distance of 20 ms, because the new redundancy budget sends no copies into a queue. With the original workload the p99 is 144 ms, and the limit is 60 | Both run. The original was an expected failure until the [budget was corrected](handoff-delay-causes.md), and passes again with its workload and limit |
| `CtlAndTheFeedRejectARevokedNodeIfTheyStartWithoutEtcd` | Without a controller, `hst ctl status` now warns instead of rejecting a revoked node. The test asserted the warning | A loss of the product. `test_ctl_rejects_revoked_node_without_a_controller` is an expected failure and a known issue |
| `test_only_new_nodes_on_new_machines_start_no_empty_account` | It became a plain test, but the controller survived the replacement of all machines, and any failed logon passed | It requires the nodes' refusal. With a new controller the accounts still start empty, which is again an expected failure |
| Upgrades from e07677a, 2aa85e4 and 2217f52b | With the mixed clusters went two promises that need none: new clients on released nodes, and released consumers on upgraded nodes | Restored; the second was later withdrawn, as below. They pass with 2217f52b; the two older programs were not built for this check |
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

# The journal, chunks, spans and records of logs

A model that wrote none of these changes read the changed tests in `git diff -M a8daa6be fb916e5c -- tests sim/venue scenarios`, and compared the names of all tests.
**It built and ran nothing.** It compared most deleted files with their successors by test name, and those of repair by their assertions too. No existing scenario file changed.

## Weaker

| Test | What was lost | Remedy |
|---|---|---|
| `CheckpointTest.ChangeOfMembersWritesTheTableInSmallCommits...` | Its limit of 256 KiB applies to `*.segment` files, of which there are none, so that assertion always passes | **Done** in 6365b687: it measures `journal-*`, and requires a size above 0 |
| `limit_cpu` in a scenario | That it explains a failover is right, because an ejection causes failovers by design. But it counts as a pause, so from two thirds of `liveness_timeout` on it also explains a timeout of a class without a `failover_timeout` | **Done** in 6365b687: it counts as a cut between servers |
| `scenarios/recovery.toml` | It limits all gateways for 18 of its 20 s and has no `[expect]`, so any number of failovers by overload now passes | **Done** in 6365b687: it expects `connections.failed = 0` |
| The simulator's ejections | They are a new fault, and every check of bytes and final offsets still applies. But one ejection excuses every later failover on any node, and with accounts every close, in a run that had no such excuse before | **Done** in "Excuse only the failovers of an ejected node, and shed load in the simulator" |
| `test_snapshot_omits_output_that_idle_sessions_have_saved` | The limit rose from 3 MiB for a file to 12 MiB for a journal that takes 2.3. The defect's 24 MiB still fail it, but one session's 6 MiB pass | **Done** in 6365b687: 6 MiB |
| `GroupPropertyTest` | 150 seeds instead of 300. The other 150 ran with compaction | **Done**: 300 seeds |
| `archive_gap_test`, `archive_replay_test` | They went with the writer of segments, but the reader still infers commits in released archives. `ConversionTest` has one intact archive | **Done:** `ReleasedArchiveTest`, which found [two regressions](#released-archives) |
| `ReplayDoesNotTakeDeletedSegmentsForExpiredOnes`, for segments | `MissingChunkBeforeTheJournalIsReported` covers only chunks | **Done:** the same |
| `EjectionTest.TerminalsLeaveAGatewayThatCannotHandOff` | Its CPU share rose from 0.1 to 0.112 after a failure, which restored the slowdown of 29 that the harness derives from the steady CPU use. Even so, 3 of 40 seeds missed the limit, and the test runs one | **Done:** 5302b5d3 changes the product, and restores 0.1 |

## Promises of 2217f52b that were withdrawn

The changelog has a step for each.

| Promise | Deleted tests |
|---|---|
| A drained node still votes where no other node can, so a cluster of three survives a further failure | `DrainedNodeVotesAgainAfterItsRestart`, `DrainedNodeReplacesAFailedMember...`, `StopsOfDrainedNodesDoNotLowerTheQuorumSize`. In return, five expected failures of removals pass |
| Released consumers read upgraded nodes | Two assertions of the upgrade tests, and `ConsumerOfEventsWaits...OlderNode` |
| The return of a log after a final skip sets `has_skipped_records` | `NextRunReportsAReturn...`, and three assertions of `SkipBecomesFinal...`. **It is a known issue now** |
| The replay of a new disk is uncertain until it knows its earlier logs | `ReplayOfANewDiskIsUncertain...`. **It is a known issue now** |

## Changed with the product, and accepted

| Test | Why it is accepted |
|---|---|
| The five `...UnsafeToRemove...` and `...MakeTheRemovalOfAnotherSafe` tests of `DrainedQuorumTest`, `two_drained_nodes_test`, `removal_cases.py`, `test_drain_of_half_of_every_group_is_refused` | They required a warning that a drained node is needed. The successors remove it and require a commit, which is stricter. A node that is still needed must stay `draining` and exit with status 1 |
| `test_simultaneous_drains_*`, `test_drain_counts_the_marks_of_another_operator` (6365b687) | The same race and stale files, at the new limit: two nodes of five can now commit, so the refused drain is the one that would leave one |
| The audit's `unheard_member_*` and `machines_staggered_start` (316ffd52) | Their setup erases every disk to get a new cluster, and now resets the store too. Without that, the feed rightly reports lost logs. The faults after it are the same, and `silent_owner_drained_voters` lost its exception |
| `CopyStatusTest.DrainWaits...`, `FailureDomainTest.DrainedMachineStays...` | Stricter: no drain ends while it would leave one copy or one domain |
| `CopyStatusTest.ClosedGenerationCounts...` | The same promise, reported by the restarted node |
| `OldDiskCannotSealALogAgain...` | The variants without restored tombstones have no equivalent. `FormerMemberGetsTheRecordAgain...` and the rollbacks of the store in `RandomFaultTest` cover the records |
| `PausedOwnerRegainsItsLogFromOtherMembers` | The order is still due within 1 s. Only the return of the members waits for the controller's link |
| `ExpiryDuringMoveTest`, `OldDiskTest`, `PausedMemberMisses...` | Only their preconditions changed. The last no longer asserts that the member has missed released entries; `StateTransferTest` forces that |
| `BlockedRetentionTest`, `EarlierStartsTest`, `NewConsumerDeliversExactly...`, `ring_worker_test` | Stricter |
| `RandomFaultTest`, `FaultInjector`, the `lifecycle` suite | Further faults, which justify no failure. The seeds draw differently |
| The drains and changes of `replica_count` with one copy | A refusal became a success, after which the order must be in the feed |
| `OneOrderCostsOneSyncWithOneCopy` | It allows 2 further syncs in 20, and `OneCopyTest` requires exactly one |
| `test_unmarked_directory_of_another_cluster_is_refused` | It passes, but its directory now has the new format. It shows nothing about a released one, so the known issue stays |
| `RestoredBackupHasItsRecords...` | It deletes the store, as the manual says |
| `disk_fault_test`, `delivery_log_test`, `recovery_property_test`, the audit's disk faults | The same faults at the journal's offsets, with further assertions. `SuccessorsChunksOutlive...` expects the true offset instead of unknown. `RetentionBySize...` has four times the limit and far more data, and bounds bytes instead of files |
| `DirectoryNeverExceedsRetentionSize...` | The same upper bound. It no longer requires that the bound is reached |
| `retention_cases.py`, `FullDiskStartTest` | The same outcomes on chunks. The restore from an archive now compares every byte |
| `AbsentHolderIsReported...` | After 6 s instead of at once, which is a known issue |
| `GrowsWhileUnreachableNodesCanCommitAlone`, `RemovedNodeBlocksOnlyIf...`, `NewRecordNeedsNoTimer` | No log commits without a record, a seal replaces the announcement, and no node writes an unreplicated log |

## Deleted with their mechanism

| Tests | The promise is now tested by |
|---|---|
| `compaction_test`, `expiry_order_test`, `concurrent_expiry_test`, `expired_generation_test`, `closed_snapshot_test`, `large_snapshot_test` | `tests/unit/chunks`, `tests/unit/journal` and `RetentionTest` |
| `snapshot_size_test` | `CheckpointTest`, `StateTransferTest` and `TableSizeTest` |
| `storage/repair_test` | `tests/unit/log_repair` and `SpanKeeperTest`. `BackgroundTest` replaces the pacing at half duty, but not for a disk |
| `history_exchange_test`, `witness_test`, `completeness_test`, `lost_entries_test`, `undetected_loss_test`, `expired_end_test`, `expired_uncertain_end_test`, `upgraded_disk_test`, the tests of the announced last record | `LogRecordTest`, `LogRecordsTest`, `CursorAheadOfAllNodesIsNamed...` and `test_feed_is_incomplete_without_nodes_that_had_a_lower_replica_count` |
| `OpensFormatVersion1` and `2`, `NewerFormatVersionIsRefused`, `SpareKeepsUpWithSlowSyncs` | `ConversionTest`, `LaterFormatIsRefused`, `NewFilesKeepUpWithSlowSyncs` |

## Last changes

The third reader, below, accepts all three. The control is long enough: with ejections on, 8 pauses caused one in 3 of 3 runs. The first is a larger fault for a higher threshold, so a gateway that pauses for 0.5 s is no longer promised an ejection.

| Test | Change | Reason |
|---|---|---|
| `test_slow_gateway_is_ejected_until_an_undrain` and its control | Pauses of 1 s instead of 0.5 s; the control has 8 instead of 12 | An ejection now needs a delay of 400 ms, so the old fault was at the threshold, and took from 5 to 31 s |
| Under the sanitizers only | 250 seeds instead of 500 for `machines`, `server` and `accounts`, and 25 for each `RandomFaultTest` | The stage's time. The release build runs all seeds |
| `LifecycleTest`, both cases that restart a host | They also wait until each killed process has no thread left | A node without a command line still held its lock, so the next one rightly refused to start |

# Messages, session ends and warm gateways

A model that wrote none of these changes read the changed and deleted lines of `git diff -M 63dcdc81 main -- tests sim scenarios model loadtest/report`. It did not read added files. No scenario file of 63dcdc81 changed.

## Released archives

We ran the 16 deleted cases against the libraries of 2217f52b, and saved each directory. The present reader differed in two:

| Case | 2217f52b | Before the fix | Cause |
|---|---|---|---|
| `reference_to_lost_segment` | Entries [2, 30) | [4, 30), with the gap reported | After an unreadable extent, replay and the converter continued at its end, past the start of another disk's copy |
| `expired_gap_without_archive` | No damage | Expired entries were damage | Every segment counted as archived if an archive was configured |

Both are fixed. `other_term_after_gap` was that release's expected failure; it has the same result, and is a known issue.

## Weaker

| Test | What was lost | Now |
|---|---|---|
| The model `processes` | Its assertion of an intact copy excepts a disk that returns after its empty replacement has voted | The earlier model gave that disk a verdict which the code never gave, so the code lost nothing. The exception is needed, as its witness shows, but it lasts for the rest of such a run. A known issue |
| `OutputBeyondTheLimit...` | 2217f52b returned 100,001 queued bytes to the application. Now it returns the rejected one, and `unsaved_size` counts the others | A withdrawn promise: the session ends at `close()`, and its connection still tries to send them. The changelog has the step. The security page still made the promise, and is corrected |
| `handoffs.overlapped`, of which `coldwater` requires 100 | It counted a hop only in the loop iteration of the activation. It now counts until the previous handoff is confirmed | Looser than before, and equal to the definition in 2217f52b's manual; a test shows that a later hop does not count. **So 100 against an earlier 99 is no gain of the product.** The changelog says so |
| `EachOrderAndFillSurvivesDestroyedGateways`, both variants | Books' owners took two of the three crashes. A wait of 4 s between them was added after a failure, and removed when the product was fixed | Restored: three crashes for each kind, with both orders of the restart. 10 of 10 runs pass |
| `FillOutboxTest.ReadsStateVersionTwo` | The exchange example no longer reads the account state that it wrote at 2217f52b | **A withdrawn promise.** The changelog requires a new directory |
| `book_failures`, which is new | Its undrain was removed after it had cancelled a slow drain, so no book returns there | Not restored. The exchange's drain test undrains books' owners at 30% loss |

## Accepted

| Test | Why |
|---|---|
| The model `log_records` | "Drained" now needs a record. With that guard removed, `log_records_drain` still passes, in 1,885,265 states, so it excludes nothing there. It matters only in the new `log_records_excuse`, and that race is a known issue |
| The model `spans` | It allows a further step, with the same assertions |
| `verify_move_result` | It already excused a session that ended as `kClosedByPeer`. It now sees that close in the trace of the same host and connection, before the deactivation |
| The excuse for ejections | Stricter. It covers only the terminals, or with accounts the accounts, that had a session on that node |
| `account_shutdown_test`, `ended_session_test`, `account_commit_test` | The handler moved to the account's owner, with the same totals. The stop of all nodes requires both ends instead of one, and the paused owner is no longer an expected failure. No drain waits for a timed-out session, whose end must still come once and on time |
| `SessionWithAVoidTurn...` | Its terminal repeats one resume, only after `kWrongRole`, as `Connector` does. The reply is still compared |
| `LogCopyTest` | 72 MB instead of 48 within the same 2 s |
| `SessionReasonTest`'s expected failure | It passes with the close code in the fence, which the test supplies itself. `test_logoff_after_the_crash...` covers the real path, unchanged |
| `EjectionTest`, `load_policy_test` | One limit fell from 5 to 4 s. The test of mutual depositions forces its ejection, with the same assertions. Every earlier row of the policy remains |
| The simulator's reads and link socket; the setup logons | They follow the real driver and the clock. Simulated latencies and logon times before and after are not comparable |
| The exchange's other tests | Those of its journal and outbox went with that code; `MailboxTest` and `MailboxFaultTest` cover the delivery. The history also checks drop copies and a live consumer |
| The audit's cutover cases | They write until the OFFER, to reach the provisional STATE that their faults need. The assertions are the same |
| `RepeatedEjectionLastsTwiceAsLong` | 122 s instead of 121, because the policy now ignores the first second after a step of the delay. A doubled ejection would still fail it. That rule can delay a real ejection by 1 s; `EjectionTest` passes unchanged |
| `RunFixture` | Scenarios run at nice -15, so other tests take less of their CPU time. No limit, fault or seed changed |

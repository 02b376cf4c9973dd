# Design journal

Each file records one decision: the problem, the options with their measurements, and the choice. Paths in an entry are those of its time.
[bugs](bugs) has the reports of single bugs.

| Entry | Subject |
|---|---|
| [account-convergence](account-convergence.md) | Keeping an account on its gateway |
| [account-order-in-the-feed](account-order-in-the-feed.md) | The order of an account's records in the feed |
| [account-search](account-search.md) | A bounded search for an account |
| [accounts](accounts.md) | Accounts |
| [af-xdp](af-xdp.md) | AF_XDP beside the kernel's socket |
| [assumptions-review](assumptions-review.md) | Review of assumptions and cryptography |
| [authentic-views](authentic-views.md) | What a stolen node key can write |
| [background-traffic](background-traffic.md) | Background traffic yields to orders |
| [baseline](baseline.md) | Baseline |
| [benchmark-review](benchmark-review.md) | Fairness review of the benchmarks |
| [best-tcp-peers](best-tcp-peers.md) | Comparing with the best TCP design |
| [books](books.md) | Books in scenarios, and the exchange on messages |
| [bridge-delivery](bridge-delivery.md) | Every byte through the TCP bridge |
| [checkpoint-model](checkpoint-model.md) | Rolling checkpoints, model-checked |
| [chunks-and-feed](chunks-and-feed.md) | Chunks, and the feed on the controller's records |
| [ci-time](ci-time.md) | The time and the reliability of CI |
| [ci-upgrade-and-leak-checks](ci-upgrade-and-leak-checks.md) | CI had no check of an upgrade from 2aa85e4, of leaks, or of the node under a sanitizer |
| [client-connector](client-connector.md) | One client connector |
| [command-times](command-times.md) | The time of commands |
| [commit-backlog](commit-backlog.md) | A slow machine's backlog hid in the commit queue |
| [commit-batching](commit-batching.md) | Fewer and cheaper commits with three copies |
| [commit-path](commit-path.md) | The cost of a commit with three copies |
| [compaction](compaction.md) | Compaction |
| [control-timeout](control-timeout.md) | When a node counts as unreachable |
| [controller-directory](controller-directory.md) | One record of the directory |
| [controller-model](controller-model.md) | The controller's records, model-checked |
| [cost-follows-work](cost-follows-work.md) | Costs that grew with the cluster |
| [cryptography-cost](cryptography-cost.md) | Cost of the handshake and the key schedule |
| [cutover-latency](cutover-latency.md) | The stall of a cutover |
| [delay-signal](delay-signal.md) | One delay signal and one scheduler |
| [delay-tolerance](delay-tolerance.md) | Delay that is not the connection's own |
| [delivery-log](delivery-log.md) | Telling a torn, a corrupt and a stale log apart |
| [directory-migration](directory-migration.md) | Migrating the directory |
| [directory](directory.md) | How a drain mark reaches the nodes |
| [drain-overload](drain-overload.md) | Overload during a lossy drain |
| [drain-pacing](drain-pacing.md) | The pace of a drain |
| [drain-tail](drain-tail.md) | The slowest handoffs of a lossy drain |
| [early-queue-report](early-queue-report.md) | Report the queue before the reply |
| [edge-clients](edge-clients.md) | The edge's clients and their conformance test |
| [edge-independent-test](edge-independent-test.md) | An independent test of the edge and its clients |
| [edge-throughput](edge-throughput.md) | The edge's throughput and failures |
| [edge](edge.md) | The edge |
| [endpoint-durability](endpoint-durability.md) | Who makes a record durable |
| [exchange-example](exchange-example.md) | Orders and fills between a gateway and a matching engine |
| [failover-scenarios](failover-scenarios.md) | Checking replicated logs in scenarios |
| [failure-detector](failure-detector.md) | One failure detector |
| [failure-domains](failure-domains.md) | Failure domains in "saved" and "fully replicated" |
| [fault-proxy](fault-proxy.md) | Fault proxy: addressing and timing |
| [fault-review](fault-review.md) | Review of the fault fixes after e07677a |
| [fault-scenarios](fault-scenarios.md) | Fault scenarios |
| [feed-completeness](feed-completeness.md) | When the feed is complete |
| [feed](feed.md) | Ordering the feed |
| [first-contact](first-contact.md) | The cost of a first contact |
| [fix-gateway](fix-gateway.md) | Proving handoffs with an unmodified FIX client |
| [full-scale](full-scale.md) | Running the venue at full size |
| [full-size-baseline](full-size-baseline.md) | The baseline at full size: release 2217f52b |
| [full-size-runs](full-size-runs.md) | Making the main job run at full size |
| [group-of-one](group-of-one.md) | One copy as a group of one |
| [handoff-cpu](handoff-cpu.md) | CPU per handoff, and the other costs against release 0.1.0 |
| [handoff-credit](handoff-credit.md) | Credit for handoffs, and the datagrams of a handoff |
| [handoff-delay-causes](handoff-delay-causes.md) | Where a handoff's delay goes |
| [handoff-model](handoff-model.md) | Making three chained handoffs searchable |
| [handoff-pacing](handoff-pacing.md) | Pacing and batching of handoffs |
| [handoff-trade-offs](handoff-trade-offs.md) | Handoff trade-offs |
| [heavy-loss-recovery](heavy-loss-recovery.md) | Recovery from heavy loss |
| [heavy-loss](heavy-loss.md) | Commits and drains at 30% loss |
| [history-digests](history-digests.md) | Checking histories from per-connection digests |
| [host-names](host-names.md) | Host names and multihomed hosts |
| [idle-memory](idle-memory.md) | Memory of an idle connection |
| [independent-audit](independent-audit.md) | Independent audit |
| [independent-check-of-messages](independent-check-of-messages.md) | An independent check of messages, mailboxes and session ends |
| [independent-check-of-the-redesign](independent-check-of-the-redesign.md) | An independent check of the redesign |
| [independent-check-of-the-storage](independent-check-of-the-storage.md) | An independent check of the new storage |
| [index-memory](index-memory.md) | Memory and disk bounds of the delivery log |
| [journal-and-chunks](journal-and-chunks.md) | Proposal: the journal and chunks |
| [journal-format](journal-format.md) | The journal, and the switch from segments |
| [language-bindings](language-bindings.md) | C and Python APIs |
| [limits-of-the-quorum-rule](limits-of-the-quorum-rule.md) | Waits and memory that the quorum rule requires |
| [load-simulator](load-simulator.md) | Reproducing the load failures in the simulator |
| [log-records](log-records.md) | Records instead of tombstones |
| [log-sync](log-sync.md) | Inline or pipelined sync, prewritten segments, and when to commit |
| [logon-rate](logon-rate.md) | What limits 400,000 logons |
| [lossy-drain-copies](lossy-drain-copies.md) | `lossy_drain` misses its limits on 8 cores |
| [lossy-peers](lossy-peers.md) | Comparing under packet loss, and with other stores |
| [mailbox](mailbox.md) | The mailbox |
| [mass-failover](mass-failover.md) | The failover of 10,000 connections |
| [memory-of-unsaved-replies](memory-of-unsaved-replies.md) | Unsaved replies count once for each copy |
| [messages-between-accounts](messages-between-accounts.md) | Messages between accounts |
| [metadata-stores](metadata-stores.md) | The controller's stores |
| [metrics-server](metrics-server.md) | The metrics server |
| [mtu-black-hole](mtu-black-hole.md) | Detecting a lower path MTU |
| [node-limits](node-limits.md) | What a node does at its limits |
| [node-memory](node-memory.md) | Node memory under faults |
| [one-wakeup-per-commit](one-wakeup-per-commit.md) | One wake-up for each commit |
| [operator-commands](operator-commands.md) | Status in one request, rollouts and lost domains |
| [order-path-profile](order-path-profile.md) | The order path after the journal: profile and limits |
| [order-path](order-path.md) | CPU per order with 10,000 connections |
| [orphaned-logs](orphaned-logs.md) | Final offsets that stayed unknown without a second lost disk |
| [overload-control](overload-control.md) | Overload control |
| [packet-cipher](packet-cipher.md) | OpenSSL or ipsec-mb, and whether to cache key schedules |
| [peer-links](peer-links.md) | Peer links on demand |
| [peer-review](peer-review.md) | Review of the benchmark peers |
| [placement](placement.md) | Placement cost |
| [pre-shared-keys](pre-shared-keys.md) | Pre-shared keys for resumes and first contacts |
| [redundancy-budget](redundancy-budget.md) | One timeout, one loss estimate and one redundancy budget |
| [redundancy-under-congestion](redundancy-under-congestion.md) | Redundancy that cannot sustain its own loss |
| [release-figures](release-figures.md) | The figures of release e07677a |
| [release-regressions](release-regressions.md) | Regressions against release 0.1.0 |
| [repair-cost](repair-cost.md) | The CPU cost of loss repair |
| [repair-symbols](repair-symbols.md) | Repairing loss without a round trip |
| [replicated-audit](replicated-audit.md) | Audit of replication |
| [replicated-scale](replicated-scale.md) | The venue at full size with three copies |
| [replication-cost](replication-cost.md) | What asynchronous commits, three copies and failover cost |
| [replication-design](replication-design.md) | Choosing the replication protocol |
| [replication-implementation](replication-implementation.md) | Implementing the log group |
| [resume-handshake](resume-handshake.md) | How a client resumes |
| [revocation](revocation.md) | Revocation and external credentials |
| [rolling-checkpoints](rolling-checkpoints.md) | Rolling checkpoints |
| [runner-coordination](runner-coordination.md) | Coordinating a run without a coordinator |
| [sealed-logs](sealed-logs.md) | Sealed logs and deposed leaders after several lost disks |
| [sealed-targets](sealed-targets.md) | Handoffs to a node whose log is sealed |
| [server-api](server-api.md) | The server API |
| [session-end-at-close](session-end-at-close.md) | A session ends in the turn that closes it |
| [session-end-record](session-end-record.md) | A session's end travels to its account |
| [session-events](session-events.md) | Ending a session that nobody owns |
| [simulator-failover](simulator-failover.md) | Checking commits, fences and resumes in simulation |
| [simulator](simulator.md) | Reaching every handoff transition in simulation |
| [slow-gateways](slow-gateways.md) | Moving accounts off warm gateways, and ejecting slow ones |
| [slow-members](slow-members.md) | Replacing a member that lags |
| [soak-results](soak-results.md) | What the soaks reported (open) |
| [socket-calls](socket-calls.md) | recvmmsg and sendmmsg, io_uring or AF_XDP |
| [spans](spans.md) | Repair and retention by records |
| [stored-data-faults](stored-data-faults.md) | Wrong clocks, foreign directories and volatile caches |
| [structure-review](structure-review.md) | Structure review |
| [suspicion](suspicion.md) | What a suspicion costs |
| [sync-worker](sync-worker.md) | The sync worker, and one physical log for all groups |
| [tcp-fairness](tcp-fairness.md) | Sharing a queue with TCP |
| [terminal-simulator](terminal-simulator.md) | One socket per simulated terminal |
| [test-changes-of-the-redesign](test-changes-of-the-redesign.md) | Strictness of the tests since 2217f52b |
| [test-strictness](test-strictness.md) | Strictness of the tests since 9cff477 |
| [time-based-credit](time-based-credit.md) | One credit for handoffs, and shedding: not adopted |
| [time-report](time-report.md) | Showing where a run's time goes |
| [tombstones](tombstones.md) | An old disk revived a log that had ended |
| [udp-driver](udp-driver.md) | Socket calls of the UDP driver |
| [unfinished-repairs](unfinished-repairs.md) | Repairs that never ended |
| [verified-marks](verified-marks.md) | Where the log records' code and model disagreed |
| [wide-cluster](wide-cluster.md) | 640 nodes on 8 cores |
| [wire-format](wire-format.md) | Wire format |
| [wireshark-dissector](wireshark-dissector.md) | The Wireshark dissector |

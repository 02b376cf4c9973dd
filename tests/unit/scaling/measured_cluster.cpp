#include "measured_cluster.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the compiler calls it.
extern "C" void __sanitizer_cov_trace_pc() { ++hst::replication_test::executed_block_count; }

namespace hst::replication_test {

MeasuredCluster::MeasuredCluster(std::size_t node_count)
    : GroupFixture({.node_count = node_count,
                    .answer_retention = 1min,
                    .segment_size = 64 << 10,
                    .resume_timeout = 10s}) {}

Work MeasuredCluster::take_work() {
  Work work;
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    const Process& process = cluster.get_process(index);
    const Work total{.max_block_count = process.block_count,
                     .link_count = process.opened_link_count,
                     .message_count = process.sent_message_count};
    const Work previous = std::exchange(totals_[&process], total);
    work.max_block_count = std::max(work.max_block_count, total.max_block_count - previous.max_block_count);
    work.max_message_count = std::max(work.max_message_count, total.message_count - previous.message_count);
    work.max_link_count = std::max(work.max_link_count, total.link_count - previous.link_count);
    work.link_count += total.link_count - previous.link_count;
    work.message_count += total.message_count - previous.message_count;
  }
  return work;
}

void MeasuredCluster::settle() {
  cluster.run_for(12s);
  take_work();
}

void MeasuredCluster::create_registry() {
  cluster.commit_callback = [this](Process& process) { serve_accounts(process); };
  cluster.get_log(0).get_account_store().start_bootstrap();
  cluster.run_for(1s);
}

void MeasuredCluster::claim_accounts(std::size_t node_index, std::size_t account_count,
                                     const std::vector<std::size_t>& hints) {
  AccountClaim claim{.failover_timeout = 3s};
  for (const std::size_t hint : hints) claim.hints.push_back(TestCluster::get_node_name(hint));
  awaited_count_ = account_count;
  for (std::size_t index = 0; index < account_count; ++index)
    cluster.get_log(node_index).get_account_store().claim_account(std::to_string(index), claim);
}

bool MeasuredCluster::wait_for_accounts() {
  return cluster.run_until([this] { return awaited_count_ == 0; }, 20s);
}

std::size_t MeasuredCluster::find_unrelated_node(std::size_t node_index) {
  const std::vector<std::size_t> other_members = cluster.list_members(node_index);
  std::size_t index = 0;
  while (is_member(index) || std::ranges::count(other_members, index) > 0) ++index;
  return index;
}

void MeasuredCluster::serve_accounts(Process& process) {
  AccountStore& store = process.log->get_account_store();
  while (const std::optional<AccountEvent> event = store.poll_event()) {
    if (AccountStore::is_partition_name(event->account)) continue;
    if (std::holds_alternative<AccountAcquired>(event->details)) --awaited_count_;
    if (const auto* request = std::get_if<AccountRequested>(&event->details))
      store.release_account(event->account, request->claimant, /*is_idle=*/false);
  }
  if (process.log->take_own_record_size() > 0) process.log->submit_batch();
}

}  // namespace hst::replication_test

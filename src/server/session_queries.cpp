#include "server/session_queries.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "server/account_keeper.h"

namespace hst::server {
namespace {

// A page of 100 sessions took 1 to 2 ms with its encoding.
constexpr std::size_t kMaxPageSessionCount = 50;
constexpr std::size_t kMaxPageSlotCount = 2000;

LocatedConnection to_located_connection(const ConnectionInfo& info) {
  return {info.id, info.epoch, to_string(info.peer_address), info.smoothed_rtt, info.loss_rate};
}

}  // namespace

std::vector<AccountLoad> find_busiest_accounts(const SessionTable& sessions, TimePoint now,
                                               std::size_t limit) {
  if (limit == 0) return {};
  std::map<std::string_view, double> rates;
  for (const SessionHost& host : sessions.get_hosts()) {
    if (host.is_owned()) rates[host.state.account] += host.order_rate.get_rate(now);
  }
  std::vector<AccountLoad> accounts;
  for (const auto& [account, order_rate] : rates) accounts.push_back({std::string(account), order_rate});
  std::ranges::sort(accounts, std::greater{}, &AccountLoad::order_rate);
  accounts.resize(std::min(accounts.size(), limit));
  return accounts;
}

AccountLocation locate_account(const Context& context, const std::string& account) {
  AccountLocation location{.attempts = context.attempts.find_attempts(account, context.get_time()),
                           .owns_state = context.accounts.is_owner(account)};
  for (const SessionHost* host : context.sessions.find_hosts(account)) {
    if (!host->is_owned()) continue;
    if (const auto info = context.endpoint.get_info(host->handle))
      location.connections.push_back(to_located_connection(*info));
  }
  return location;
}

SessionPage list_sessions(const Context& context, const SessionsRequest& request) {
  const auto slots = context.sessions.get_slots();
  const TimePoint now = context.get_time();
  SessionPage page;
  for (std::uint64_t index = request.first_index; index < slots.size(); ++index) {
    if (page.sessions.size() == kMaxPageSessionCount || index - request.first_index == kMaxPageSlotCount) {
      page.next_index = index;
      break;
    }
    const SessionHost* host = slots[index].get();
    if (host == nullptr || !host->is_owned() || !host->state.account.starts_with(request.account_prefix))
      continue;
    if (const auto info = context.endpoint.get_info(host->handle)) {
      page.sessions.push_back({host->state.account, to_located_connection(*info),
                               host->order_rate.get_rate(now), host->get_unsaved_size(info->saved_offset),
                               info->is_resumable, now - host->activation_time});
    }
  }
  return page;
}

void summarize_latencies(const DurationHistogram& histogram, NodeStatus& status) {
  const std::uint64_t total_count = std::reduce(histogram.counts.begin(), histogram.counts.end());
  if (total_count == 0) return;
  status.mean_order_latency = histogram.sum / static_cast<Duration::rep>(total_count);
  std::uint64_t slower_count = total_count;
  for (std::size_t index = 0; index < DurationHistogram::kUpperBoundSeconds.size(); ++index) {
    status.p99_order_latency = from_seconds(DurationHistogram::kUpperBoundSeconds[index]);
    slower_count -= histogram.counts[index];
    if (slower_count <= total_count / 100) break;
  }
}

}  // namespace hst::server

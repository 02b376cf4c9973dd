#include "log_repair/history_exchange.h"

#include <algorithm>

namespace hst::storage {
namespace {

// A partner that connects gets a request at once. The repetition finds one that has no use for a link.
constexpr Duration kRequestInterval = std::chrono::seconds{4};

}  // namespace

// The feed relies on the answers while fewer nodes than a quorum, or one failure domain, are down.
bool HistoryExchange::needs_holder(const LogDescription& log, const std::string& node_name) const {
  const std::vector<std::string>& names = log.holder_names;
  if (!log.is_replicated() || log.get_committed_index() <= log.expired_index ||
      std::ranges::count(names, node_name) > 0)
    return false;
  const FailureDomains& domains = host_.get_failure_domains();
  return 2 * names.size() <= domains.get_replica_count() ||
         (domains.count_domains(names) == 1 && !domains.share_domain(names.front(), node_name));
}

void HistoryExchange::answer_request(const std::string& node_name) {
  std::vector<LogDescription> logs = storage_.get_catalog().list_logs();
  discard_early_expiry(logs, storage_.get_expiry_time(), storage_.get_time());
  if (std::ranges::any_of(logs, [&](const LogDescription& log) { return needs_holder(log, node_name); })) {
    deferred_names_.insert(node_name);
    return;
  }
  deferred_names_.erase(node_name);
  HistoryReply reply;
  for (const LogDescription& log : logs) {
    const bool has_expired = log.end_index > 0 && log.expired_index >= log.end_index;
    if (has_expired || std::ranges::count(log.holder_names, node_name) == 0) continue;
    reply.logs.push_back({.log = log.log,
                          .holder_names = log.holder_names,
                          .expired_index = log.expired_index,
                          .end_index = log.end_index});
  }
  send_message(host_, node_name, reply);
}

void HistoryExchange::answer_deferred_requests() {
  for (const std::string& name : std::exchange(deferred_names_, {})) {
    if (host_.get_membership(name) != Membership::kRemoved) answer_request(name);
  }
}

// The facts precede the confirmation in the log, so a crash cannot keep only the latter.
void HistoryExchange::handle_reply(const std::string& node_name, const HistoryReply& reply) {
  if (requests_.erase(node_name) == 0) return;
  for (const LogItem& log : reply.logs) {
    if (!storage_.get_catalog().has_log(log.log))
      storage_.add_log_facts(log.log, log.holder_names, log.end_index, log.expired_index);
  }
  PeerHistory history = make_current_history();
  history.confirmed_names.push_back(node_name);
  save_history(std::move(history));
}

void HistoryExchange::advance_time(TimePoint now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  PeerHistory history = make_current_history();
  auto previous_requests = std::exchange(requests_, {});
  for (const std::string& name : host_.list_partners()) {
    if (std::ranges::count(history.confirmed_names, name) > 0) continue;
    const Incarnation process = host_.get_process(name);
    const auto previous = previous_requests.find(name);
    const bool is_due = previous == previous_requests.end() || previous->second.first != process ||
                        now >= previous->second.second + kRequestInterval;
    if (is_due) send_message(host_, name, HistoryRequest{});
    requests_[name] = is_due ? std::pair(process, now) : previous->second;
    deadline_ = std::min(deadline_, requests_[name].second + kRequestInterval);
  }
  save_history(std::move(history));
}

// That node may have written logs since with fewer copies, with a node that has been removed, or within what
// was then one failure domain.
PeerHistory HistoryExchange::make_current_history() const {
  const FailureDomains& domains = host_.get_failure_domains();
  PeerHistory history = history_;
  const bool has_removed_partner = std::ranges::any_of(history.confirmed_names, [&](const std::string& name) {
    return host_.get_membership(name) == Membership::kRemoved;
  });
  std::erase_if(history.confirmed_names, [&](const std::string& name) {
    return has_removed_partner || domains.get_replica_count() > history.replica_count ||
           (std::ranges::count(history.same_domain_names, name) > 0 &&
            !domains.share_domain(storage_.get_node_name(), name));
  });
  return history;
}

void HistoryExchange::save_history(PeerHistory history) {
  const FailureDomains& domains = host_.get_failure_domains();
  history.replica_count = history.confirmed_names.empty() ? 0 : domains.get_replica_count();
  history.same_domain_names.clear();
  std::ranges::copy_if(
      history.confirmed_names, std::back_inserter(history.same_domain_names),
      [&](const std::string& name) { return domains.share_domain(storage_.get_node_name(), name); });
  if (history.is_new_disk) {
    history.pending_names.clear();
    for (const auto& [name, request] : requests_) history.pending_names.push_back(name);
    history.is_new_disk = !requests_.empty();
  }
  if (history == history_) return;
  history_ = std::move(history);
  storage_.save_peer_history(history_);
}

}  // namespace hst::storage

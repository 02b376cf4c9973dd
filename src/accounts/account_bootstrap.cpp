#include "accounts/account_bootstrap.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace hst::replication {
namespace {

constexpr Duration kBootstrapReportInterval = 10s;

}  // namespace

void AccountBootstrap::start_rounds() {
  if (context_.has_seen_accounts() || std::exchange(is_started_, true)) return;
  start_time_ = query_time_ = context_.get_time();
  report_time_ = start_time_ + kBootstrapReportInterval;
  context_.schedule.request_update();
}

bool AccountBootstrap::is_first_node() const {
  return context_.get_node_name() <= context_.nodes.get_first_name();
}

void AccountBootstrap::handle_query(const std::string& sender_name, const BootstrapQuery& query) {
  BootstrapReply reply{query.round, context_.has_seen_accounts(), is_first_node(), {}};
  for (const auto& [id, log] : context_.registry.get_logs()) {
    if (!log.get_table().is_sealed()) reply.unsealed_logs.push_back(id);
  }
  context_.send_message(sender_name, reply);
}

void AccountBootstrap::handle_reply(const std::string& sender_name, const BootstrapReply& reply) {
  context_.knows_of_accounts |= reply.has_seen_accounts;
  if (reply.round == round_)
    answers_[sender_name] = {context_.peers.get_peer(sender_name).get_incarnation(), reply};
}

void AccountBootstrap::handle_node_change() {
  ++round_;
  answers_.clear();
  previous_processes_.clear();
}

// The unsealed log of another process may have accounts in entries that no member knows to be committed.
std::map<std::string, Incarnation> AccountBootstrap::list_consenting_processes() const {
  std::map<std::string, Incarnation> processes;
  std::set<Incarnation> running_logs;
  for (const auto& [name, answer] : answers_) running_logs.insert(processes[name] = answer.process);
  for (const auto& [name, answer] : answers_) {
    const auto is_running = [&](Incarnation log) { return running_logs.contains(log); };
    if ((answer.reply.is_first_node && name != context_.get_node_name()) ||
        !std::ranges::all_of(answer.reply.unsealed_logs, is_running)) {
      return {};
    }
  }
  return processes;
}

bool AccountBootstrap::poll_decision() {
  if (!is_started_ || context_.has_seen_accounts() || !is_first_node()) return false;
  if (answers_.size() >= context_.config.nodes.size()) {
    std::map<std::string, Incarnation> processes = list_consenting_processes();
    const bool is_repeated = !processes.empty() && processes == previous_processes_;
    if (is_repeated && context_.log_owner.can_commit()) return true;
    if (!processes.empty() && !is_repeated) query_time_ = context_.get_time();
    previous_processes_ = std::move(processes);
    ++round_;
    answers_.clear();
  }
  if (context_.schedule.poll_deadline(query_time_)) send_queries();
  return false;
}

void AccountBootstrap::send_queries() {
  const TimePoint now = context_.get_time();
  std::vector<std::string_view> awaited_names;
  for (const LogNode& node : context_.config.nodes) {
    if (answers_.contains(node.name)) continue;
    awaited_names.push_back(node.name);
    context_.send_message(node.name, BootstrapQuery{round_});
  }
  query_time_ = now + core::get_repeat_interval(0s, now - start_time_);
  context_.schedule.request_update_at(query_time_);
  if (now < report_time_) return;
  report_time_ = now + kBootstrapReportInterval;
  awaited_names_.assign(awaited_names.begin(), awaited_names.end());
  if (const std::optional<std::string> text = describe_blocker())
    context_.report_event(context_.incarnation, *text);
}

std::optional<std::string> AccountBootstrap::describe_blocker() const {
  if (awaited_names_.empty() || context_.has_seen_accounts() || !is_first_node()) return std::nullopt;
  return fmt::format(
      "no account can be created until every node of the directory has answered once; waiting for {}",
      fmt::join(awaited_names_, ", "));
}

}  // namespace hst::replication

#include "log_group/missing_logs.h"

#include <fmt/core.h>

namespace hst::replication {

std::set<std::string> MissingLogs::list_possible_holders(const LogRecord& record) const {
  std::set<std::string> names(record.proposed_names.begin(), record.proposed_names.end());
  for (const LogRecordMember& member : record.members) names.insert(member.name);
  std::erase_if(names, [&](const std::string& name) {
    return name == context_.config.node_name || context_.nodes.find_node(name) == nullptr;
  });
  return names;
}

void MissingLogs::ask_members(Incarnation log, Search& search) {
  if (!search.timer.poll_due(context_.schedule.get_time(), /*is_group_disturbed=*/false)) return;
  const LogRecord& record = *context_.records.find_log(log);
  const std::set<std::string> names = list_possible_holders(record);
  const Peer& owner = context_.peers.get_peer(record.get_owner_name());
  // An unverified record may name members that have all been replaced.
  const bool is_lost = std::exchange(search.lacking_names, {}) == names && owner.get_incarnation() != log &&
                       context_.records.get_store().is_verified();
  if (!std::exchange(search.is_lost, is_lost) && is_lost)
    context_.consensus.report_event(log, fmt::format("no member has the log of {}", owner.get_name()));
  for (const std::string& name : names)
    context_.peers.send_message(context_.peers.get_peer(name), Poll{{log, record.rank.generation}, {}, {}});
}

void MissingLogs::handle_reply(const Peer& sender, const PollReply& reply) {
  const auto entry = logs_.find(reply.header.log);
  if (entry != logs_.end() && reply.progress.generation == 0)
    entry->second.lacking_names.insert(sender.get_name());
}

std::size_t MissingLogs::count_lost_duties() const {
  return std::ranges::count_if(logs_, [&](const auto& entry) {
    return entry.second.is_lost &&
           context_.records.find_log(entry.first)->needs_node(context_.config.node_name);
  });
}

void MissingLogs::run_tick() {
  for (auto& [log, search] : logs_) ask_members(log, search);
}

}  // namespace hst::replication

#include "log_group/tombstone_sender.h"

namespace hst::replication {

void TombstoneSender::run_tick() {
  if (!reconnected_names_.empty() || context_.schedule.get_time() >= next_scan_time_) scan_catalog();
  for (auto& [name, ids] : unsent_logs_) {
    Peer& peer = context_.peers.get_peer(name);
    if (!context_.peers.is_connected(peer)) ids.clear();
    for (auto id = ids.begin(); id != ids.end() && !context_.peers.has_large_backlog(peer);)
      id = try_send_redirect(peer, *id) ? ids.erase(id) : std::next(id);
  }
}

void TombstoneSender::scan_catalog() {
  const TimePoint now = context_.schedule.get_time();
  next_scan_time_ = now + PeerTable::kQuietInterval;
  std::set<std::string> holder_names;
  for (const storage::LogDescription& description : context_.storage.get_catalog().list_logs()) {
    for (const std::string& name : description.holder_names) {
      holder_names.insert(name);
      if (reconnected_names_.contains(name)) unsent_logs_[name].insert(description.log);
    }
  }
  reconnected_names_.clear();
  // No other message may reveal the restart of a former holder.
  for (const std::string& name : holder_names) {
    if (!context_.nodes.find_node(name)) continue;
    Peer& peer = context_.peers.get_peer(name);
    if (peer.get_receive_time() <= now - PeerTable::kQuietInterval)
      context_.peers.send_ping(peer, PeerTable::kQuietInterval);
  }
}

bool TombstoneSender::try_send_redirect(Peer& peer, Incarnation id) {
  if (const auto entry = logs_.find(id); entry != logs_.end()) {
    const HeldLog& log = entry->second;
    if (log.get_group().find_slot(peer) || !log.get_replica().is_established()) return false;
    context_.peers.send_message(peer, Redirect{log.get_generation(), {}});
  } else if (const Tombstone* tombstone = tombstones_.find_tombstone(id)) {
    context_.peers.send_message(peer, tombstone->redirect);
  }
  return true;
}

}  // namespace hst::replication

#include "ownership/state_transfer.h"

namespace hst::replication {
namespace {

// The commits of other logs wait behind these parts on the link: 8 ms at 1 Gbit/s.
constexpr std::size_t kMaxUnconfirmedPartCount = 8;
// A sender whose parts take longer starts again.
constexpr Duration kMaxPartDelay = 30s;

}  // namespace

void StateSender::handle_entry(const storage::EntryView& entry) {
  for (Transfer& transfer : transfers_) transfer.pass.append_entry(entry);
}

void StateSender::handle_reconnection(const Peer& peer) {
  transfers_.remove_if([&](const Transfer& transfer) { return &transfer.peer == &peer; });
}

void StateSender::run_update(OwnershipTable& table, Consensus& consensus) {
  for (Peer* peer : consensus.get_group().take_state_requests()) {
    if (std::ranges::none_of(transfers_, [&](const Transfer& transfer) { return &transfer.peer == peer; }))
      transfers_.emplace_back(++context_.transfer_count, *peer, table);
  }
  for (auto transfer = transfers_.begin(); transfer != transfers_.end();)
    transfer = advance_transfer(*transfer, consensus) ? std::next(transfer) : transfers_.erase(transfer);
}

bool StateSender::is_yielding(const Peer& peer) const {
  return std::ranges::any_of(
      transfers_, [&](const Transfer& transfer) { return &transfer.peer == &peer && transfer.is_yielding; });
}

bool StateSender::can_commit_without_transfers(Consensus& consensus) const {
  return consensus.find_leader() && consensus.get_group().has_usable_quorum([&](const Peer& peer) {
    return std::ranges::none_of(transfers_,
                                [&](const Transfer& transfer) { return &transfer.peer == &peer; });
  });
}

bool StateSender::advance_transfer(Transfer& transfer, Consensus& consensus) {
  PeerTable& peers = context_.peers;
  const std::optional<std::size_t> slot = consensus.get_group().find_slot(transfer.peer);
  if (!slot || !peers.is_connected(transfer.peer) || transfer.pass.has_overflowed()) return false;
  if (!context_.schedule.poll_deadline(transfer.next_part_time)) return true;
  auto& parts = transfer.unconfirmed_parts;
  for (; !parts.empty() && !peers.is_in_backlog(transfer.peer, parts.front().first); parts.pop_front())
    transfer.unconfirmed_size -= parts.front().second;
  // A turn limits only the rows. The pass adds the new entries to each part, so it cannot overflow for that.
  const std::size_t max_size = get_part_size(cache_size_);
  PeerNetwork::BackgroundTurn turn{transfer.unconfirmed_size < kMaxUnconfirmedPartCount * max_size ? max_size
                                                                                                   : 0};
  if (turn.size > 0 && can_commit_without_transfers(consensus))
    turn = peers.take_background_turn(transfer.peer, max_size);
  transfer.is_yielding = turn.size > 0 && turn.size < max_size;
  transfer.next_part_time = context_.schedule.get_time() + std::max(kPartInterval, turn.delay);
  context_.schedule.request_update_at(transfer.next_part_time);
  if (turn.size == 0) return true;

  const Replica& replica = consensus.get_group().get_replica();
  peers.send_message(transfer.peer, StatePart{replica.get_generation().log, transfer.id,
                                              transfer.part_count++, transfer.pass.take_part(turn.size)});
  transfer.unconfirmed_size += parts.emplace_back(peers.get_send_position(transfer.peer), turn.size).second;
  if (!transfer.pass.is_finished()) return true;
  consensus.finish_transfer(*slot);
  has_skipped_ |= replica.get_first_index() > replica.get_begin_index();
  return false;
}

void TableDisposer::add_table(OwnershipTable table) {
  if (!table.has_rows()) return;
  tables_.push_back(std::move(table));
  schedule_.request_update();
}

void TableDisposer::run_update() {
  if (tables_.empty() || !schedule_.poll_deadline(next_step_time_)) return;
  tables_.front().erase_some_rows();
  if (!tables_.front().has_rows()) tables_.pop_front();
  next_step_time_ = schedule_.get_time() + kPartInterval;
  if (!tables_.empty()) schedule_.request_update_at(next_step_time_);
}

void StateReceiver::handle_part(const Peer& sender, const StatePart& part) {
  const Key key(sender.get_name(), part.log);
  if (part.number == 0) {
    Transfer& transfer = transfers_[key];
    disposer_.add_table(transfer.decoder.take_table());
    transfer = {.id = part.transfer_id};
  }
  const auto entry = transfers_.find(key);
  if (entry == transfers_.end() || entry->second.id != part.transfer_id ||
      entry->second.part_count != part.number)
    return;
  Transfer& transfer = entry->second;
  ++transfer.part_count;
  transfer.part_time = schedule_.get_time();
  transfer.decoder.add_part(part.data);
}

std::optional<OwnershipTable> StateReceiver::take_table(const Peer& sender, const Append& append) {
  auto node = transfers_.extract({sender.get_name(), append.header.log});
  if (!node) return std::nullopt;
  OwnershipTable table = node.mapped().decoder.take_table();
  const LogSuffix& suffix = append.suffix;
  if (node.mapped().decoder.is_finished() && table.get_index() > suffix.first_index &&
      table.get_index() - suffix.first_index <= suffix.entries.size()) {
    return table;
  }
  disposer_.add_table(std::move(table));
  return std::nullopt;
}

// Another process of `peer` repeats the IDs.
void StateReceiver::handle_reconnection(const Peer& peer) {
  drop_transfers([&](const Key& key, const Transfer&) { return key.first == peer.get_name(); });
}

void StateReceiver::run_tick() {
  drop_transfers([&](const Key&, const Transfer& transfer) {
    return schedule_.get_time() >= transfer.part_time + kMaxPartDelay;
  });
}

void StateReceiver::drop_transfers(const std::function<bool(const Key&, const Transfer&)>& is_dropped) {
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    const auto current = entry++;
    if (!is_dropped(current->first, current->second)) continue;
    disposer_.add_table(current->second.decoder.take_table());
    transfers_.erase(current);
  }
}

}  // namespace hst::replication

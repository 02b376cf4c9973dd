#include "feed/feed_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "hst/log_payload.h"

namespace hst::feed {
namespace {

Subscription make_subscription(const FeedOptions& options) {
  std::string name = options.name;
  if (!name.empty() && options.share_count > 1) name += fmt::format("/{}", options.share_index);
  return {options.share_index, options.share_count, options.account,
          Subscription::Extension{options.event_callback != nullptr, std::move(name)}};
}

// A selection can only become narrower, because the cursor has passed the records outside the previous one.
void set_cursor_selection(FeedCursor& cursor, const FeedOptions& options) {
  const std::uint64_t hash =
      options.account.empty() ? 0 : storage::compute_checksum(to_bytes(options.account));
  const std::uint32_t count = std::max(cursor.share_count, 1U);
  const bool is_within_share =
      (options.share_count % count == 0 && options.share_index % count == cursor.share_index) ||
      (!options.account.empty() && hash % count == cursor.share_index);
  if (!is_within_share || (cursor.account_hash != 0 && cursor.account_hash != hash)) {
    throw Error(
        ErrorKind::kInvalidArgument,
        fmt::format("feed: the cursor was saved for another account or share, so it has passed records "
                    "of account={:?} share_index={} share_count={}; use a separate cursor",
                    options.account, options.share_index, options.share_count));
  }
  cursor.share_index = options.share_index;
  cursor.share_count = options.share_count;
  cursor.account_hash = hash;
}

void move_extension_to_entries(ReadReply& reply) {
  if (!reply.extension) return;
  std::span<SelectedEvent> events = reply.extension->events;
  std::span<const Epoch> account_epochs;
  if (reply.extension->extension) account_epochs = reply.extension->extension->epochs;
  for (SelectedEntry& entry : reply.entries) {
    for (SelectedRecord& record : entry.records) {
      if (account_epochs.empty()) break;
      record.account_epoch = account_epochs.front();
      account_epochs = account_epochs.subspan(1);
    }
    for (; !events.empty() && events.front().entry_index == entry.index; events = events.subspan(1))
      entry.events.push_back(std::move(events.front()));
  }
}

}  // namespace

FeedReader::FeedReader(const FeedOptions& options, std::size_t replica_count, FeedCallback callback)
    : subscription_(make_subscription(options)),
      skips_missing_records_(options.skip_missing_records),
      callback_(std::move(callback)),
      event_callback_(options.event_callback),
      cluster_(subscription_, replica_count),
      cursor_(options.cursor),
      has_start_(cursor_ != FeedCursor{}) {
  if (options.share_index >= options.share_count || options.account.size() > UINT8_MAX) {
    throw Error(
        ErrorKind::kInvalidArgument,
        fmt::format(
            "feed: share_index={} must be less than share_count={}, and the account's {} bytes at most 255",
            options.share_index, options.share_count, options.account.size()));
  }
  if (options.name.size() > core::kMaxNameSize)
    throw Error(ErrorKind::kInvalidArgument,
                fmt::format("feed: the name's {} bytes exceed {}", options.name.size(), core::kMaxNameSize));
  set_cursor_selection(cursor_, options);
  for (auto& [id, position] : cursor_.positions) {
    // Earlier releases marked an abandoned log in this way.
    if (position.committed_position == UINT64_MAX) {
      position.committed_position = 0;
      position.is_abandoned = true;
    }
    if (!position.is_complete) activate_log(id).was_abandoned = position.is_abandoned;
  }
  if (cursor_.has_skipped_links || cursor_.overtaking_offsets) enable_stream_tracker();
}

const FeedCursor& FeedReader::get_cursor() const {
  static const FeedCursor kDefaultCursor;
  return has_start_ ? cursor_ : kDefaultCursor;
}

void FeedReader::open_channel(const std::string& node_name) {
  cluster_.open_channel(node_name);
  for (auto& [id, log] : logs_) {
    log.fetcher.handle_reconnection(node_name);
    log.scanner.handle_reconnection(node_name);
    log.prober.handle_reconnection(node_name);
  }
}

bool FeedReader::read_replies(const std::string& node_name, TimePoint now) {
  cluster_.record_reply(node_name, now);
  FrameChannel& channel = cluster_.get_channel(node_name);
  while (std::optional<Reply> reply = channel.read_message<Reply>()) {
    std::visit(Overloaded{[&](Inventory& inventory) { handle_inventory(node_name, inventory); },
                          [&](ReadReply& entries) { handle_read_reply(node_name, std::move(entries), now); }},
               *reply);
  }
  return channel.is_valid();
}

bool FeedReader::advance_time(TimePoint now) {
  cluster_.advance_time(now);
  const bool has_inventories = cluster_.has_initial_inventories();
  const bool is_poll =
      std::exchange(had_initial_inventories_, has_inventories) != has_inventories || now >= poll_time_;
  if (is_poll) {
    poll_time_ = now + kPollInterval;
    for (auto& [id, log] : logs_) due_logs_.emplace_hint(due_logs_.end(), id, &log);
  }
  const std::uint64_t initial_entry_count = status_.entry_count;
  const auto get_state = [&] {
    return std::tuple{status_.entry_count, requested_round_, cursor_.has_skipped_links};
  };
  while (true) {
    const auto previous_state = get_state();
    advance_scan();
    try_fix_start();
    if (has_start_ || (has_inventories && !is_searching_start())) deliver_ready_entries();
    if (get_state() == previous_state) break;
  }
  if (is_poll && streams_ && !cursor_.has_skipped_links && !cursor_.overtaking_offsets &&
      are_logs_replicated()) {
    streams_.reset();
    requested_round_ = resolution_round_ = scanned_round_ = 0;
  }
  for (const auto& [id, log] : due_logs_) request_entries(id, *log, now);
  std::erase_if(due_logs_, [](const auto& entry) { return !entry.second->fetcher.get_first_entry(); });
  const bool was_caught_up = status_.is_caught_up;
  if (!was_caught_up && (std::exchange(is_catch_up_check_due_, false) || is_poll)) update_catch_up();
  // A consumer may exit as soon as it has caught up, so it reports that progress at once.
  if (cluster_.is_round_due() || status_.is_caught_up != was_caught_up) {
    cluster_.set_progress(measure_progress());
    cluster_.start_round(cluster_.get_next_round());
  }
  return has_start_ && status_.entry_count != initial_entry_count;
}

void FeedReader::request_entries(Incarnation id, ActiveLog& log, TimePoint now) {
  request_scan(id, log, now);
  if (is_searching_start()) return;
  log.fetcher.request_entries(cluster_, now);
  if (!log.is_replicated) return;
  const LogView& view = cluster_.get_log(id);
  const std::uint64_t index =
      is_seal_unread(id, log) ? view.get_end_index() - 1 : view.find_gap_end(log.fetcher.get_end_index());
  if (index == log.fetcher.get_end_index() || (index == log.probed_index && !has_reached_end(id))) return;
  if (index != log.prober.get_end_index()) log.prober.skip_to(index);
  log.prober.request_entries(cluster_, now);
}

FeedReader::ActiveLog& FeedReader::activate_log(Incarnation id) {
  auto entry = logs_.find(id);
  if (entry == logs_.end()) {
    const std::uint64_t index = cursor_.positions[id].entry_index;
    entry = logs_.emplace(id, ActiveLog{{id, index}, {id, 0}, {id, UINT64_MAX}}).first;
    entry->second.read_time = view_time_;
    cursor_.precedes_all_logs = false;
  }
  return *(due_logs_[id] = &entry->second);
}

void FeedReader::handle_inventory(const std::string& node_name, const Inventory& inventory) {
  cluster_.handle_inventory(node_name, inventory);
  const bool had_skipped_records = status_.has_skipped_records;
  for (const storage::LogDescription& description : inventory.changed_logs) {
    if (FeedCursor::Position& position = cursor_.positions[description.log]; position.is_complete) {
      // A log whose skip has become final has returned. After another skip, only the next run can report
      // that.
      if (!had_skipped_records && !description.ranges.empty() && std::exchange(position.is_abandoned, false))
        status_.has_skipped_records = true;
      continue;
    }
    ActiveLog& log = activate_log(description.log);
    log.is_replicated = log.is_replicated && description.is_replicated();
    if (!log.is_replicated) enable_stream_tracker();
  }
  // A log without replication gets its end index only at its node's next start, which a removed node never
  // has.
  const auto live_log = logs_.find(inventory.live_log);
  if (live_log != logs_.end() && !live_log->second.is_replicated && inventory.extension &&
      inventory.extension->extension && inventory.extension->extension->has_last_record) {
    ActiveLog& log = activate_log(inventory.live_log);
    log.final_index = cluster_.get_log(inventory.live_log).get_committed_index();
    log.writer_hash = hash_node_name(node_name);
  }
}

void FeedReader::handle_read_reply(const std::string& node_name, ReadReply reply, TimePoint now) {
  const Incarnation id = reply.log;
  // An older node omits the events, so the request times out and goes to the next holder.
  if (!logs_.contains(id) || reply.entries.empty() || (event_callback_ && !reply.extension)) return;
  ActiveLog& log = activate_log(id);
  move_extension_to_entries(reply);
  if (const std::uint64_t end_index = cluster_.get_log(id).get_end_index();
      reply.begin_index < end_index && reply.entries.back().index + 1 >= end_index) {
    // A cursor beyond the seal's position shows a loss that no member has detected.
    log.is_seal_lossy =
        (reply.extension && reply.extension->ends_with_lossy_seal) ||
        (log.is_replicated && cursor_.positions.at(id).committed_position > reply.entries.back().position);
  }
  if (log.prober.is_expected(reply)) {
    log.prober.skip_reply(node_name, reply, now);
    log.probed_index = reply.begin_index;
    skip_empty_range(id, log, reply.entries.front());
  }
  if (streams_ && log.scanner.is_expected(reply)) add_scanned_reply(node_name, reply, now);
  if (!log.fetcher.is_expected(reply)) return;
  // The initial cursor can point into an entry.
  if (const FeedCursor::Position& position = cursor_.positions.at(id);
      position.entry_index == reply.entries.front().index) {
    std::erase_if(reply.entries.front().records,
                  [&](const SelectedRecord& record) { return record.record_index < position.record_index; });
  }
  if (streams_) {
    for (const SelectedEntry& entry : reply.entries) add_scanned_entry(id, entry);
  }
  // Until a scan has finished, the fetched entries may all have to wait.
  if (!has_scanned_links() && reply.begin_index < log.link_target_index) ++status_.backlog_progress_count;
  log.fetcher.add_reply(node_name, std::move(reply), cluster_.get_next_round(), now);
}

void FeedReader::deliver_ready_entries() {
  for (const auto& [id, log] : due_logs_) {
    while (try_deliver_entry(id, *log)) {
    }
  }
  std::erase_if(due_logs_, [&](const auto& entry) {
    const auto& [id, log] = entry;
    if (log->fetcher.get_first_entry()) return false;
    skip_empty_suffix(id, *log);
    skip_missing_range(id, *log, log->fetcher.get_end_index());
    update_abandonment(id, *log);
    update_read_time(id, *log);
    return try_complete_log(id, *log);
  });
}

bool FeedReader::try_deliver_entry(Incarnation id, ActiveLog& log) {
  const FetchedEntry* entry = log.fetcher.get_first_entry();
  if (!entry || (entry->is_lossy_seal && !skips_missing_records_)) return false;
  while (const Dependency* dependency = find_unmet_dependency(*entry)) {
    if (!try_skip_dependency(*dependency, entry->next_round)) return false;
  }
  if (!check_stream_order(id, log)) return false;
  deliver_entry(id, log);
  return true;
}

void FeedReader::deliver_entry(Incarnation id, ActiveLog& log) {
  const FetchedEntry& entry = *log.fetcher.get_first_entry();
  FeedCursor::Position& position = cursor_.positions.at(id);
  const bool is_skipped = position.skipped_position > 0 && entry.position <= position.skipped_position;
  position.is_abandoned = false;
  position.final_writer_hash = 0;
  for (const SelectedRecord& record : entry.records) {
    if (record.record_index < position.record_index) continue;  // The callback has thrown before.
    position.record_index = record.record_index + 1;
    const bool is_overtaken = (streams_ && track_record(log, record)) || is_skipped;
    if (!is_selected(record, subscription_)) continue;
    status_.has_skipped_records |= is_overtaken;
    if (is_overtaken) continue;
    const LogPayload payload = parse_log_payload(record.payload).value_or(LogPayload{});
    fix_start();
    callback_({payload.account, payload.stream_bytes, record.connection, record.epoch, record.begin_offset,
               record.end_offset, id, entry.time});
  }
  for (const SelectedEvent& event : entry.events) {
    if (event.record_index < position.record_index || !event_callback_) continue;
    position.record_index = event.record_index + 1;
    const bool is_overtaken = is_skipped || (streams_ && track_event(event));
    status_.has_skipped_records |= is_overtaken;
    if (is_overtaken) continue;
    fix_start();
    event_callback_({event.is_end ? SessionEvent::Kind::kEnd : SessionEvent::Kind::kStart, event.account,
                     event.connection, event.offset, event.is_end ? event.cause : CloseCause::kCompleted,
                     event.reason_code, entry.time});
  }
  if (entry.is_lossy_seal) skip_lost_entries();
  log.backlog_time = entry.time;
  const std::uint64_t previous_index = std::exchange(position.entry_index, entry.index + 1);
  position.record_index = 0;
  position.committed_position = std::max(position.committed_position, entry.position);
  if (!is_skipped) position.skipped_position = 0;
  is_catch_up_check_due_ |= position.entry_index >= log.catch_up_index && previous_index < log.catch_up_index;
  if (previous_index < std::max(log.catch_up_index, log.link_target_index)) ++status_.backlog_progress_count;
  if (streams_) streams_->remove_entry(entry);
  log.fetcher.pop_entry();
  ++status_.entry_count;
  apply_skipped_ranges(id, log);
}

bool FeedReader::try_complete_log(Incarnation id, const ActiveLog& log) {
  if (!has_reached_end(id) && !is_writer_removed(id)) return false;
  if (is_seal_unread(id, log)) {
    const LogView& view = cluster_.get_log(id);
    if (!may_skip(id) || !view.list_holders(view.get_end_index() - 1).empty()) return false;
    skip_lost_entries();
  } else if (log.is_seal_lossy == true || is_beyond_recovered_end(id, log)) {
    if (!skips_missing_records_) return false;
    skip_lost_entries();
  }
  cursor_.positions.at(id) = {.is_complete = true};
  logs_.erase(id);
  ++status_.entry_count;
  return is_catch_up_check_due_ = true;
}

bool FeedReader::has_reached_end(Incarnation id) const {
  const std::uint64_t end_index = cluster_.get_log(id).get_end_index();
  return end_index > 0 && cursor_.positions.at(id).entry_index >= end_index;
}

// Recovery represents an uncertain end as one more entry, which no node holds.
bool FeedReader::is_beyond_recovered_end(Incarnation id, const ActiveLog& log) const {
  if (log.is_replicated || !has_reached_end(id)) return false;
  const LogView& view = cluster_.get_log(id);
  const std::uint64_t end_index = view.get_end_index();
  const bool is_end_uncertain =
      view.get_expired_index() < end_index && view.list_holders(end_index - 1).empty();
  return cursor_.positions.at(id).committed_position > end_index - (is_end_uncertain ? 1 : 0);
}

// The consumer may have read beyond the seal's index before the disks that held those entries were lost. A
// seal that has expired matters only in that case.
bool FeedReader::is_seal_unread(Incarnation id, const ActiveLog& log) const {
  if (!log.is_replicated || log.is_seal_lossy.has_value() || !has_reached_end(id)) return false;
  const LogView& view = cluster_.get_log(id);
  return view.get_expired_index() < view.get_end_index() ||
         !view.list_holders(view.get_end_index() - 1).empty() ||
         cursor_.positions.at(id).entry_index > view.get_committed_index();
}

const Dependency* FeedReader::find_unmet_dependency(const FetchedEntry& entry) const {
  const auto dependency = std::ranges::find_if(entry.dependencies, [&](const Dependency& required) {
    const auto known = cursor_.positions.find(required.log);
    if (known == cursor_.positions.end()) return true;
    const FeedCursor::Position& position = known->second;
    if (position.is_complete ||
        std::max(position.committed_position, position.skipped_position) >= required.position)
      return false;
    // After a skipped range, the next entry or the writer's inventory shows that the position has been
    // passed.
    if (const FetchedEntry* next_entry = logs_.at(required.log).fetcher.get_first_entry())
      return next_entry->position <= required.position;
    return !cluster_.has_writer_answered(required.log, entry.next_round) ||
           position.entry_index < cluster_.get_log(required.log).get_committed_index() ||
           position.entry_index == 0;
  });
  return dependency == entry.dependencies.end() ? nullptr : &*dependency;
}

}  // namespace hst::feed

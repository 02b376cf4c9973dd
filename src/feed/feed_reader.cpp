#include "feed/feed_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "hst/log_payload.h"

namespace hst::feed {
namespace {

Subscription make_subscription(const FeedOptions& options) {
  std::string name = options.name;
  if (!name.empty() && options.share_count > 1) name += fmt::format("/{}", options.share_index);
  return {options.share_index, options.share_count, options.account, options.event_callback != nullptr,
          std::move(name)};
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

}  // namespace

FeedReader::FeedReader(const FeedOptions& options, FeedCallback callback)
    : subscription_(make_subscription(options)),
      skips_missing_records_(options.skip_missing_records),
      callback_(std::move(callback)),
      event_callback_(options.event_callback),
      nodes_(subscription_),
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
    if (position.is_complete) position.is_abandoned = false;
    if (!position.is_complete) activate_log(id).was_abandoned = position.is_abandoned;
  }
  if (cursor_.has_skipped_links || cursor_.overtaking_offsets) enable_stream_tracker();
}

const FeedCursor& FeedReader::get_cursor() const {
  static const FeedCursor kDefaultCursor;
  return has_start_ ? cursor_ : kDefaultCursor;
}

void FeedReader::set_nodes(const std::set<std::string>& names, TimePoint now) {
  for (const std::string& name : nodes_.set_nodes(names, now)) {
    table_.forget_node(name);
    reset_requests(name);
  }
}

void FeedReader::update_logs(const FeedLogUpdate& update) {
  for (const Incarnation id : update.passed_logs) {
    if (!finished_logs_.add_unlisted_log(id, /*serial=*/0, /*is_finished=*/true)) activate_log(id);
    table_.forget_log(id);
  }
  table_.apply_update(update);
  for (const LogRecord& record : update.records) handle_record(record.log);
  for (const auto& [id, index] : update.floors) {
    if (logs_.contains(id)) activate_log(id);
  }
  is_catch_up_check_due_ = true;
}

void FeedReader::handle_record(Incarnation id) {
  if (finished_logs_.is_passed(id)) return;
  const LogView& view = table_.get_log(id);
  const auto position = cursor_.positions.find(id);
  if (position == cursor_.positions.end()) {
    if (!finished_logs_.add_unlisted_log(id, view.serial, view.is_finished)) activate_log(id);
  } else if (!position->second.is_complete) {
    activate_log(id);
  } else if (finished_logs_.is_verified() && view.is_finished) {
    finished_logs_.add_complete_log(id, view.serial);
    ++status_.entry_count;
  }
  if (finished_logs_.is_passed(id)) table_.forget_log(id);
}

void FeedReader::verify_finished_logs() {
  if (finished_logs_.is_verified()) return;
  const bool is_skip = !finished_logs_.matches_cursor();
  if (is_skip && !(skips_missing_records_ && table_.is_verified() && nodes_.has_current_inventories()))
    return;
  std::vector<Incarnation> logs = finished_logs_.accept_logs();
  if (is_skip) {
    skip_lost_entries();
    ++status_.entry_count;
    // A backup can have logs that have finished since, and the cursor has read those.
    for (const Incarnation id : logs) {
      if (!finished_logs_.is_passed(id) && table_.get_log(id).serial <= cursor_.finished_serial &&
          !table_.find_writer(id))
        cursor_.positions[id].is_complete = true;
    }
  }
  for (const auto& [id, position] : cursor_.positions) {
    if (table_.get_log(id).has_record) logs.push_back(id);
  }
  for (const Incarnation id : logs) handle_record(id);
}

void FeedReader::open_channel(const std::string& node_name) {
  table_.forget_node(node_name);
  nodes_.open_channel(node_name);
  reset_requests(node_name);
}

void FeedReader::reset_requests(const std::string& node_name) {
  for (auto& [id, log] : logs_) {
    log.fetcher.handle_reconnection(node_name);
    log.scanner.handle_reconnection(node_name);
    log.prober.handle_reconnection(node_name);
  }
}

bool FeedReader::read_replies(const std::string& node_name, TimePoint now) {
  nodes_.record_reply(node_name, now);
  FrameChannel& channel = nodes_.get_channel(node_name);
  while (std::optional<Reply> reply = channel.read_message<Reply>()) {
    std::visit(Overloaded{[&](Inventory& inventory) { handle_inventory(node_name, inventory); },
                          [&](ReadReply& entries) { handle_read_reply(node_name, std::move(entries), now); }},
               *reply);
  }
  return channel.is_valid();
}

bool FeedReader::advance_time(TimePoint now) {
  nodes_.advance_time(now);
  const bool has_inventories = nodes_.has_initial_inventories();
  const bool is_poll =
      std::exchange(had_initial_inventories_, has_inventories) != has_inventories || now >= poll_time_;
  if (is_poll) {
    poll_time_ = now + kPollInterval;
    for (auto& [id, log] : logs_) due_logs_.emplace_hint(due_logs_.end(), id, &log);
  }
  verify_finished_logs();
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
  if (is_poll && streams_ && !cursor_.has_skipped_links && !cursor_.overtaking_offsets && are_logs_linked()) {
    streams_.reset();
    requested_round_ = resolution_round_ = scanned_round_ = 0;
  }
  for (const auto& [id, log] : due_logs_) request_entries(id, *log, now);
  std::erase_if(due_logs_, [](const auto& entry) { return !entry.second->fetcher.get_first_entry(); });
  const bool was_caught_up = status_.is_caught_up;
  if (!was_caught_up && (std::exchange(is_catch_up_check_due_, false) || is_poll)) update_catch_up();
  // A consumer may exit as soon as it has caught up, so it reports that progress at once.
  if (nodes_.is_round_due() || status_.is_caught_up != was_caught_up) {
    nodes_.set_progress(measure_progress());
    nodes_.start_round(nodes_.get_next_round());
  }
  return has_start_ && status_.entry_count != std::exchange(reported_entry_count_, status_.entry_count);
}

void FeedReader::request_entries(Incarnation id, ActiveLog& log, TimePoint now) {
  request_scan(id, log, now);
  if (is_searching_start()) return;
  log.fetcher.request_entries(table_, nodes_, now);
  if (!log.has_links) return;
  const LogView& view = table_.get_log(id);
  const std::uint64_t index = view.find_gap_end(log.fetcher.get_end_index());
  if (index == log.fetcher.get_end_index() || index == log.probed_index) return;
  if (index != log.prober.get_end_index()) log.prober.skip_to(index);
  log.prober.request_entries(table_, nodes_, now);
}

FeedReader::ActiveLog& FeedReader::activate_log(Incarnation id) {
  auto entry = logs_.find(id);
  if (entry == logs_.end()) {
    const std::uint64_t index = cursor_.positions[id].entry_index;
    entry = logs_.emplace(id, ActiveLog{{id, index}, {id, 0}, {id, UINT64_MAX}}).first;
    entry->second.read_time = view_time_;
    cursor_.precedes_all_logs = false;
  }
  if (entry->second.has_links && !table_.get_log(id).has_links) {
    entry->second.has_links = false;
    enable_stream_tracker();
  }
  return *(due_logs_[id] = &entry->second);
}

void FeedReader::handle_inventory(const std::string& node_name, const Inventory& inventory) {
  nodes_.handle_inventory(node_name, inventory);
  table_.handle_inventory(node_name, inventory);
  for (const LogDescription& description : inventory.changed_logs) {
    if (logs_.contains(description.log)) activate_log(description.log);
  }
}

void FeedReader::handle_read_reply(const std::string& node_name, ReadReply reply, TimePoint now) {
  const Incarnation id = reply.log;
  if (!logs_.contains(id) || reply.entries.empty()) return;
  ActiveLog& log = activate_log(id);
  // The record may come later, and may name a repetition of the seal in a later generation.
  if (reply.ends_with_seal) {
    const std::optional<LogEnd>& recorded_end = table_.get_log(id).end;
    table_.set_end(id, {reply.entries.back().index + 1, reply.entries.back().position,
                        reply.ends_with_loss || (recorded_end && recorded_end->may_lack_entries)});
  }
  if (log.prober.is_expected(reply)) {
    log.prober.skip_reply(node_name, reply, now);
    log.probed_index = reply.begin_index;
    skip_empty_range(id, log, reply);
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
  log.fetcher.add_reply(node_name, std::move(reply), nodes_.get_next_round(), now);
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
    return try_complete_log(id);
  });
}

bool FeedReader::try_deliver_entry(Incarnation id, ActiveLog& log) {
  const FetchedEntry* entry = log.fetcher.get_first_entry();
  if (!entry || (entry->follows_loss && !skips_missing_records_)) return false;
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
               record.end_offset, id, entry.time, payload.message});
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
  if (entry.follows_loss) skip_lost_entries();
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

bool FeedReader::try_complete_log(Incarnation id) {
  if (is_log_obsolete(id)) {
    // A log of which nothing was read is read from its start if it ever gets a record.
    if (cursor_.positions.at(id) == FeedCursor::Position{}) {
      cursor_.positions.erase(id);
      logs_.erase(id);
      cursor_.precedes_all_logs = has_start_ && cursor_.positions.empty();
      ++status_.entry_count;
      return is_catch_up_check_due_ = true;
    }
  } else if (!has_reached_end(id)) {
    return false;
  } else if (table_.get_log(id).end->may_lack_entries || is_beyond_end(id)) {
    if (!skips_missing_records_) return false;
    skip_lost_entries();
  }
  complete_log(id);
  return true;
}

void FeedReader::complete_log(Incarnation id) {
  cursor_.positions.at(id) = {.is_complete = true};
  logs_.erase(id);
  ++status_.entry_count;
  is_catch_up_check_due_ = true;
  if (table_.get_log(id).has_record) handle_record(id);
}

bool FeedReader::has_reached_end(Incarnation id) const {
  const std::optional<LogEnd>& end = table_.get_log(id).end;
  return end && cursor_.positions.at(id).entry_index >= end->index;
}

// Such a cursor shows a loss that no member has detected.
bool FeedReader::is_beyond_end(Incarnation id) const {
  const std::optional<LogEnd>& end = table_.get_log(id).end;
  const FeedCursor::Position& position = cursor_.positions.at(id);
  if (!end) return false;
  return end->position ? position.committed_position > *end->position : position.entry_index > end->index;
}

const Dependency* FeedReader::find_unmet_dependency(const FetchedEntry& entry) const {
  const auto dependency = std::ranges::find_if(entry.dependencies, [&](const Dependency& required) {
    const auto known = cursor_.positions.find(required.log);
    if (known == cursor_.positions.end()) return !finished_logs_.contains(required.log);
    const FeedCursor::Position& position = known->second;
    if (position.is_complete ||
        std::max(position.committed_position, position.skipped_position) >= required.position)
      return false;
    // After a skipped range, the next entry or the writer's inventory shows that the position has been
    // passed.
    if (const FetchedEntry* next_entry = logs_.at(required.log).fetcher.get_first_entry())
      return next_entry->position <= required.position;
    const std::string* writer_name = table_.find_writer(required.log);
    return !writer_name || !nodes_.has_answered(*writer_name, entry.next_round) ||
           position.entry_index < table_.get_log(required.log).get_committed_index() ||
           position.entry_index == 0;
  });
  return dependency == entry.dependencies.end() ? nullptr : &*dependency;
}

}  // namespace hst::feed

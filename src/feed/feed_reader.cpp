#include "feed/feed_reader.h"

#include <absl/container/flat_hash_set.h>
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

}  // namespace

FeedReader::FeedReader(const FeedOptions& options, std::size_t replica_count, FeedCallback callback)
    : subscription_(make_subscription(options)),
      skips_missing_records_(options.skip_missing_records),
      has_initial_cursor_(!options.cursor.positions.empty()),
      callback_(std::move(callback)),
      event_callback_(options.event_callback),
      cluster_(subscription_, replica_count),
      cursor_(options.cursor) {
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
  if (event_callback_ && replica_count == 1)
    throw Error(ErrorKind::kInvalidArgument,
                "feed: a cluster with replica_count=1 records no session events");
  for (const auto& [id, position] : options.cursor.positions) {
    if (!position.is_complete) activate_log(id);
  }
}

void FeedReader::open_channel(const std::string& node_name) {
  cluster_.open_channel(node_name);
  for (auto& [id, log] : logs_) {
    log.fetcher.handle_reconnection(node_name);
    log.scanner.handle_reconnection(node_name);
  }
}

bool FeedReader::read_replies(const std::string& node_name, TimePoint now) {
  cluster_.record_reply(node_name, now);
  FrameChannel& channel = cluster_.get_channel(node_name);
  while (std::optional<Reply> reply = channel.read_message<Reply>()) {
    std::visit(Overloaded{[&](Inventory& inventory) { handle_inventory(node_name, inventory); },
                          [&](ReadReply& entries) { handle_read_reply(node_name, std::move(entries)); }},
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
  bool has_progressed = false;
  while (deliver_ready_entries() || resolve_unknown_predecessor()) has_progressed = true;
  if (is_poll && streams_ && status_.is_caught_up &&
      std::ranges::all_of(logs_, [](const auto& entry) { return entry.second.is_replicated; }))
    streams_.reset();
  for (const auto& [id, log] : due_logs_) request_entries(id, *log, now);
  std::erase_if(due_logs_, [](const auto& entry) { return !entry.second->fetcher.get_first_entry(); });
  if (!status_.is_caught_up && (std::exchange(is_catch_up_check_due_, false) || is_poll)) update_catch_up();
  if (cluster_.is_round_due()) {
    cluster_.set_progress(measure_progress());
    cluster_.start_round(cluster_.get_next_round());
  }
  return has_progressed;
}

void FeedReader::request_entries(Incarnation id, ActiveLog& log, TimePoint now) {
  if (!log.fetcher.is_full()) return log.fetcher.request_entries(cluster_, now);
  std::uint64_t index = std::max(log.scanner.get_end_index(), log.fetcher.get_end_index());
  if (index >= log.resolution_index) return;
  if (may_skip(index < cluster_.get_log(id).get_expired_index()))
    index = cluster_.get_log(id).find_gap_end(index);
  if (index > log.scanner.get_end_index()) log.scanner.skip_to(index);
  log.scanner.request_entries(cluster_, now);
}

FeedReader::ActiveLog& FeedReader::activate_log(Incarnation id) {
  auto entry = logs_.find(id);
  if (entry == logs_.end())
    entry = logs_.emplace(id, ActiveLog{{id, cursor_.positions[id].entry_index}, {id, 0}}).first;
  return *(due_logs_[id] = &entry->second);
}

void FeedReader::handle_inventory(const std::string& node_name, const Inventory& inventory) {
  cluster_.handle_inventory(node_name, inventory);
  for (const storage::LogDescription& log : inventory.changed_logs) {
    if (cursor_.positions[log.log].is_complete) continue;
    if (!log.is_replicated()) activate_log(log.log).is_replicated = false;
    if (!activate_log(log.log).is_replicated && !streams_) streams_.emplace();
  }
  if (!streams_ && !status_.is_caught_up && may_skip(cluster_.has_expired_entries())) streams_.emplace();
}

void FeedReader::handle_read_reply(const std::string& node_name, ReadReply reply) {
  const auto log = logs_.find(reply.log);
  // An older node omits the events, so the request times out and goes to the next holder.
  if (log == logs_.end() || (event_callback_ && !reply.extension)) return;
  due_logs_[reply.log] = &log->second;
  LogFetcher& scanner = log->second.scanner;
  if (streams_ && log->second.fetcher.is_full() && scanner.is_expected(reply) &&
      reply.begin_index >= log->second.fetcher.get_end_index()) {
    for (const SelectedEntry& entry : reply.entries) streams_->add_scanned_entry(entry);
    return scanner.skip_to(reply.entries.back().index + 1);
  }
  if (!log->second.fetcher.is_expected(reply)) return;
  // The initial cursor can point into an entry.
  if (const FeedCursor::Position& position = cursor_.positions.at(reply.log);
      position.entry_index == reply.entries.front().index) {
    std::erase_if(reply.entries.front().records,
                  [&](const SelectedRecord& record) { return record.record_index < position.record_index; });
  }
  if (streams_) {
    for (const SelectedEntry& entry : reply.entries) streams_->add_buffered_entry(entry);
  }
  log->second.fetcher.add_reply(node_name, std::move(reply), cluster_.get_next_round());
}

bool FeedReader::deliver_ready_entries() {
  const std::uint64_t previous_entry_count = status_.entry_count;
  const bool has_inventories = cluster_.has_initial_inventories();
  for (const auto& [id, log] : due_logs_) {
    if (log->backlog_end_index == 0 && has_inventories)
      log->backlog_end_index = cluster_.get_log(id).get_committed_index();
  }
  // A skipped range can hold the link between two ownerships of a stream. Only their times order them then.
  if (status_.is_caught_up || !may_skip(cluster_.has_expired_entries() || !has_inventories)) {
    for (const auto& [id, log] : due_logs_) {
      while (try_deliver_entry(id, *log)) {
      }
    }
  } else if (has_inventories) {
    deliver_in_time_order();
  }
  std::erase_if(due_logs_, [&](const auto& entry) {
    const auto& [id, log] = entry;
    if (log->fetcher.get_first_entry()) return false;
    skip_missing_range(id, *log);
    if (log->fetcher.get_end_index() >= cluster_.get_log(id).get_committed_index()) log->backlog_time.reset();
    if (!has_reached_end(id)) return false;
    cursor_.positions.at(id) = {.is_complete = true};
    logs_.erase(id);
    ++status_.entry_count;
    return is_catch_up_check_due_ = true;
  });
  return status_.entry_count != previous_entry_count;
}

bool FeedReader::try_deliver_entry(Incarnation id, ActiveLog& log) {
  const FetchedEntry* entry = log.fetcher.get_first_entry();
  if (!entry || (entry->is_lossy_seal && !skips_missing_records_)) return false;
  while (const Dependency* dependency = find_unmet_dependency(*entry)) {
    if (!skip_unknown_log(dependency->log, *entry)) return false;
  }
  if (get_continuity(log) != Continuity::kContiguous) return false;
  deliver_entry(id, log);
  return true;
}

// Merges the logs. An entry that waits for others lets later ones pass.
void FeedReader::deliver_in_time_order() {
  if (std::ranges::any_of(logs_,
                          [&](const auto& entry) { return is_backlog_pending(entry.first, entry.second); }))
    return;
  std::map<std::pair<SystemTime, Incarnation>, ActiveLog*> heads;
  const auto add_head = [&](Incarnation id, ActiveLog* log) {
    if (const FetchedEntry* entry = log->fetcher.get_first_entry())
      heads.emplace(std::pair{entry->time, id}, log);
  };
  for (const auto& [id, log] : due_logs_) add_head(id, log);
  for (auto head = heads.begin(); head != heads.end();) {
    const Incarnation id = head->first.second;
    ActiveLog* const log = head->second;
    if (try_deliver_entry(id, *log)) {
      if (is_backlog_pending(id, *log)) return;
      heads.erase(head);
      add_head(id, log);
      head = heads.begin();
    } else if (const FetchedEntry& entry = *log->fetcher.get_first_entry();
               find_unmet_dependency(entry) && !awaits_other_entries(entry)) {
      return;
    } else {
      ++head;
    }
  }
}

// Whether the log's next entry, which is not buffered yet, may be older than the buffered ones of other logs.
bool FeedReader::is_backlog_pending(Incarnation id, const ActiveLog& log) const {
  const std::uint64_t index = log.fetcher.get_end_index();
  if (!log.is_replicated || log.fetcher.get_first_entry() || index >= log.backlog_end_index) return false;
  const LogView& view = cluster_.get_log(id);
  return index < view.get_committed_index() &&
         (index < view.get_expired_index() || view.find_gap_end(index) == index);
}

bool FeedReader::has_reached_end(Incarnation id) const {
  const std::uint64_t end_index = cluster_.get_log(id).get_end_index();
  return end_index > 0 && cursor_.positions.at(id).entry_index >= end_index;
}

void FeedReader::deliver_entry(Incarnation id, ActiveLog& log) {
  const FetchedEntry& entry = *log.fetcher.get_first_entry();
  FeedCursor::Position& position = cursor_.positions.at(id);
  const std::uint64_t previous_index = position.entry_index;
  for (const SelectedRecord& record : entry.records) {
    if (record.record_index < position.record_index) continue;  // The callback has thrown before.
    position.record_index = record.record_index + 1;
    // Behind a skipped range, only commit times have ordered the record, and their clocks can be wrong.
    const bool is_overtaken =
        streams_ && may_skip(cluster_.has_expired_entries()) && streams_->is_overtaken(record);
    if (streams_) streams_->add_delivered_record(record);
    if (!is_selected(record)) continue;
    status_.has_skipped_records |= is_overtaken;
    if (is_overtaken) continue;
    const LogPayload payload = parse_log_payload(record.payload).value_or(LogPayload{});
    callback_({payload.account, payload.stream_bytes, record.connection, record.epoch, record.begin_offset,
               record.end_offset, id, entry.time});
  }
  for (const SelectedEvent& event : entry.events) {
    if (event.record_index < position.record_index || !event_callback_) continue;
    position.record_index = event.record_index + 1;
    event_callback_({event.is_end ? SessionEvent::Kind::kEnd : SessionEvent::Kind::kStart, event.account,
                     event.connection, event.offset, event.is_end ? event.cause : CloseCause::kCompleted,
                     event.reason_code, entry.time});
  }
  status_.has_skipped_records |= entry.is_lossy_seal;
  log.backlog_time = entry.time;
  position = {entry.index + 1, 0, std::max(position.committed_position, entry.position)};
  is_catch_up_check_due_ |= position.entry_index >= log.catch_up_index && previous_index < log.catch_up_index;
  log.fetcher.pop_entry();
  ++status_.entry_count;
}

void FeedReader::skip_missing_range(Incarnation id, ActiveLog& log) {
  const LogView& view = cluster_.get_log(id);
  FeedCursor::Position& position = cursor_.positions.at(id);
  if (view.holders.empty() && skips_missing_records_ && !is_abandoned(id) &&
      cluster_.has_initial_inventories())
    return abandon_log(id);
  std::uint64_t end_index = view.find_gap_end(position.entry_index);
  if (end_index == position.entry_index || !may_skip(position.entry_index < view.get_expired_index()) ||
      !cluster_.has_initial_inventories())
    return;
  if (!skips_missing_records_) end_index = std::min(end_index, view.get_expired_index());
  // Retention has overtaken a new consumer.
  if (!skips_missing_records_ && end_index > log.backlog_end_index) return;
  position = {end_index, 0, position.committed_position};
  log.fetcher.skip_to(end_index);
  status_.has_skipped_records = true;
  ++status_.entry_count;
}

bool FeedReader::skip_unknown_log(Incarnation id, const FetchedEntry& dependent_entry) {
  if (logs_.contains(id) || !may_skip(cluster_.has_expired_entries())) return false;
  cluster_.start_round(dependent_entry.next_round);
  if (!cluster_.is_round_complete(dependent_entry.next_round, /*ignores_unreachable_nodes=*/true))
    return false;
  activate_log(id);
  abandon_log(id);
  return true;
}

void FeedReader::abandon_log(Incarnation id) {
  cursor_.positions.at(id).committed_position = UINT64_MAX;
  status_.has_skipped_records = true;
  ++status_.entry_count;
}

// A record's predecessor was committed before it. So if no log has one after a later round, it was delivered
// before the initial cursor or no longer exists.
bool FeedReader::resolve_unknown_predecessor() {
  if (!streams_) return false;
  std::optional<std::pair<SystemTime, Incarnation>> oldest;
  const Continuity limit = may_skip(cluster_.has_expired_entries()) ? Continuity::kGap : Continuity::kUnknown;
  for (const auto& [id, log] : due_logs_) {
    const FetchedEntry* entry = log->fetcher.get_first_entry();
    if (!entry || log->is_replicated || get_continuity(*log) > limit) continue;
    if (!oldest || entry->time < oldest->first) oldest = {entry->time, id};
  }
  if (!oldest) return false;
  ActiveLog& log = logs_.at(oldest->second);
  if (!has_fetched_round(log.fetcher.get_first_entry()->next_round)) return false;
  if (get_continuity(log) == Continuity::kGap) status_.has_skipped_records = true;
  deliver_entry(oldest->second, log);
  return true;
}

bool FeedReader::has_fetched_round(std::uint64_t round) {
  if (resolution_round_ < round) {
    cluster_.start_round(round);
    if (!cluster_.is_round_complete(round, /*ignores_unreachable_nodes=*/skips_missing_records_))
      return false;
    resolution_round_ = round;
    for (auto& [id, log] : logs_) log.resolution_index = cluster_.get_log(id).get_committed_index();
  }
  return std::ranges::all_of(logs_, [&](const auto& entry) {
    const ActiveLog& log = entry.second;
    if (cluster_.get_log(entry.first).holders.empty()) return is_abandoned(entry.first);
    return std::max(log.fetcher.get_end_index(), log.scanner.get_end_index()) >= log.resolution_index;
  });
}

const Dependency* FeedReader::find_unmet_dependency(const FetchedEntry& entry) const {
  const auto dependency = std::ranges::find_if(entry.dependencies, [&](const Dependency& required) {
    const auto position = cursor_.positions.find(required.log);
    if (position == cursor_.positions.end()) return true;
    if (position->second.is_complete || position->second.committed_position >= required.position)
      return false;
    // After a skipped range, only the next entry shows that the position has been passed.
    const FetchedEntry* next_entry = logs_.at(required.log).fetcher.get_first_entry();
    return !next_entry || next_entry->position <= required.position;
  });
  return dependency == entry.dependencies.end() ? nullptr : &*dependency;
}

// A dependency on an unknown log, or on one that was skipped to its end, is soon resolved without any entry.
bool FeedReader::awaits_other_entries(const FetchedEntry& entry) const {
  const Dependency* dependency = find_unmet_dependency(entry);
  return dependency != nullptr && logs_.contains(dependency->log) && !has_reached_end(dependency->log);
}

// Of the first entry of `log`: the worst of its records.
FeedReader::Continuity FeedReader::get_continuity(const ActiveLog& log) const {
  Continuity worst = Continuity::kContiguous;
  if (log.is_replicated) return worst;
  absl::flat_hash_set<std::pair<ConnectionId, Epoch>> ownerships;
  for (const SelectedRecord& record : log.fetcher.get_first_entry()->records) {
    if (!ownerships.emplace(record.connection, record.epoch).second) continue;
    const Continuity continuity = streams_->get_continuity(record);
    // The gaps in a stream of another account are the records that the subscription omits.
    worst = std::max(
        worst, continuity == Continuity::kGap && !is_selected(record) ? Continuity::kUnknown : continuity);
  }
  return worst;
}

bool FeedReader::is_selected(const SelectedRecord& record) const {
  return subscription_.includes_account(parse_log_payload(record.payload).value_or(LogPayload{}).account);
}

bool FeedReader::may_skip(bool is_expired) const {
  return skips_missing_records_ || (is_expired && !has_initial_cursor_ && !status_.is_caught_up);
}

std::optional<InventoryRequest::Extension> FeedReader::measure_progress() {
  if (!cluster_.has_initial_inventories()) return std::nullopt;
  InventoryRequest::Extension progress;
  for (const auto& [id, log] : logs_) {
    const FetchedEntry* entry = log.fetcher.get_first_entry();
    const LogView& view = cluster_.get_log(id);
    const std::uint64_t index = log.fetcher.get_end_index();
    if (const std::optional<SystemTime> time = entry ? entry->time : log.backlog_time) {
      progress.unread_time = std::min(progress.unread_time.value_or(*time), *time);
    } else if (view.holders.empty() ? !is_abandoned(id) : view.find_gap_end(index) > index) {
      return std::nullopt;
    }
  }
  return progress;
}

void FeedReader::update_catch_up() {
  if (!cluster_.has_initial_inventories()) return;
  bool is_complete = true;
  for (auto& [id, log] : logs_) {
    const LogView& view = cluster_.get_log(id);
    if (view.holders.empty()) {
      is_complete = is_complete && is_abandoned(id);
      continue;
    }
    if (!cluster_.covers_log(id) && !skips_missing_records_) {
      is_complete = false;
      continue;
    }
    // A generation that a lost writer had started may have entries behind those reported first.
    if (std::exchange(log.generation, view.get_generation()) < view.get_generation() &&
        !cluster_.find_writer(id))
      log.catch_up_index = UINT64_MAX;
    // A lost writer may have acknowledged entries that the other members do not know to be committed.
    std::uint64_t saved_index = view.get_committed_index();
    if (view.get_end_index() == 0 && !cluster_.find_writer(id))
      saved_index = std::max(saved_index, view.find_maximum(&storage::LogDescription::appended_index));
    log.catch_up_index = std::min(log.catch_up_index, saved_index);
    if (cursor_.positions.at(id).entry_index < log.catch_up_index) is_complete = false;
  }
  status_.is_caught_up = is_complete && cluster_.list_required_nodes().empty();
}

FeedStatus FeedReader::get_status() const {
  FeedStatus status = status_;
  status.unreachable_nodes = cluster_.list_unreachable_nodes();
  if (!cluster_.has_initial_inventories()) return status;
  if (const std::vector<std::string> names = cluster_.list_required_nodes(); !names.empty()) {
    status.blockers.push_back(
        fmt::format("records may exist only on the unreachable nodes {}", fmt::join(names, ", ")));
  }
  if (const std::vector<std::string> names = cluster_.list_older_nodes(); event_callback_ && !names.empty())
    status.blockers.push_back(
        fmt::format("the nodes {} need an upgrade to serve session events", fmt::join(names, ", ")));
  for (const auto& [id, log] : logs_) {
    if (const auto blocker = describe_blocker(id, log))
      status.blockers.push_back(fmt::format("log {:016x}: {}", id.get_value(), *blocker));
  }
  return status;
}

std::optional<std::string> FeedReader::describe_blocker(Incarnation id, const ActiveLog& log) const {
  if (const FetchedEntry* entry = log.fetcher.get_first_entry()) {
    if (entry->is_lossy_seal)
      return "a quorum of its group has lost its disks, so its last committed records may be missing";
    const Dependency* dependency = find_unmet_dependency(*entry);
    if (!dependency)
      return fmt::format("entry {} continues a stream whose earlier records have not been found",
                         entry->index);
    return fmt::format("entry {} follows position {} of log {:016x}", entry->index, dependency->position,
                       dependency->log.get_value());
  }
  const LogView& view = cluster_.get_log(id);
  const std::uint64_t index = cursor_.positions.at(id).entry_index;
  if (view.holders.empty() && !is_abandoned(id)) return "no reachable node holds it";
  if (const std::uint64_t end_index = view.find_gap_end(index); end_index > index) {
    return fmt::format("{} entries [{}, {})",
                       index < view.get_expired_index() ? "retention has removed" : "no reachable node holds",
                       index, end_index);
  }
  if (!cluster_.covers_log(id)) return "no quorum of its group is reachable, so its end is unknown";
  if (!cluster_.find_writer(id) && index < view.find_maximum(&storage::LogDescription::appended_index))
    return fmt::format("its group has not decided whether entry {} is committed", index);
  return std::nullopt;
}

}  // namespace hst::feed

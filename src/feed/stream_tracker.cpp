#include "feed/stream_tracker.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace hst::feed {
namespace {

// The number of connections for which a cluster is designed.
constexpr std::size_t kMaxRecentCount = 1'000'000;

}  // namespace

std::optional<AccountPosition> find_account_position(const SelectedRecord& record) {
  const LogPayload payload = parse_log_payload(record.payload).value_or(LogPayload{});
  if (payload.account_epoch == Epoch{}) return std::nullopt;
  return AccountPosition{ConnectionId{storage::compute_checksum(to_bytes(payload.account))},
                         StreamOffset{payload.account_epoch.get_value()}};
}

// Nothing follows a session's end, so it needs no span.
void StreamTracker::add_scanned_entry(Incarnation log, const SelectedEntry& entry) {
  for (const SelectedRecord& record : entry.records) {
    // A message has no connection, and only its account orders it.
    if (record.connection != ConnectionId{})
      add_span(record.connection, {log, record.epoch, get_order_key(record), entry.index});
    if (const auto account = find_account_position(record))
      add_span(account->id, {log, Epoch{account->offset.get_value()}, {account->offset, false}, entry.index});
  }
  for (const SelectedEvent& event : entry.events) {
    if (!event.is_end) add_span(event.connection, {log, Epoch{}, {event.offset, false}, entry.index});
  }
}

void StreamTracker::add_span(ConnectionId connection, const Span& span) {
  auto& spans = spans_[connection];
  const auto existing = std::ranges::find_if(
      spans, [&](const Span& other) { return other.log == span.log && other.epoch == span.epoch; });
  if (existing == spans.end()) return spans.push_back(span);
  existing->first_key = std::min(existing->first_key, span.first_key);
  existing->last_index = std::max(existing->last_index, span.last_index);
}

bool StreamTracker::add_delivered_record(const SelectedRecord& record, bool may_precede_gap,
                                         bool may_follow_gap) {
  const StreamEnd* known_end = find_stream_end(record.connection);
  const StreamEnd previous = known_end != nullptr ? *known_end : StreamEnd{};
  const bool follows_gap = previous.follows_gap || (may_follow_gap && record.begin_offset > previous.offset);
  const bool is_first_selected = follows_gap && is_selected(record, subscription_);
  if (recent_.size() >= kMaxRecentCount) older_ = std::exchange(recent_, {});
  recent_[record.connection] = {std::max(previous.offset, record.end_offset), may_precede_gap,
                                follows_gap && !is_first_selected};
  return is_first_selected;
}

bool StreamTracker::has_delivered_prefix(ConnectionId connection, StreamOffset offset) const {
  const StreamEnd* end = find_stream_end(connection);
  return end != nullptr && end->offset >= offset && !end->follows_gap;
}

void StreamTracker::remove_entry(const SelectedEntry& entry) {
  for (const SelectedRecord& record : entry.records) {
    remove_delivered_spans(record.connection);
    if (const auto account = find_account_position(record)) remove_delivered_spans(account->id);
  }
  for (const SelectedEvent& event : entry.events) remove_delivered_spans(event.connection);
}

void StreamTracker::remove_delivered_spans(ConnectionId connection) {
  const auto entry = spans_.find(connection);
  if (entry == spans_.end()) return;
  const auto delivered = std::ranges::remove_if(
      entry->second, [&](const Span& span) { return !is_pending_(span.log, span.last_index); });
  entry->second.erase(delivered.begin(), delivered.end());
  if (entry->second.empty()) spans_.erase(entry);
}

StreamTracker::Continuity StreamTracker::get_continuity(Incarnation log, const SelectedEntry& entry) const {
  for (const SelectedEvent& event : entry.events) {
    if (has_pending_predecessor(log, event.connection, {event.offset, event.is_end}))
      return Continuity::kPredecessorBuffered;
  }
  Continuity worst = Continuity::kContiguous;
  absl::flat_hash_set<std::pair<ConnectionId, Epoch>> ownerships;
  for (const SelectedRecord& record : entry.records) {
    if (const auto account = find_account_position(record);
        account && has_pending_predecessor(log, account->id, {account->offset, false}))
      return Continuity::kPredecessorBuffered;
    if (!ownerships.emplace(record.connection, record.epoch).second || record.begin_offset == StreamOffset{})
      continue;
    if (has_pending_predecessor(log, record.connection, get_order_key(record)))
      return Continuity::kPredecessorBuffered;
    const StreamEnd* end = find_stream_end(record.connection);
    if (end != nullptr && record.begin_offset <= end->offset) continue;
    // The gaps in a stream of another account are the records that the subscription omits.
    const bool is_gap = end != nullptr && !end->may_precede_gap && is_selected(record, subscription_);
    worst = std::max(worst, is_gap ? Continuity::kGap : Continuity::kUnknown);
  }
  return worst;
}

bool StreamTracker::has_pending_predecessor(Incarnation log, ConnectionId connection,
                                            const OrderKey& key) const {
  const auto entry = spans_.find(connection);
  return entry != spans_.end() && std::ranges::any_of(entry->second, [&](const Span& span) {
           return span.log != log && span.first_key < key && is_pending_(span.log, span.last_index);
         });
}

bool StreamTracker::is_overtaken(const SelectedRecord& record) const {
  const StreamEnd* end = find_stream_end(record.connection);
  return end != nullptr && record.begin_offset < end->offset;
}

const StreamTracker::StreamEnd* StreamTracker::find_stream_end(ConnectionId connection) const {
  for (const EndOffsets* offsets : {&recent_, &older_}) {
    if (const auto entry = offsets->find(connection); entry != offsets->end()) return &entry->second;
  }
  return nullptr;
}

}  // namespace hst::feed

#include "loadtest/history/log_reducer.h"

#include <fmt/core.h>

#include <algorithm>

#include "hst/log_payload.h"

namespace hst::history {
namespace {

bool is_continuation(const DeliveredRange& previous, const DeliveredRange& next) {
  return previous.end_offset == next.begin_offset && (previous.order_count > 0) == (next.order_count > 0) &&
         previous.first_sequence + previous.order_count == next.first_sequence;
}

// Any irregularity starts a new range, so the checker sees it.
void append_range(std::vector<DeliveredRange>& ranges, const DeliveredRange& next) {
  if (ranges.empty() || !is_continuation(ranges.back(), next)) return ranges.push_back(next);
  ranges.back().end_offset = next.end_offset;
  ranges.back().order_count += next.order_count;
  ranges.back().digest += next.digest;
}

}  // namespace

void LogReducer::add_record(const ReplayedRecord& record) {
  Ownership& ownership =
      incarnations_[record.incarnation][{record.connection.get_value(), record.epoch.get_value()}];
  if (!advance_copy(ownership, record)) return;

  StreamOffset offset = record.begin_offset;
  if (const std::optional<LogPayload> payload = parse_log_payload(record.payload)) {
    const venue::AccountHash account = venue::hash_account(payload->account);
    ByteView bytes = payload->stream_bytes;
    while (offset < record.end_offset && offset + bytes.size() == record.end_offset) {
      const venue::ParsedMessage parsed = venue::parse_message(bytes, DeliveryRecord::kMaxPayloadSize);
      const auto* order = std::get_if<venue::Order>(&parsed.message);
      if (order == nullptr || !venue::verify_body(account, *order, parsed.body)) break;
      append_range(ownership.ranges, {record.connection, record.epoch, offset, offset + parsed.size,
                                      order->sequence, 1, compute_digest(account, offset, *order)});
      offset += parsed.size;
      bytes = bytes.subspan(parsed.size);
    }
    if (!bytes.empty()) add_content_violation(record, offset);
  }
  if (offset < record.end_offset)
    append_range(ownership.ranges, {record.connection, record.epoch, offset, record.end_offset});
}

// Returns false if an earlier copy has `record`. A duplicate within one copy is a second delivery.
bool LogReducer::advance_copy(Ownership& ownership, const DeliveryRecord& record) const {
  if (std::exchange(ownership.copy_index, copy_index_) != copy_index_) ownership.copy_end_offset = {};
  if (record.begin_offset < ownership.copy_end_offset) return true;
  ownership.copy_end_offset = record.end_offset;
  return copy_index_ == 0 || std::ranges::none_of(ownership.ranges, [&](const DeliveredRange& range) {
           return range.begin_offset <= record.begin_offset && record.end_offset <= range.end_offset;
         });
}

void LogReducer::add_content_violation(const DeliveryRecord& record, StreamOffset offset) {
  violations_.add_violation(
      ViolationKind::kContentMismatch,
      fmt::format("connection {:016x}: {} logged bytes at offset {} that are not an order of the account",
                  record.connection.get_value(), node_name_, offset.get_value()));
}

History LogReducer::make_history() const {
  History history{.violations = violations_};
  for (const auto& [incarnation, ownerships] : incarnations_) {
    auto& ranges = history.incarnations.emplace_back(IncarnationHistory{node_name_, is_gateway_}).ranges;
    for (const auto& [key, ownership] : ownerships)
      ranges.insert(ranges.end(), ownership.ranges.begin(), ownership.ranges.end());
  }
  return history;
}

}  // namespace hst::history

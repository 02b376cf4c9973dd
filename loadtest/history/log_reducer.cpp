#include "loadtest/history/log_reducer.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "hst/log_payload.h"

namespace hst::history {
namespace {

constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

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
  std::vector<DeliveredRange>& ranges =
      extend_generation(record).ownerships[{record.connection, record.epoch}];
  StreamOffset offset = record.begin_offset;
  if (const std::optional<LogPayload> payload = parse_log_payload(record.payload)) {
    const venue::AccountHash account = venue::hash_account(payload->account);
    ByteView bytes = payload->stream_bytes;
    while (offset < record.end_offset && offset + bytes.size() == record.end_offset) {
      const venue::ParsedMessage parsed = venue::parse_message(bytes, DeliveryRecord::kMaxPayloadSize);
      const auto* order = std::get_if<venue::Order>(&parsed.message);
      if (order == nullptr || !venue::verify_body(account, *order, parsed.body)) break;
      append_range(ranges, {record.connection, record.epoch, offset, offset + parsed.size, order->sequence, 1,
                            compute_digest(account, offset, *order)});
      offset += parsed.size;
      bytes = bytes.subspan(parsed.size);
    }
    if (!bytes.empty()) add_content_violation(record, offset);
  }
  if (offset < record.end_offset)
    append_range(ranges, {record.connection, record.epoch, offset, record.end_offset});
}

LogReducer::Generation& LogReducer::extend_generation(const ReplayedRecord& record) {
  const auto [entry, is_new] = generations_.try_emplace({record.incarnation, record.generation});
  LogCopy& copy = entry->second.copy;
  if (is_new) {
    copy = {.node_name = record.node_name.empty() ? node_name_ : std::string{record.node_name},
            .incarnation = record.incarnation,
            .generation = record.generation};
  }
  if (std::exchange(entry->second.end_index, record.entry_index + 1) != record.entry_index + 1) {
    ++copy.entry_count;
    copy.index_digest = std::rotl(copy.index_digest + record.entry_index + 1, 32) * kGoldenRatio;
  }
  return entry->second;
}

void LogReducer::add_content_violation(const DeliveryRecord& record, StreamOffset offset) {
  violations_.add_violation(
      ViolationKind::kContentMismatch,
      fmt::format("connection {:016x}: {} logged bytes at offset {} that are not an order of the account",
                  record.connection.get_value(), node_name_, offset.get_value()));
}

History LogReducer::make_history() const {
  History history{.violations = violations_};
  for (const auto& [key, generation] : generations_) {
    LogCopy& copy = history.log_copies.emplace_back(generation.copy);
    for (const auto& [ownership, ranges] : generation.ownerships)
      copy.ranges.insert(copy.ranges.end(), ranges.begin(), ranges.end());
  }
  return history;
}

}  // namespace hst::history

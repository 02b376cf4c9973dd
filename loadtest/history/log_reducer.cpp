#include "loadtest/history/log_reducer.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "apps/venue/book_messages.h"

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

void append_range(std::vector<MessageRange>& ranges, const MessageRange& next) {
  if (ranges.empty()) return ranges.push_back(next);
  MessageRange& last = ranges.back();
  if (last.count == 1) last.sequence_step = next.first_sequence - last.first_sequence;
  if (std::tuple{next.account_epoch, next.connection, next.first_message_number, next.first_sequence} !=
      std::tuple{last.account_epoch, last.connection, last.first_message_number + last.count,
                 last.first_sequence + last.count * last.sequence_step})
    return ranges.push_back(next);
  last.last_order_number = next.last_order_number;
  ++last.count;
}

// Whether `order` is the generated one that `ticket` describes.
bool is_order_of_ticket(venue::AccountHash account, const venue::BookTicket& ticket, ByteView order) {
  const venue::ParsedMessage parsed = venue::parse_message(order, DeliveryRecord::kMaxPayloadSize);
  const auto* header = std::get_if<venue::Order>(&parsed.message);
  return header != nullptr && parsed.size == order.size() && header->sequence == ticket.sequence &&
         venue::verify_body(account, *header, parsed.body);
}

}  // namespace

void LogReducer::add_record(const ReplayedRecord& record) {
  Generation& generation = extend_generation(record);
  const std::optional<LogPayload> payload = parse_log_payload(record.payload);
  if (payload && payload->message) return add_message(generation, *payload);
  std::vector<DeliveredRange>& ranges = generation.ownerships[{record.connection, record.epoch}];
  StreamOffset offset = record.begin_offset;
  if (payload) {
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

void LogReducer::add_message(Generation& generation, const LogPayload& payload) {
  const MessageHeader& header = payload.message.value();
  const auto add_violation = [&](ViolationKind kind, std::string_view finding) {
    violations_.add_violation(kind, fmt::format("account {}, message {} of {}: {}", payload.account,
                                                header.sequence_number, header.sender, finding));
  };
  const bool is_fill = !venue::parse_book_name(payload.account);
  const std::optional<std::uint32_t> book = venue::parse_book_name(is_fill ? header.sender : payload.account);
  if (!book) return;  // A message of another node.program.
  if (header.return_reason)
    return add_violation(ViolationKind::kMessageReturned, to_string(*header.return_reason));
  const venue::AccountHash trader = venue::hash_account(is_fill ? payload.account : header.sender);
  const std::optional<venue::BookTicket> ticket = venue::parse_ticket(payload.stream_bytes);
  if (!ticket ||
      (!is_fill && !is_order_of_ticket(trader, *ticket, payload.stream_bytes.subspan(sizeof *ticket))))
    return add_violation(ViolationKind::kContentMismatch, "it is not an order of the trader, or its fill");
  append_range(generation.channels[{trader.get_value(), *book, is_fill}],
               {.trader = trader.get_value(),
                .book = *book,
                .is_fill = is_fill,
                .account_epoch = payload.account_epoch,
                .connection = ticket->connection,
                .first_message_number = header.sequence_number,
                .first_order_number = ticket->order_number,
                .last_order_number = ticket->order_number,
                .first_sequence = ticket->sequence,
                .count = 1});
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
    for (const auto& [channel, ranges] : generation.channels)
      copy.messages.insert(copy.messages.end(), ranges.begin(), ranges.end());
  }
  return history;
}

}  // namespace hst::history

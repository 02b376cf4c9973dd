#include "apps/log/record_printer.h"

#include <fmt/chrono.h>

#include "apps/venue/messages.h"
#include "hst/delivery_store.h"

namespace hst {

void RecordPrinter::start_line(std::chrono::sys_time<Duration> commit_time, ConnectionId connection) {
  const Duration time = commit_time.time_since_epoch();
  // Formatting a date costs more than the rest of the line.
  if (const std::time_t second = time / std::chrono::seconds{1}; std::exchange(second_, second) != second)
    second_text_ = fmt::format("{:%FT%T}", fmt::gmtime(second));
  line_.clear();
  append_text(FMT_COMPILE("{}.{:06}Z connection={:016x}"), second_text_,
              time % std::chrono::seconds{1} / std::chrono::microseconds{1}, connection.get_value());
}

void RecordPrinter::print_event(const SessionEvent& event) {
  start_line(event.commit_time, event.connection);
  const bool is_end = event.kind == SessionEvent::Kind::kEnd;
  fmt::format_to(fmt::appender(line_), " event=session_{} account={:?}", is_end ? "end" : "start",
                 event.account);
  if (is_end)
    append_text(FMT_COMPILE(" final_offset={} cause={}"), event.offset.get_value(), to_string(event.cause));
  if (event.reason_code != ReasonCode::kUnspecified)
    append_text(FMT_COMPILE(" reason={}"), to_string(event.reason_code));
  line_.push_back('\n');
  output_.append_text({line_.data(), line_.size()});
}

void RecordPrinter::print_record(const FeedRecord& record) {
  if (format_ == RecordFormat::kData) return output_.append_text(to_text(record.data));
  start_line(record.commit_time, record.connection);
  append_text(FMT_COMPILE(" epoch={} begin={} end={}"), record.epoch.get_value(),
              record.begin_offset.get_value(), record.end_offset.get_value());
  if (record.account.empty()) {
    line_.append(std::string_view{record.begin_offset == StreamOffset{} ? " logon" : " empty"});
  } else {
    fmt::format_to(fmt::appender(line_), " account={:?}", record.account);
    if (const std::optional<MessageHeader>& message = record.message) {
      fmt::format_to(fmt::appender(line_), " sender={:?} sequence={}", message->sender,
                     message->sequence_number);
      if (message->return_reason)
        append_text(FMT_COMPILE(" returned={}"), to_string(*message->return_reason));
    } else if (application_ == ApplicationKind::kOrders) {
      append_orders(record.data);
    }
    if (format_ == RecordFormat::kLineWithData)
      fmt::format_to(fmt::appender(line_), " data={:02x}", fmt::join(record.data, ""));
  }
  line_.push_back('\n');
  output_.append_text({line_.data(), line_.size()});
}

// Appends ` orders=1-3,7` for the sequence numbers of the orders in `stream_bytes`.
void RecordPrinter::append_orders(ByteView stream_bytes) {
  ranges_.clear();
  while (true) {
    const venue::ParsedMessage parsed = venue::parse_message(stream_bytes, DeliveryRecord::kMaxPayloadSize);
    const auto* order = std::get_if<venue::Order>(&parsed.message);
    if (order == nullptr) break;
    if (ranges_.empty() || ranges_.back().second + 1 != order->sequence)
      ranges_.emplace_back(order->sequence, 0);
    ranges_.back().second = order->sequence;
    stream_bytes = stream_bytes.subspan(parsed.size);
  }
  std::string_view separator = " orders=";
  for (const auto& [first, last] : ranges_) {
    append_text(FMT_COMPILE("{}{}"), std::exchange(separator, ","), first);
    if (last != first) append_text(FMT_COMPILE("-{}"), last);
  }
}

}  // namespace hst

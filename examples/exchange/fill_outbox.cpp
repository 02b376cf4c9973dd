#include "fill_outbox.h"

#include <algorithm>

#include "order.h"

namespace exchange {
namespace {

// A move or a resume reunites a session with its account sooner.
constexpr hst::Duration kRequeueTimeout = std::chrono::seconds{5};
// A longer interval between two checks means that no session could run.
constexpr hst::Duration kMaxCheckInterval = std::chrono::milliseconds{500};
constexpr std::string_view kResentSuffix = " resent";

std::string mark_resent(std::string_view fills) {
  std::string marked_fills;
  while (!fills.empty()) {
    const std::string_view line = take_field(fills, '\n');
    marked_fills.append(line).append(line.ends_with(kResentSuffix) ? "" : kResentSuffix).append("\n");
  }
  return marked_fills;
}

}  // namespace

void FillOutbox::write_state(hst::StateWriter& writer) const {
  writer.write_fields(unsent_fills_);
  for (const auto& [connection, delivery] : deliveries_) writer.write_fields(connection, delivery.fills);
}

void FillOutbox::read_state(hst::StateReader& reader) {
  reader.read_fields(unsent_fills_);
  while (!reader.is_at_end()) reader.read_fields(deliveries_[reader.read_field<hst::ConnectionId>()].fills);
}

std::size_t FillOutbox::get_size() const {
  std::size_t size = unsent_fills_.size();
  for (const auto& [connection, delivery] : deliveries_) size += delivery.fills.size();
  return size;
}

void FillOutbox::mark_sent(hst::ConnectionId connection) {
  if (!unsent_fills_.empty()) deliveries_[connection].fills += std::exchange(unsent_fills_, {});
}

void FillOutbox::remove_acknowledged_fills(const hst::ConnectionInfo& info) {
  const auto entry = deliveries_.find(info.id);
  if (entry == deliveries_.end()) return;
  Delivery& delivery = entry->second;
  if (info.saved_offset < delivery.measured_offset) return;
  delivery.fills.erase(0, delivery.measured_size);
  delivery.measured_size = delivery.fills.size();
  delivery.measured_offset = info.written_offset;
  if (delivery.fills.empty() || info.saved_offset == info.written_offset) deliveries_.erase(entry);
}

void FillOutbox::requeue_abandoned_fills(hst::ConnectionId caller, hst::TimePoint now) {
  const hst::Duration interval = std::min(now - std::exchange(check_time_, now), kMaxCheckInterval);
  for (auto entry = deliveries_.begin(); entry != deliveries_.end();) {
    auto& [connection, delivery] = *entry;
    delivery.absence_duration = connection == caller ? hst::Duration{} : delivery.absence_duration + interval;
    if (delivery.absence_duration < kRequeueTimeout) {
      ++entry;
    } else {
      unsent_fills_.insert(0, mark_resent(delivery.fills));
      entry = deliveries_.erase(entry);
    }
  }
}

}  // namespace exchange

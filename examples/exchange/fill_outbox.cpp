#include "fill_outbox.h"

#include <algorithm>

#include "order.h"

namespace exchange {
namespace {

// By default, a session that is away from its account for this long has timed out and cannot resume.
constexpr hst::Duration kRequeueTimeout = std::chrono::seconds{90};
// A longer interval between two checks means that the sessions on this node could not run.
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

std::size_t FillOutbox::get_unacknowledged_size(hst::ConnectionId connection) const {
  const auto entry = deliveries_.find(connection);
  return entry == deliveries_.end() ? 0 : entry->second.fills.size();
}

bool FillOutbox::has_fills_for(hst::ConnectionId connection) const {
  return !unsent_fills_.empty() || std::ranges::any_of(deliveries_, [&](const auto& entry) {
    return entry.first == connection || !entry.second.has_session;
  });
}

void FillOutbox::mark_sent(hst::ConnectionId connection) {
  if (unsent_fills_.empty()) return;
  Delivery& delivery = deliveries_[connection];
  delivery.fills += std::exchange(unsent_fills_, {});
  delivery.has_session = true;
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

void FillOutbox::requeue_fills(hst::ConnectionId connection, std::optional<std::uint64_t> unsaved_size) {
  const auto entry = deliveries_.extract(connection);
  if (!entry) return;
  std::string_view fills = entry.mapped().fills;
  // A fill is acknowledged if at least `unsaved_size` written bytes follow it.
  for (std::string_view later_fills = fills; unsaved_size && !fills.empty(); fills = later_fills) {
    take_field(later_fills, '\n');
    if (later_fills.size() < *unsaved_size) break;
  }
  unsent_fills_.insert(0, mark_resent(fills));
}

void FillOutbox::requeue_abandoned_fills(hst::ConnectionId caller, hst::TimePoint now) {
  const hst::Duration elapsed = now - std::exchange(check_time_, now);
  for (auto entry = deliveries_.begin(); entry != deliveries_.end();) {
    auto& [connection, delivery] = *entry++;
    const hst::Duration interval = delivery.has_session ? std::min(elapsed, kMaxCheckInterval) : elapsed;
    delivery.absence_duration = connection == caller ? hst::Duration{} : delivery.absence_duration + interval;
    delivery.has_session =
        connection == caller || (delivery.has_session && delivery.absence_duration <= 2 * kMaxCheckInterval);
    if (delivery.absence_duration >= kRequeueTimeout) requeue_fills(connection);
  }
}

}  // namespace exchange

#include "message_store.h"

#include <hst/state_codec.h>

namespace fix {

void SessionHistory::advance_numbers(std::uint32_t incoming_number, std::uint32_t outgoing_number,
                                     std::string_view report) {
  next_incoming_number = incoming_number;
  next_outgoing_number = outgoing_number;
  reports.erase(reports.lower_bound(outgoing_number), reports.end());
  if (last_evicted_number >= outgoing_number) last_evicted_number = 0;
  if (!report.empty()) reports.emplace(outgoing_number - 1, report);
  if (reports.size() > kMaxReportCount) last_evicted_number = reports.extract(reports.begin()).key();
}

MessageStore::MessageStore(hst::ByteView state) {
  hst::decode_state(state, history_.next_incoming_number, history_.next_outgoing_number,
                    history_.last_evicted_number, history_.reports);
}

hst::Bytes MessageStore::save_state() const {
  return hst::encode_state(history_.next_incoming_number, history_.next_outgoing_number,
                           history_.last_evicted_number, history_.reports);
}

void MessageStore::apply_change(hst::ByteView change, std::uint32_t /*state_version*/) {
  std::uint32_t incoming_number = 0;
  std::uint32_t outgoing_number = 0;
  std::string report;
  hst::decode_state(change, incoming_number, outgoing_number, report);
  history_.advance_numbers(incoming_number, outgoing_number, report);
}

void MessageStore::advance_numbers(std::uint32_t incoming_number, std::uint32_t outgoing_number,
                                   std::string_view report) {
  history_.advance_numbers(incoming_number, outgoing_number, report);
  record_change(hst::encode_state(incoming_number, outgoing_number, report));
}

void MessageStore::end_other_sessions(hst::ConnectionId connection) {
  for (const hst::SessionProgress& other : list_sessions()) {
    if (other.connection != connection && !other.is_final) end_session(other.connection);
  }
}

}  // namespace fix

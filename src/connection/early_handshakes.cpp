#include "connection/early_handshakes.h"

#include "connection/connection_table.h"

namespace hst::core {
namespace {

bool can_continue_at(const ResumePoint& announced, const ResumePoint& actual) {
  return actual.last_epoch == announced.last_epoch && actual.consumed_offset == announced.consumed_offset &&
         announced.allows_final_offset(actual.saved_offset);
}

}  // namespace

void EarlyHandshakes::start_handshake(const PossibleOwner& owner, const ClientParameters& parameters) {
  const ResumePoint& point = parameters.resume.value();
  if (handles_by_connection_.contains(point.connection) || context_.is_at_connection_limit()) return;
  const LogMember member = owner.rank_members().front();
  const ConnectionHandle handle = table_.allocate_handle();
  auto handshake = std::make_unique<ClientHandshake>(
      context_, get_index(handle), member.public_address, member.name, context_.application.profile,
      parameters, kFirstResumeHandshakeTimeout, owner.find_resume_key(member.name));
  handshake->send_due_packets();
  entries_[handle] = {handle, point, context_.now + kFirstResumeHandshakeTimeout, std::move(handshake)};
  handles_by_route_[get_index(handle)] = handles_by_connection_[point.connection] = handle;
}

std::optional<EarlyHandshakes::Entry> EarlyHandshakes::take_handshake(const ResumeState& state) {
  const auto handle = handles_by_connection_.find(state.point.connection);
  if (handle == handles_by_connection_.end()) return std::nullopt;
  const Entry& entry = entries_.at(handle->second);
  if (!entry.handshake->get_failure() && can_continue_at(entry.point, state.point) &&
      entry.handshake->get_address() == state.predecessor.rank_members().front().public_address) {
    return take_entry(entry.handle);
  }
  discard_entry(entry.handle);
  return std::nullopt;
}

EarlyHandshakes::Entry EarlyHandshakes::take_entry(ConnectionHandle handle) {
  Entry entry = std::move(entries_.extract(handle).mapped());
  handles_by_route_.erase(get_index(handle));
  handles_by_connection_.erase(entry.point.connection);
  return entry;
}

void EarlyHandshakes::discard_entry(ConnectionHandle handle) {
  table_.release_route(get_index(take_entry(handle).handle));
}

}  // namespace hst::core

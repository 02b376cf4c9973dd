#include "apps/node/role.h"

#include "support/logging.h"

namespace hst::node {

void close_session(const Context& context, Session& session, const char* message, std::string_view reason) {
  const ConnectionInfo info = context.endpoint.get_info(session.handle).value_or(ConnectionInfo{});
  log_warning(message, {{"connection", session.connection_id},
                        {"epoch", session.epoch},
                        {"client", to_string(info.peer_address)},
                        {"account", session.state.account},
                        {"reason", reason}});
  session.phase = SessionPhase::kClosing;
  context.endpoint.close(session.handle, reason);
}

void reject_logon(const Context& context, Session& session, std::string_view reason) {
  ++context.metrics.rejected_logon_count;
  write_logon_reply(context.endpoint, session, {.rejection_reason = reason});
  close_session(context, session, "logon rejected", reason);
}

void write_bytes(Endpoint& endpoint, const Session& session, ByteView bytes) {
  if (!bytes.empty() && endpoint.write(session.handle, bytes).size != bytes.size()) {
    // A later write would leave a gap in the stream.
    endpoint.abort(session.handle, "the send buffer did not accept a write within its capacity");
  }
}

void write_logon_reply(Endpoint& endpoint, const Session& session, const venue::LogonReply& reply) {
  Bytes message;
  venue::append_message(message, reply);
  write_bytes(endpoint, session, message);
}

}  // namespace hst::node

#pragma once

#include "apps/node/context.h"

namespace hst::node {

// What differs between an admission node and a gateway.
class Role {
 public:
  virtual ~Role() = default;
  // `session` was accepted (admission) or activated (gateway).
  virtual void start_session(Session& session) = 0;
  // `session` may have input or send capacity.
  virtual void serve_session(Session& session) = 0;
  // Reads no terminal's input until `end_time`.
  virtual void pause_reading(TimePoint end_time) = 0;
  // Frees the capacity that a large turn has left.
  virtual void release_buffer() {}
};

// Closes `session` after its written bytes, and logs `message` (a string literal) with `reason`.
void close_session(const Context& context, Session& session, const char* message, std::string_view reason);
void reject_logon(const Context& context, Session& session, std::string_view reason);
// Requires bytes.size() <= get_send_capacity().
void write_bytes(Endpoint& endpoint, const Session& session, ByteView bytes);
// Requires that nothing has been written to the connection.
void write_logon_reply(Endpoint& endpoint, const Session& session, const venue::LogonReply& reply);

}  // namespace hst::node

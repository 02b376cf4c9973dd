#pragma once

#include "server/context.h"
#include "support/logging.h"

namespace hst::server {

// `message` must be a string literal.
inline void log_session_problem(const Context& context, const SessionHost& host, const char* message,
                                std::string_view reason) {
  const ConnectionInfo info = context.endpoint.get_info(host.handle).value_or(ConnectionInfo{});
  log_warning(message, {{"connection", host.connection_id},
                        {"epoch", host.epoch},
                        {"client", to_string(info.peer_address)},
                        {"account", host.state.account},
                        {"reason", reason}});
}

inline void log_connection_end(const SessionHost& host, const Closed& closed) {
  const LogLevel level = is_failure(closed.cause) ? LogLevel::kWarning : LogLevel::kDebug;
  if (!is_log_enabled(level)) return;
  write_log(level, "connection ended",
            {{"connection", host.connection_id},
             {"epoch", host.epoch},
             {"account", host.state.account},
             {"cause", to_string(closed.cause)},
             {"reason", closed.reason}});
}

}  // namespace hst::server

#pragma once

#include <algorithm>

#include "server/session_runner.h"

namespace hst::server {

// Ends connections on an operator's behalf.
class Disconnector {
 public:
  Disconnector(const Context& context, SessionRunner& runner) : context_(context), runner_(runner) {}

  static Reason get_revocation_reason() { return {ReasonCode::kUnauthorized, "the account is revoked"}; }

  // Returns the number of connections that were not closing already.
  std::uint64_t disconnect_account(std::string_view account) const {
    std::uint64_t connection_count = 0;
    for (SessionHost* host : context_.sessions.find_hosts(account)) {
      if (close_host(*host, get_disconnect_reason())) ++connection_count;
    }
    // The source of an offered connection may have committed already.
    for (SessionHost& host : context_.sessions.get_hosts()) {
      if (host.phase != SessionPhase::kOffered) continue;
      if (!host.disconnected_accounts)
        host.disconnected_accounts = std::make_unique<std::vector<std::string>>();
      host.disconnected_accounts->emplace_back(account);
    }
    if (ReplicatedLog* log = context_.replicated_log)
      connection_count += log->end_interrupted_sessions(account);
    return connection_count;
  }

  void check_revocation(SessionHost& host) const {
    if (context_.directory.is_account_revoked(host.state.account)) close_host(host, get_revocation_reason());
  }

  // The EndpointConfig::deferred_close_handler, for an operator's close and for a session's own.
  bool handle_deferred_close(ConnectionHandle handle, const Reason& reason) const {
    SessionHost* host = context_.sessions.find_host(handle);
    if (host == nullptr || !host->session || host->phase == SessionPhase::kClosing) return false;
    if (!host->state.close_reason) runner_.set_close_reason(*host, reason, is_disconnect(reason));
    return true;
  }

  void handle_activation(SessionHost& host) const {
    host.state.has_pending_replies = host.state.close_reason && is_disconnect(*host.state.close_reason);
    check_revocation(host);
    const auto accounts = std::move(host.disconnected_accounts);
    if (accounts && std::ranges::count(*accounts, host.state.account) > 0)
      close_host(host, get_disconnect_reason());
  }

 private:
  static Reason get_disconnect_reason() {
    return {ReasonCode::kUnauthorized, "an operator disconnected the account"};
  }

  // Between nodes, only its reason distinguishes a disconnect from Session::close().
  static bool is_disconnect(const Reason& reason) {
    return reason.text == get_disconnect_reason().text || reason.text == get_revocation_reason().text;
  }

  bool close_host(SessionHost& host, const Reason& reason) const {
    if (!host.is_owned() || host.state.close_reason) return false;
    if (host.session) {
      runner_.request_disconnect(host, reason);
    } else {
      context_.endpoint.abort(host.handle, reason);
    }
    return true;
  }

  const Context& context_;
  SessionRunner& runner_;
};

}  // namespace hst::server

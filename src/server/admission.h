#pragma once

#include <deque>

#include "hst/logon.h"
#include "server/handoff_scheduler.h"

namespace hst::server {

// Authenticates each logon and moves the connection to a gateway. The bytes after the logon stay unread.
class Admission {
 public:
  // `authenticator` may be null on a gateway.
  Admission(const Context& context, HandoffScheduler& scheduler, Authenticator* authenticator)
      : context_(context), scheduler_(scheduler), authenticator_(authenticator) {}

  void wait_for_logon(SessionHost& host, const PeerIdentity& client);
  void read_logon(SessionHost& host);
  // Applies the Authenticator's results, unless delivery is stalled.
  void apply_results();
  bool has_results() const { return !results_->empty() && !context_.endpoint.is_delivery_stalled(); }
  // Moves `host`, which has a logon, or rejects that.
  void move_to_gateway(SessionHost& host);
  void reject_logon(SessionHost& host, Reason reason);
  void handle_close(const SessionHost& host) { client_identities_.erase(host.handle); }

 private:
  struct Result {
    ConnectionHandle handle;
    std::size_t request_size = 0;
    Bytes parameters;
    AuthenticationResult result;
    bool is_verification = false;
  };

  void set_logon_timeout(SessionHost& host, const char* reason_text);
  void apply_result(SessionHost& host, Result& result);
  void confirm_token(SessionHost& host);
  bool try_write_reply(const SessionHost& host, const LogonReply& reply);
  std::optional<Reason> check_logon(const SessionHost& host, const Logon& logon) const;

  const Context& context_;
  HandoffScheduler& scheduler_;
  Authenticator* authenticator_;
  std::map<ConnectionHandle, PeerIdentity> client_identities_;  // Of the clients that have a certificate.
  // The Authenticator's callbacks hold weak references.
  std::shared_ptr<std::deque<Result>> results_ = std::make_shared<std::deque<Result>>();
};

}  // namespace hst::server

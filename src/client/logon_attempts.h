#pragma once

#include <functional>
#include <string>
#include <vector>

#include "hst/connector.h"

namespace hst::core {

// Decides when to start a handshake with which admission node. Handshakes overlap, so that a dead node costs
// no timeout, but only one connection at a time is selected to carry the logon request.
class LogonAttempts {
 public:
  struct Callbacks {
    std::function<ConnectionHandle(const ServerAddress&)> start_handshake;
    std::function<void(ConnectionHandle)> abandon_connection;
    std::function<bool(ConnectionHandle)> is_deferred;
  };

  // Requires `options.first_server_index`.
  LogonAttempts(const LogonOptions& options, TimePoint now, Callbacks callbacks);

  // When start_due_attempt() has work, or kNever.
  TimePoint get_deadline() const;
  void start_due_attempt(TimePoint now);
  // Its attempt is the next, and is due at `now` unless another one is selected.
  void add_server(ServerAddress server, TimePoint now);
  // Abandons the other attempts, and starts none while this one lasts. Returns its server's index.
  std::size_t select_attempt(ConnectionHandle handle);
  // The attempt's server is tried again after `retry_delay`, or never if that is zero. Returns its index.
  std::size_t fail_attempt(TimePoint now, ConnectionHandle handle, Duration retry_delay);
  // Abandons all attempts except `kept_handle`.
  void abandon_attempts(ConnectionHandle kept_handle = {});
  Duration get_interval() const { return attempt_interval_; }
  bool is_exhausted() const { return attempts_.empty() && get_deadline() == kNever; }

 private:
  struct Attempt {
    ConnectionHandle handle;
    std::size_t server_index;
  };

  TimePoint get_attempt_time() const;
  // Returns whether the newest attempt's server has deferred it, and then selects another one as the next.
  bool try_avoid_busy_server();
  void start_attempt(std::size_t server_index);
  std::size_t get_server_index(ConnectionHandle handle) const;
  void abandon_attempts_if(const std::function<bool(const Attempt&)>& predicate);

  std::vector<ServerAddress> servers_;
  std::vector<TimePoint> retry_times_;  // For each server, the earliest start of an attempt.
  Callbacks callbacks_;
  std::vector<Attempt> attempts_;  // The oldest is first.
  std::size_t next_server_index_;
  std::size_t started_count_ = 0;
  Duration attempt_interval_;
  TimePoint next_attempt_time_;
  TimePoint retry_deadline_;
  TimePoint deferral_check_time_ = kNever;
  std::size_t token_hash_;
};

// An attempt that a logon reply rejected, and after which the logon continued.
struct RejectedAttempt {
  std::string reason;
  Closed closed;
  std::uint32_t server_index = 0;
};

// What a Connector keeps until its logon is accepted or has failed.
struct PendingLogon {
  LogonAttempts attempts;
  Bytes request;
  bool is_pipelined = false;
  std::function<void(const AccountDigest&)> account_callback;
  // Both are the selected attempt's. The reply is copied, because it may exceed receive_buffer_size.
  Bytes reply;
  std::string rejection_reason;
  std::optional<RejectedAttempt> last_rejection;
};

}  // namespace hst::core

#pragma once

#include "connection/handshake_stream.h"

namespace hst::core {

// The client's side of a handshake. It alone retransmits; the server only answers.
class ClientHandshake {
 public:
  ClientHandshake(EndpointContext& context, Route route, const SocketAddress& address,
                  const std::string& server_name, const ConnectionProfile& profile,
                  const ClientParameters& parameters, Duration timeout, std::optional<PreSharedKey> key);

  // Returns whether `packet` shows that the server can still complete this handshake.
  bool handle_packet(const HandshakePacket& packet);
  void handle_packet(const RetryPacket& packet);
  // Returns whether `packet` belongs to this handshake.
  bool handle_packet(const BusyPacket& packet);
  // Overrides ConnectionProfile::max_answered_flight_count.
  void remove_flight_limit() { remaining_flight_count_ = INT32_MAX; }
  // Returns whether any were due.
  bool send_due_packets();

  // Empty unless the handshake has failed or timed out.
  std::optional<Reason> get_failure() const;
  bool is_deferred() const { return is_deferred_; }
  bool is_complete() const { return stream_.is_complete(); }
  // These three require is_complete().
  const PeerIdentity& get_peer() const { return stream_.get_result().peer; }
  ServerParameters get_server_parameters() const;
  KeyLogRecord derive_keys() const;
  const SocketAddress& get_address() const { return address_; }
  Duration get_rtt() const;
  TimePoint get_deadline() const { return std::min(timeout_.get_deadline(), timer_.get_deadline()); }

 private:
  int get_copy_count() const;
  RetransmissionTimeout get_timeout() const;

  EndpointContext& context_;
  const ConnectionProfile& profile_;
  SocketAddress address_;
  std::optional<ResumePoint> resume_point_;
  HandshakeStream stream_;
  const Duration timeout_duration_;
  MacField cookie_{};
  RepeatTimer timer_;
  Timeout timeout_;
  std::optional<int> remaining_flight_count_;  // See ConnectionProfile::max_answered_flight_count.
  bool is_deferred_ = false;                   // The server's last answer was BUSY.
  bool has_waited_for_turn_ = false;           // The first BUSY has extended the timeout.
};

}  // namespace hst::core

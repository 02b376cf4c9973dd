#pragma once

#include <hst/types.h>

#include <chrono>

#include "message.h"
#include "message_store.h"

namespace fix {

// The values that come from outside the FIX session.
struct ReportContext {
  std::string gateway_name;  // The report's Text.
  std::string account;
  std::string order_id_prefix;              // Unique among all sessions.
  const SessionHistory* history = nullptr;  // Without it, a session lasts as long as its HST connection.
};

struct Response {
  std::size_t consumed_size = 0;
  bool is_order_accepted = false;
  std::string reply;
  // If set, nothing is consumed and the connection must fail, so that HST reports no ignored byte as saved.
  std::string error;
};

// The acceptor's side of one FIX session, without I/O.
class Session {
 public:
  hst::Bytes encode_state() const;
  // Throws unless `state` is a result of encode_state().
  static Session decode_state(hst::ByteView state);

  // Handles the first message of `input`, unless that is incomplete.
  std::optional<Response> handle_input(std::string_view input, const ReportContext& context);
  std::string create_heartbeat();
  std::string create_test_request();
  std::string create_logout(const std::string& text);

  bool is_awaiting_logon() const { return phase_ == Phase::kAwaitingLogon; }
  std::uint32_t get_next_incoming_number() const { return next_incoming_number_; }
  std::uint32_t get_next_outgoing_number() const { return next_outgoing_number_; }
  bool is_logged_out() const { return phase_ == Phase::kLoggedOut; }
  // Zero if no heartbeats are to be sent.
  std::chrono::seconds get_heartbeat_interval() const {
    return std::chrono::seconds{heartbeat_interval_seconds_};
  }

 private:
  enum class Phase : std::uint8_t { kAwaitingLogon, kLoggedOn, kLoggedOut };

  Response handle_message(const Message& message, const ReportContext& context);
  Response handle_next_message(const Message& message, const ReportContext& context);
  std::string handle_gap(const Message& message, const ReportContext& context);
  std::string handle_resend_request(const Message& request, const ReportContext& context);
  std::string handle_sequence_reset(const Message& reset);
  std::string handle_logon(const Message& logon);
  Response handle_order(const Message& order, const ReportContext& context);
  // Each takes the next outgoing sequence number.
  std::string create_reject(const Message& message, const std::string& text);
  std::string create_reply(const std::string& type, const std::vector<Field>& fields);

  std::string format_gap_fill(std::uint32_t first_number, std::uint32_t next_number) const;
  std::string format_repeated_report(std::string_view report) const;
  std::string format_message(const std::string& type, std::uint32_t number,
                             const std::vector<Field>& fields) const;

  std::string client_comp_id_ = "UNKNOWN";
  Phase phase_ = Phase::kAwaitingLogon;
  std::uint32_t heartbeat_interval_seconds_ = 0;
  std::uint32_t next_incoming_number_ = 1;
  std::uint32_t next_outgoing_number_ = 1;
  // The BeginSeqNo of the last ResendRequest. No other is sent until the client has repeated that message.
  std::uint32_t requested_number_ = 0;
};

}  // namespace fix

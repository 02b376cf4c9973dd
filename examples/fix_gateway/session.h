#pragma once

#include <chrono>

#include "message.h"

namespace fix {

// The acceptor's side of one FIX session, without I/O. A session lasts as long as its HST connection.
class Session {
 public:
  // An encoded reply repeats values of at most two messages: the request and the Logon.
  static constexpr std::size_t kMaxReplySize = 3 * kMaxBodySize;

  struct Response {
    std::size_t consumed_size = 0;
    bool is_order_accepted = false;
    std::string reply;
  };

  // Execution reports have `gateway_name` as their Text. `order_id_prefix` must be unique among all sessions.
  Session(std::string gateway_name, std::string account, std::string order_id_prefix)
      : gateway_name_(std::move(gateway_name)),
        account_(std::move(account)),
        order_id_prefix_(std::move(order_id_prefix)) {}

  // The application state of a handoff. decode_state() throws ProtocolError.
  std::string encode_state() const;
  static Session decode_state(const std::string& gateway_name, std::string_view state);

  // Handles the first message of `input`, unless that is incomplete.
  std::optional<Response> handle_input(std::string_view input);
  std::string create_heartbeat();

  const std::string& get_account() const { return account_; }
  // Zero if no heartbeats are to be sent.
  std::chrono::seconds get_heartbeat_interval() const { return heartbeat_interval_; }

 private:
  enum class Phase : std::uint32_t { kAwaitingLogon, kLoggedOn, kLoggedOut };

  Response handle_message(const Message& message);
  std::string handle_logon(const Message& logon);
  Response handle_order(const Message& order);
  // Each takes the next outgoing sequence number.
  std::string create_reject(const Message& message, const std::string& text);
  std::string create_logout(const std::string& text);
  std::string create_reply(const std::string& type, const std::vector<Field>& fields);

  std::string gateway_name_;
  // The application state.
  std::string account_;
  std::string order_id_prefix_;
  std::string client_comp_id_ = "UNKNOWN";
  Phase phase_ = Phase::kAwaitingLogon;
  std::chrono::seconds heartbeat_interval_{};
  std::uint32_t next_incoming_number_ = 1;
  std::uint32_t next_outgoing_number_ = 1;
};

}  // namespace fix

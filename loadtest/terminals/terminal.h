#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "loadtest/terminals/connection.h"

namespace hst::terminals {

// One simulated trader: an account, its orders, and the successive connections that carry them.
class Terminal final : public EventReceiver {
 public:
  Terminal(ShardContext& context, const TerminalIdentity& identity, TerminalSocket& socket);
  Terminal(const Terminal&) = delete;
  Terminal& operator=(const Terminal&) = delete;

  void start_logon();
  // Has no effect if the terminal is not trading: before its connect_at logon, or after its last connection.
  void submit_orders(std::uint32_t order_count, std::uint32_t reply_count, TimePoint scheduled_time);
  void pause_reader() { ++reader_pause_count_; }
  void resume_reader();
  void disconnect(bool is_graceful);
  // Closes the connection as soon as nothing is outstanding.
  void stop();
  // Records everything that is still outstanding as unresolved.
  void abandon();

  const scenario::TerminalClass& get_class() const { return class_; }
  const TerminalIdentity& get_identity() const { return identity_; }
  // The index within the class.
  std::uint32_t get_rank() const { return identity_.index - class_.first_terminal_index; }
  TerminalSocket& get_socket() const { return socket_; }
  bool is_logon_pending() const;
  bool is_finished() const { return std::holds_alternative<Ended>(state_) && closed_connections_.empty(); }

  void handle_event(const Event& event) override;

 private:
  struct NotStarted {};
  struct Handshaking {
    ConnectionHandle handle;
    TimerId timeout;
    TimePoint logon_begin_time;
    unsigned attempt;
  };
  struct Online {
    std::unique_ptr<Connection> connection;
  };
  struct Reconnecting {
    TimerId timer;
  };
  struct HandshakeQueued {};
  struct Ended {};

  Connection* find_connection() const;
  void queue_handshake();
  void start_handshake(TimePoint logon_begin_time, unsigned attempt);
  Handshaking cancel_handshake();
  void select_next_admission_node();
  void handle_handshake_timeout();
  void fail_handshake(std::string_view reason);
  void handle_draining_node();
  void handle_connected();
  void handle_close(const Closed& closed);
  void handle_final_offset(ConnectionHandle handle, std::optional<StreamOffset> final_offset);
  void schedule_reconnect(bool was_logged_on);
  void reconnect();
  void end_trading();

  void queue_orders(std::uint32_t order_count, std::uint32_t reply_count, TimePoint scheduled_time);
  void read_messages();
  void finish_if_idle();

  ShardContext& context_;
  TerminalIdentity identity_;
  const scenario::TerminalClass& class_;
  report::ClassResult& result_;
  TerminalSocket& socket_;
  std::variant<NotStarted, Handshaking, Online, Reconnecting, HandshakeQueued, Ended> state_;
  OrderQueue queue_;  // Orders that wait for a connection or for send capacity. Their bytes do not exist yet.
  std::uint64_t next_sequence_ = 0;
  std::vector<std::unique_ptr<Connection>> closed_connections_;  // Waiting for their final offset.
  std::size_t admission_index_;
  unsigned failed_logon_count_ = 0;  // Consecutive connections that ended before their logon was accepted.
  unsigned reader_pause_count_ = 0;
  bool is_trading_;
  bool is_stopping_ = false;
  bool is_outage_injected_ = false;  // A scenario event explains why there is no connection.
};

}  // namespace hst::terminals

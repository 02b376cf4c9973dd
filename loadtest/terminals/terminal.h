#pragma once

#include <map>
#include <memory>
#include <variant>

#include "loadtest/terminals/connection.h"

namespace hst::terminals {

// One simulated trader: an account, its orders, and the successive connections that carry them.
class Terminal {
 public:
  // `socket` is null if the terminal uses an edge.
  Terminal(ShardContext& context, const TerminalIdentity& identity, TerminalSocket* socket);
  Terminal(const Terminal&) = delete;
  Terminal& operator=(const Terminal&) = delete;

  void start_logon();
  // Has no effect if the terminal is not trading: before its connect_at logon, while it is suspended, or
  // after its last connection.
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
  TerminalSocket& get_socket() const { return *socket_; }
  bool is_logon_pending() const;
  bool is_finished() const { return std::holds_alternative<Ended>(state_) && closed_connections_.empty(); }

 private:
  struct NotStarted {};
  struct Handshaking {
    std::unique_ptr<Transport> transport;
    TimePoint logon_begin_time;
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
  void start_handshake(TimePoint logon_begin_time);
  LogonOptions create_logon_options() const;
  void handle_event(std::uint32_t logon_index, const ConnectorEvent& event);
  void handle_logon_sent();
  void handle_close(const Closed& closed);
  void handle_handshake_failure(const Closed& closed);
  void retire_connection(Duration retry_delay = {});
  void handle_final_offset(std::uint32_t logon_index);
  void schedule_reconnect(bool was_logged_on, Duration retry_delay);
  void reconnect();
  void end_trading();
  void record_outage(const FailoverMeter::Outage& outage);

  void queue_orders(std::uint32_t order_count, std::uint32_t reply_count, TimePoint scheduled_time);
  void read_messages();
  void finish_if_idle();

  ShardContext& context_;
  TerminalIdentity identity_;
  const scenario::TerminalClass& class_;
  report::ClassResult& result_;
  TerminalSocket* socket_;
  std::variant<NotStarted, Handshaking, Online, Reconnecting, HandshakeQueued, Ended> state_;
  OrderQueue queue_;  // Orders that wait for a connection or for send capacity. Their bytes do not exist yet.
  std::uint64_t next_sequence_ = 0;
  // Waiting for their final offset, by logon index.
  std::map<std::uint32_t, std::unique_ptr<Connection>> closed_connections_;
  FailoverMeter failover_meter_{result_.failover_delay,
                                [this](const FailoverMeter::Outage& outage) { record_outage(outage); }};
  std::uint32_t logon_index_ = 0;  // Of the latest Connector.
  std::size_t admission_index_;
  unsigned failed_logon_count_ = 0;  // Consecutive connections that ended before their logon was accepted.
  unsigned reader_pause_count_ = 0;
  bool is_trading_;
  bool is_stopping_ = false;
  bool is_outage_injected_ = false;  // A scenario event explains why there is no connection.
};

}  // namespace hst::terminals

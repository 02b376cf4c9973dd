#pragma once

#include <map>

#include "loadtest/terminals/latency_classifier.h"
#include "loadtest/terminals/order_stream.h"
#include "loadtest/terminals/shard_context.h"
#include "loadtest/terminals/socket_pool.h"

namespace hst::terminals {

struct TerminalIdentity {
  std::uint32_t index = 0;  // Across all classes and shards.
  proxy::TerminalProfile profile;
  bool has_valid_token = true;
};

// Counts a connection, or a handshake, that began at `begin_time` and has failed.
// Returns whether an injected fault of one of `possible_owners` explains that.
bool record_failure(ShardContext& context, const TerminalIdentity& terminal,
                    const std::vector<SocketAddress>& possible_owners, TimePoint begin_time,
                    std::string_view reason);

// One connection of a terminal, from the end of the handshake until its final offset is known. It runs an
// OrderStream on the transport and records the connection's measurements.
class Connection {
 public:
  // Writes the logon request. `logon_begin_time` is the start of the first handshake for this logon.
  Connection(ShardContext& context, const TerminalIdentity& terminal, Endpoint& endpoint,
             ConnectionHandle handle, TimePoint logon_begin_time);

  ConnectionHandle get_handle() const { return handle_; }
  bool is_logged_on() const { return stream_.is_logged_on(); }
  bool is_open() const { return phase_ == Phase::kOpen; }
  // Whether nothing is outstanding: no logon, order or handoff.
  bool is_idle() const {
    return is_logged_on() && !stream_.has_unanswered_orders() && handoff_targets_.empty();
  }
  // After handle_close(): whether a scenario event ended the connection.
  bool is_end_injected() const { return is_end_injected_; }

  // Moves orders from `queue` to the transport until it applies backpressure. With `should_split`, a part of
  // the last order is held back until the next call.
  void write_orders(OrderQueue& queue, bool should_split);
  void read_messages();
  void finish();
  void disconnect(bool is_graceful);
  // Aborts the connection, and returns the event that the caller will not wait for.
  Closed abandon();

  void handle_handoff(const HandoffPreparing& handoff);
  void handle_handoff(const HandoffFinished& handoff);
  // Both return orders that no server has or will get.
  OrderQueue handle_close(const Closed& closed);
  OrderQueue handle_final_offset(std::optional<StreamOffset> final_offset);

 private:
  enum class Phase : std::uint8_t {
    kOpen,
    kFinishing,
    kAbortedByEvent,
    kAbortedOnError,
    kLogonRefused,
    kCompleted
  };

  void write_message_buffer(std::size_t size_limit);
  bool write_remainder();
  void record_answer(TimePoint scheduled_time, TimePoint now);
  void record_unanswered(const OrderQueue& orders, std::uint64_t& outcome_count);
  Duration get_base_rtt(TimePoint time) const;

  ShardContext& context_;
  TerminalIdentity terminal_;
  report::ClassResult& result_;
  Endpoint& endpoint_;
  ConnectionHandle handle_;
  Phase phase_ = Phase::kOpen;
  bool is_end_injected_ = false;
  OrderStream stream_;
  LatencyClassifier latencies_;
  // The end of a message that the transport has not taken yet.
  Bytes remainder_storage_;
  ByteView remainder_;
  TimePoint logon_begin_time_;
  SocketAddress owner_;
  bool is_owner_admission_ = true;
  std::map<Epoch, SocketAddress> handoff_targets_;  // Of the attempts whose outcome is not known.
};

}  // namespace hst::terminals

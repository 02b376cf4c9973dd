#pragma once

#include <map>

#include "loadtest/terminals/failover_meter.h"
#include "loadtest/terminals/latency_classifier.h"
#include "loadtest/terminals/order_stream.h"
#include "loadtest/terminals/shard_context.h"
#include "loadtest/terminals/socket_pool.h"
#include "loadtest/terminals/transport.h"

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

// Whether an admission node that is out of service has turned the connection away, which is not a failure.
inline bool is_refusal(const Closed& closed) {
  return closed.reason_code == ReasonCode::kDraining || closed.reason_code == ReasonCode::kShuttingDown;
}

// One connection of a terminal, from the end of the handshake and across resumes until its last final offset
// is known. It runs an OrderStream on a Transport and records the connection's measurements.
class Connection {
 public:
  // `transport` has reported LogonSent. `logon_begin_time` is the start of its first handshake.
  Connection(ShardContext& context, const TerminalIdentity& terminal, std::unique_ptr<Transport> transport,
             FailoverMeter& failover_meter, TimePoint logon_begin_time);

  bool is_logged_on() const { return stream_.is_logged_on(); }
  bool is_open() const { return phase_ == Phase::kOpen; }
  // Whether nothing is outstanding: no logon, order or handoff.
  bool is_idle() const {
    return is_logged_on() && !stream_.has_unanswered_orders() && handoff_targets_.empty();
  }
  // After record_close(): whether a scenario event ended the connection.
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
  void handle_logon_acceptance();
  void handle_logon_rejection();
  void record_close(const Closed& closed);
  // After record_close(): whether the terminal waits for the final offset in order to resume.
  bool is_interrupted() const { return is_interrupted_; }
  bool try_resume() { return transport_->try_resume(); }
  void handle_resume(const Resumed& resumed);
  // Once the connection will not be resumed, both return orders that no server has or will get.
  OrderQueue take_unsent_orders();
  OrderQueue handle_final_offset();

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
  void abort_on_error(const InvalidMessage& invalid);
  void record_answer(TimePoint scheduled_time, TimePoint now);
  void record_unanswered(const OrderQueue& orders, std::uint64_t& outcome_count);
  Duration get_base_rtt(TimePoint time) const;

  ShardContext& context_;
  TerminalIdentity terminal_;
  report::ClassResult& result_;
  std::unique_ptr<Transport> transport_;
  FailoverMeter& failover_meter_;
  Phase phase_ = Phase::kOpen;
  bool is_end_injected_ = false;
  bool is_interrupted_ = false;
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

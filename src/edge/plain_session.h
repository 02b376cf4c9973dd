#pragma once

#include "edge/session.h"

namespace hst::edge {

// Carries a terminal's bytes without framing, as for a FIX engine. It survives handoffs and failovers, but
// ends with the terminal's connection, and reports no final offset.
class PlainSession final : public Session {
 public:
  // The caller has authenticated `account`.
  PlainSession(Edge& edge, const SocketAddress& client_address, std::string_view account,
               WakeupCallback wakeup_callback);

  void handle_input(ByteView input) override;
  bool handle_input_end() override;
  bool accepts_input() const override { return get_queued_size() == 0; }
  void write_output(Bytes& output) override;
  bool is_finished() const override { return is_finished_; }
  bool has_failed() const override { return !is_completed_; }

 private:
  void apply_timeouts() override;
  bool try_drain() override;
  void handle_event(const ConnectorEvent& event);
  void end_session(std::string_view code_name);

  const TimePoint start_time_;
  TimePoint drain_time_ = kNever;
  ReasonCode reason_code_ = ReasonCode::kUnspecified;
  bool is_connected_ = false;
  bool has_ended_ = false;  // The Connector gets no further byte.
  bool is_completed_ = false;
  bool is_finished_ = false;
};

}  // namespace hst::edge

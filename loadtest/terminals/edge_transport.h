#pragma once

#include "edge/terminal.h"
#include "loadtest/proxy/terminal_port.h"
#include "loadtest/terminals/edge_link.h"
#include "loadtest/terminals/shard_context.h"
#include "loadtest/terminals/transport.h"

namespace hst::terminals {

// One session through any of the edges, which it reports like a Connector. The loss of an edge is Closed, and
// the next edge's ACCEPT is FinalOffsetResolved. It opens its resume tokens, for the history's IDs and
// epochs.
class EdgeTransport final : public Transport {
 public:
  EdgeTransport(ShardContext& context, proxy::TerminalProfile profile, const LogonOptions& options,
                Connector::EventHandler handler);
  ~EdgeTransport() override;

  std::size_t write(ByteView data) override;
  ByteView peek() const override { return terminal_.peek(); }
  void consume(std::size_t size) override;
  void finish() override;
  void abort(const Reason& reason) override;
  bool try_resume() override;
  std::optional<ConnectionInfo> get_info() const override;
  LoggedOffsets get_logged_offsets() const override;
  std::size_t get_server_index() const override { return 0; }

 private:
  void connect_to_next_edge();
  TimePoint get_arrival_time(bool is_outgoing) const;
  void handle_input(const Bytes& data);
  void handle_message(const edge::Message& message);
  void handle_accept(const edge::AcceptMessage& accept);
  void handle_close(const edge::CloseMessage& close);
  void handle_failure(std::string_view reason, Duration retry_delay = {});
  void report_close(CloseCause cause, const Reason& reason);
  void send_output(bool is_ack_due = false);
  // Whether the edge owes an answer, so that its silence counts.
  bool awaits_answer() const;
  void check_silence();
  // For the events whose handler may destroy this object.
  void queue_event(ConnectorEvent event);
  void emit_next_event();

  ShardContext& context_;
  const proxy::TerminalProfile profile_;
  const Duration timeout_;
  const Connector::EventHandler handler_;
  edge::Terminal terminal_;
  std::unique_ptr<EdgeLink> link_;
  std::size_t edge_index_;
  std::size_t failure_count_ = 0;           // Since the last ACCEPT.
  std::optional<edge::ResumeToken> token_;  // Of the last ACCEPT.
  std::optional<StreamOffset> final_offset_;
  std::vector<ConnectorEvent> events_;
  TimePoint silence_start_time_;
  TimePoint pinged_silence_time_ = kNever;  // The silence_start_time_ of the last PING.
  TimerId connect_timer_;
  TimerId silence_timer_;
  TimerId ack_timer_;
  TimerId event_timer_;
  bool has_reported_close_ = false;  // Until a resume.
  bool is_aborted_ = false;
  bool is_finished_ = false;
  bool is_write_blocked_ = false;
};

}  // namespace hst::terminals

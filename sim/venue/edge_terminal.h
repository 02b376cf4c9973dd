#pragma once

#include "edge/terminal.h"
#include "sim/venue/edge_program.h"
#include "sim/venue/ledger_reader.h"

namespace hst::sim {

// Sends one TerminalHistory's orders through any of the edges. After each loss of its connection it learns
// the final offset, and then continues or ends the session.
class EdgeTerminal {
 public:
  // `edges` must outlive the terminal.
  EdgeTerminal(Scheduler& scheduler, const std::vector<Host*>& edges, VenueHistory& venue,
               TerminalHistory& history);

  // Ends or stalls the current TCP connection.
  void inject_fault();
  // Presents a token that is forged, void or another account's, which must take no connection.
  void start_intruder();

 private:
  void connect_to_edge();
  void drop_connection(Duration retry_delay);
  void handle_input(ByteView data);
  void handle_message(const edge::Message& message);
  void handle_accept(const edge::AcceptMessage& accept);
  void handle_close(const edge::CloseMessage& close);
  void verify_final_offset(StreamOffset final_offset) const;
  void schedule_order();
  void run_tick();
  void send_output(bool is_ack_due = false);
  Host& draw_edge() { return *edges_[random_.draw_index(edges_.size())]; }

  Scheduler& scheduler_;
  Random& random_ = scheduler_.get_random();
  const std::vector<Host*>& edges_;
  VenueHistory& venue_;
  TerminalHistory& history_;
  LedgerReader ledgers_{venue_, history_};
  const Duration timeout_ = random_.draw_log_uniform(500ms, 5s);
  edge::Terminal terminal_;
  std::shared_ptr<TcpConnection> connection_;
  TimePoint last_input_time_;
  TimePoint last_progress_time_;
  std::optional<StreamOffset>
      declined_offset_;    // The final offset at which it has decided to end the session.
  Bytes presented_token_;  // Of the current connection.
  Bytes void_token_;       // One that a resume has followed.
  bool is_finished_ = false;
};

}  // namespace hst::sim

#pragma once

#include <deque>

#include "hst/client.h"
#include "sim/venue/ledger_reader.h"

namespace hst::sim {

// Sends one TerminalHistory's orders through a Connector, and checks the ledgers that it receives.
class Terminal {
 public:
  Terminal(Process& process, Client& client, VenueHistory& venue, TerminalHistory& history,
           std::vector<ServerAddress> servers);

  bool has_ended() const { return history_.has_ended; }
  // Sends one more order than the history has scheduled.
  void add_order();
  // Finishes the stream if the venue allows that and nothing is outstanding.
  void finish_if_complete();

 private:
  void handle_event(const ConnectorEvent& event);
  void schedule_order();
  void write_orders();
  void read_ledgers();
  void handle_closed(const Closed& closed);
  void handle_final_offset(const FinalOffsetResolved& resolved);

  Process& process_;
  VenueHistory& venue_;
  TerminalHistory& history_;
  LedgerReader ledgers_{venue_, history_};
  std::uint64_t due_order_count_ = 0;
  std::uint64_t written_size_ = 0;
  bool was_connected_ = false;
  bool is_finished_ = false;
  bool is_closed_by_shutdown_ = false;
  Connector connector_;
};

class TerminalProgram final : public Program {
 public:
  TerminalProgram(Process& process, VenueHistory& venue, EndpointConfig config)
      : process_(process), venue_(venue), endpoint_(std::move(config), process.get_local_time()) {}

  void start_terminal(TerminalHistory& history, std::vector<ServerAddress> servers) {
    terminals_.emplace_back(process_, client_, venue_, history, std::move(servers));
  }
  Terminal& draw_terminal() {
    return terminals_[process_.get_environment().scheduler.get_random().draw_index(terminals_.size())];
  }

  Endpoint& get_endpoint() override { return endpoint_; }
  void handle_input() override { client_.advance_time(process_.get_local_time()); }
  void handle_event(const Event& event) override;
  void run_due_work() override;
  TimePoint get_next_deadline() const override { return client_.get_next_deadline(); }
  std::size_t get_session_count() const override;

 private:
  Process& process_;
  VenueHistory& venue_;
  Endpoint endpoint_;
  Client client_{endpoint_};
  std::deque<Terminal> terminals_;
};

}  // namespace hst::sim

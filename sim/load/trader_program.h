#pragma once

#include <deque>

#include "hst/client.h"
#include "sim/load/load_config.h"
#include "sim/load/load_history.h"
#include "sim/load/order_messages.h"
#include "sim/simulator/process.h"

namespace hst::sim {

// A terminal with open-loop Poisson arrivals. It resumes after each failure.
class Trader {
 public:
  Trader(Process& process, Client& client, const LoadConfig& config, LoadHistory& history,
         TerminalRecord& record, std::vector<ServerAddress> servers);

  void schedule_orders();

 private:
  void handle_event(const ConnectorEvent& event);
  void handle_preparation();
  void submit_orders();
  void append_order(const MessageHeader& order);
  void write_output();
  void read_replies();

  Process& process_;
  Scheduler& scheduler_ = process_.get_environment().scheduler;
  const TimePoint start_time_ = scheduler_.get_time();
  const LoadConfig& config_;
  LoadHistory& history_;
  TerminalRecord& record_;
  // Its own, so that a change of the protocol does not change the orders.
  Random random_;
  Bytes output_;
  std::uint32_t reply_count_ = 0;
  bool is_retry_expected_ = false;
  Connector connector_;
};

class TraderProgram final : public Program {
 public:
  TraderProgram(Process& process, const LoadConfig& config, LoadHistory& history, EndpointConfig endpoint)
      : process_(process),
        config_(config),
        history_(history),
        endpoint_(std::move(endpoint), process.get_local_time()) {}

  void add_trader(TerminalRecord& record, std::vector<ServerAddress> servers) {
    traders_.emplace_back(process_, client_, config_, history_, record, std::move(servers));
  }
  void start_orders() { std::ranges::for_each(traders_, &Trader::schedule_orders); }

  Endpoint& get_endpoint() override { return endpoint_; }
  void handle_input() override { client_.advance_time(process_.get_local_time()); }
  void handle_event(const Event& event) override {
    Event copy = event;
    client_.handle_event(copy);
  }
  TimePoint get_next_deadline() const override { return client_.get_next_deadline(); }
  std::size_t get_session_count() const override { return traders_.size(); }

 private:
  Process& process_;
  const LoadConfig& config_;
  LoadHistory& history_;
  Endpoint endpoint_;
  Client client_{endpoint_};
  std::deque<Trader> traders_;
};

}  // namespace hst::sim

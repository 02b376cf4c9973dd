#pragma once

#include "hst/server.h"
#include "sim/load/load_history.h"
#include "sim/simulator/process.h"

namespace hst::sim {

// A Server whose sessions answer each order. A logon's token starts with its terminal's index.
class GatewayProgram final : public Program, private hst::Application, private Authenticator {
 public:
  GatewayProgram(Process& process, LoadHistory& history, const DirectoryState& directory,
                 EndpointConfig endpoint);

  Server& get_server() { return server_; }
  void set_load_callback(std::function<void(const NodeLoad&)> callback) {
    load_callback_ = std::move(callback);
  }

  Endpoint& get_endpoint() override { return server_.get_endpoint(); }
  void handle_event(const Event& event) override { server_.handle_event(event); }
  void run_due_work() override {
    server_.run_due_work();
    if (const std::optional<NodeLoad> load = server_.poll_load(); load && load_callback_)
      load_callback_(*load);
  }
  TimePoint get_next_deadline() const override { return server_.get_next_deadline(); }
  std::size_t get_session_count() const override { return server_.get_connection_count(); }

 private:
  ServerConfig make_config(const DirectoryState& directory, EndpointConfig endpoint);

  ApplicationProtocol get_protocol() const override {
    return {.name = "load", .has_accounts = history_.terminals_per_account > 0};
  }
  std::unique_ptr<Session> create_session(const Logon& logon) override;
  std::unique_ptr<Session> restore_session(const SavedSession& saved) override;
  std::unique_ptr<Account> create_account(const std::string& name) override;
  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override;
  void handle_move_report(const MoveReport& report) override;
  void authenticate_logon(const AuthenticationRequest& request, Callback callback) override;

  Process& process_;
  LoadHistory& history_;
  Server server_;
  std::function<void(const NodeLoad&)> load_callback_;
};

}  // namespace hst::sim

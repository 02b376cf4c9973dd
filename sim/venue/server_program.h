#pragma once

#include "hst/server.h"
#include "sim/venue/ledger_application.h"

namespace hst::sim {

// Drives a Server and its log as run_server() does.
class ServerProgram final : public Program {
 public:
  static constexpr Duration kRestartDelay = 100ms;

  // `config` needs the directory, the settings and the process's EndpointConfig.
  ServerProgram(Process& process, VenueHistory& history, ServerConfig config);

  // Acts like SIGTERM. The host restarts after the process has exited.
  void start_shutdown();
  bool is_stopping() const { return is_stopping_; }
  Server& get_server() { return server_; }
  LedgerApplication& get_application() { return application_; }

  Endpoint& get_endpoint() override { return server_.get_endpoint(); }
  void handle_event(const Event& event) override;
  void run_due_work() override { server_.run_due_work(); }
  void handle_transmit() override;
  TimePoint get_next_deadline() const override { return server_.get_next_deadline(); }
  std::size_t get_session_count() const override {
    return server_.get_connection_count() + server_.get_pending_move_count();
  }

 private:
  ServerConfig complete_config(ServerConfig config);

  Process& process_;
  VenueHistory& history_;
  bool is_stopping_ = false;
  bool has_exited_ = false;
  LedgerApplication application_;
  Server server_;
};

}  // namespace hst::sim

#include "sim/venue/server_program.h"

#include <utility>

namespace hst::sim {

ServerProgram::ServerProgram(Process& process, VenueHistory& history, ServerConfig config)
    : process_(process),
      history_(history),
      application_(process, history),
      server_(complete_config(std::move(config)), application_) {}

ServerConfig ServerProgram::complete_config(ServerConfig config) {
  config.name = process_.get_host().get_name();
  config.authenticator = &application_;
  config.clock = [this] { return process_.get_local_time(); };
  config.handler_clock = [this] { return process_.get_local_time() + process_.get_step_cpu_time(); };
  const OpenLog& log = process_.get_log();
  config.replicated_log = log.replicated.get();
  return config;
}

void ServerProgram::start_shutdown() {
  SIM_TRACE(process_.get_environment().scheduler, process_.get_host().get_name(), "FAULT SIGTERM");
  history_.record_self_drain(process_.get_host().get_index());
  is_stopping_ = true;
  server_.start_shutdown();
}

void ServerProgram::handle_transmit() {
  if (!server_.get_shutdown_result() || std::exchange(has_exited_, true)) return;
  process_.get_environment().scheduler.schedule_after(
      {}, [&host = process_.get_host(), process = process_.weak_from_this()] {
        if (process.expired()) return;
        const OpenLog& log = process.lock()->get_log();
        try {
          if (log.local) log.local->close();
          if (log.replicated) log.replicated->flush_changes();
        } catch (const Error& error) {
          return host.handle_storage_failure(error);
        }
        host.crash_process(kRestartDelay);
      });
}

void ServerProgram::handle_event(const Event& event) {
  SIM_TRACE(process_.get_environment().scheduler, process_.get_host().get_name(), "{} on handle {:x}",
            describe_event(event.details), event.handle.get_value());
  server_.handle_event(event);
}

}  // namespace hst::sim

#include "sim/load/gateway_program.h"

#include "sim/load/order_messages.h"
#include "sim/simulator/host.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// That of the `orders` application.
constexpr std::size_t kSessionStateSize = 64;
constexpr std::uint16_t kReportSize = 140;

class OrderSession final : public Session {
 public:
  OrderSession(Process& process, TerminalRecord& terminal, std::uint32_t next_sequence)
      : process_(process), terminal_(terminal), next_sequence_(next_sequence) {}

  void handle_activation(ActivationCause /*cause*/) override {
    terminal_.gateway = process_.get_host().get_index();
    schedule_report();
  }

  std::size_t handle_input(ByteView input) override {
    const std::optional<MessageHeader> order = parse_message(input);
    if (!order) return 0;
    process_.spend_cpu_time(process_.get_host().get_config().cpu_costs.order);
    // The reply has the session's count, so the terminal detects a lost or repeated order.
    write_message({.sequence = next_sequence_++, .size = order->reply_size});
    return order->size;
  }

  void handle_timer(std::uint64_t /*timer_key*/) override {
    write_message({.sequence = MessageHeader::kReportSequence, .size = kReportSize});
    schedule_report();
  }

  Bytes save_state() const override {
    Bytes state(kSessionStateSize);
    std::memcpy(state.data(), &next_sequence_, sizeof next_sequence_);
    return state;
  }

 private:
  void write_message(const MessageHeader& header) {
    Bytes message;
    append_message(message, header);
    write(message);
  }

  void schedule_report() {
    if (terminal_.report_rate > 0)
      set_timer(0, process_.get_environment().scheduler.get_random().draw_interval(terminal_.report_rate));
  }

  Process& process_;
  TerminalRecord& terminal_;
  std::uint32_t next_sequence_;
};

}  // namespace

GatewayProgram::GatewayProgram(Process& process, LoadHistory& history, const DirectoryState& directory,
                               EndpointConfig endpoint)
    : process_(process), history_(history), server_(make_config(directory, std::move(endpoint)), *this) {}

ServerConfig GatewayProgram::make_config(const DirectoryState& directory, EndpointConfig endpoint) {
  return {.name = process_.get_host().get_name(),
          .directory = directory,
          .endpoint = std::move(endpoint),
          .authenticator = this,
          .clock = [this] { return process_.get_local_time(); },
          .handler_clock = [this] { return process_.get_local_time() + process_.get_step_cpu_time(); },
          .replicated_log = process_.get_log().replicated.get()};
}

std::unique_ptr<Session> GatewayProgram::create_session(const Logon& logon) {
  return std::make_unique<OrderSession>(process_, history_.terminals.at(std::stoull(logon.account)), 0);
}

std::unique_ptr<Session> GatewayProgram::restore_session(const SavedSession& saved) {
  std::uint32_t next_sequence = 0;
  std::memcpy(&next_sequence, saved.state.data(), sizeof next_sequence);
  return std::make_unique<OrderSession>(
      process_, history_.terminals.at(std::stoull(std::string(saved.account))), next_sequence);
}

void GatewayProgram::handle_move_report(const MoveReport& report) {
  if (report.cause == MoveCause::kAdmission) return;
  const Duration clock_offset = process_.get_local_time() - process_.get_environment().scheduler.get_time();
  history_.moves.push_back({.cause = report.cause,
                            .request_time = report.request_time - clock_offset,
                            .end_time = report.end_time - clock_offset,
                            .is_committed = report.outcome == HandoffOutcome::kCommitted,
                            .is_confirmed = report.is_confirmed});
}

}  // namespace hst::sim

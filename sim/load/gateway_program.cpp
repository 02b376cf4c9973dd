#include "sim/load/gateway_program.h"

#include "hst/state_codec.h"
#include "sim/load/order_messages.h"
#include "sim/simulator/host.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// That of the `orders` application.
constexpr std::size_t kSessionStateSize = 64;
constexpr std::uint16_t kReportSize = 140;

struct OrderCounter final : Account {
  Bytes save_state() const override { return encode_state(order_count); }

  std::uint64_t order_count = 0;
};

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
    if (has_account_state()) ++get_account_state<OrderCounter>().order_count;
    // The reply has the session's count, so the terminal detects a lost or repeated order.
    write_message({.sequence = next_sequence_++, .size = order->reply_size});
    return order->size;
  }

  void handle_timer(std::uint64_t /*timer_key*/) override {
    write_message({.sequence = MessageHeader::kReportSequence, .size = kReportSize});
    schedule_report();
  }

  Bytes save_state() const override {
    Bytes state = encode_state(next_sequence_, std::uint64_t{terminal_.index});
    state.resize(kSessionStateSize);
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
  return std::make_unique<OrderSession>(
      process_, history_.terminals.at(std::stoull(std::string(to_text(logon.attributes)))), 0);
}

std::unique_ptr<Session> GatewayProgram::restore_session(const SavedSession& saved) {
  StateReader reader(saved.state);
  const auto next_sequence = reader.read_field<std::uint32_t>();
  return std::make_unique<OrderSession>(process_, history_.terminals.at(reader.read_field<std::uint64_t>()),
                                        next_sequence);
}

std::unique_ptr<Account> GatewayProgram::create_account(const std::string& /*name*/) {
  return std::make_unique<OrderCounter>();
}

std::unique_ptr<Account> GatewayProgram::restore_account(const SavedAccount& saved) {
  auto account = std::make_unique<OrderCounter>();
  decode_state(saved.state, account->order_count);
  return account;
}

void GatewayProgram::authenticate_logon(const AuthenticationRequest& request, Callback callback) {
  const std::size_t terminal_count = history_.terminals_per_account;
  const std::string index = request.token.substr(0, request.token.find('-'));
  callback(
      Authenticated{terminal_count <= 1 ? request.token : std::to_string(std::stoull(index) / terminal_count),
                    Bytes(index.begin(), index.end())});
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

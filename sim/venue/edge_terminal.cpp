#include "sim/venue/edge_terminal.h"

#include "sim/simulator/payload.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

constexpr Duration kTerminalTickInterval = 50ms;
// A session that no edge continues for this long may reach its resume_timeout.
constexpr Duration kMaxToleratedDetachment = 45s;

}  // namespace

EdgeTerminal::EdgeTerminal(Scheduler& scheduler, const std::vector<Host*>& edges, VenueHistory& venue,
                           TerminalHistory& history)
    : scheduler_(scheduler),
      edges_(edges),
      venue_(venue),
      history_(history),
      terminal_({.logon_token = std::to_string(history.index),
                 .max_resume_age = random_.draw_choice<std::chrono::milliseconds>({0ms, 300ms, 600s})}) {
  connect_to_edge();
  schedule_order();
  run_tick();
}

void EdgeTerminal::connect_to_edge() {
  history_.has_ended = venue_.has_lost_admission_nodes;
  if (history_.has_ended) return;
  Host& edge = draw_edge();
  SIM_TRACE(scheduler_, edge.get_name(), "terminal {}: connects", history_.index);
  connection_ = TcpConnection::connect(scheduler_, edge, std::bind_front(&EdgeTerminal::handle_input, this));
  last_input_time_ = scheduler_.get_time();
  presented_token_ = terminal_.get_resume_token();
  terminal_.start_connection();
  send_output();
}

void EdgeTerminal::drop_connection(Duration retry_delay) {
  std::exchange(connection_, nullptr)->abandon();
  terminal_.end_connection();
  history_.is_connected = false;
  if (!history_.has_ended)
    scheduler_.schedule_after(retry_delay + random_.draw_log_uniform(1us, 1s), [this] { connect_to_edge(); });
}

void EdgeTerminal::inject_fault() {
  if (!connection_) return;
  SIM_TRACE(scheduler_, "terminals", "FAULT terminal {}: its TCP connection fails", history_.index);
  if (random_.draw_bool(0.7)) connection_->stall(random_.draw_bool(0.7), random_.draw_log_uniform(10ms, 10s));
  if (random_.draw_bool(0.5)) drop_connection({});
}

void EdgeTerminal::start_intruder() {
  const auto victim = std::ranges::find_if(
      venue_.terminals, [&](const TerminalHistory& other) { return other.account != history_.account; });
  const bool is_replay = !void_token_.empty();
  Bytes token = is_replay ? void_token_ : terminal_.get_resume_token();
  if (token.empty()) return;
  const bool is_forged = !is_replay && victim == venue_.terminals.end();
  if (is_forged) token[random_.draw_index(token.size())] ^= 1;
  const char* kind = is_replay ? "replayed" : is_forged ? "forged" : "stolen";
  const std::string logon_token = std::to_string(is_replay || is_forged ? history_.index : victim->index);
  const auto check_message = [this, kind](const edge::Message& message) {
    SIM_REQUIRE(!std::holds_alternative<edge::AcceptMessage>(message),
                "edge: terminal {}: a {} token was accepted", history_.index, kind);
    if (const auto* close = std::get_if<edge::CloseMessage>(&message))
      ++venue_.coverage[fmt::format("edge {} token: {}", kind, to_string(close->reason.code))];
    return true;
  };
  Bytes logon;
  append_message(logon, edge::LogonMessage{.logon_token = logon_token, .resume_token = token});
  TcpConnection::connect(scheduler_, draw_edge(),
                         [reader = edge::MessageReader{}, check_message](ByteView data) mutable {
                           reader.read_messages(data, check_message);
                         })
      ->send_to_edge(logon);
}

void EdgeTerminal::handle_input(ByteView data) {
  if (data.empty()) return drop_connection({});
  last_input_time_ = scheduler_.get_time();
  const auto malformed = terminal_.handle_input(data, std::bind_front(&EdgeTerminal::handle_message, this));
  SIM_REQUIRE(!malformed, "edge: terminal {}: {}", history_.index, malformed->reason);
  using enum edge::Terminal::Phase;
  if (terminal_.get_phase() == kDisconnected || terminal_.get_phase() == kClosed) return drop_connection({});
  send_output();
}

void EdgeTerminal::handle_message(const edge::Message& message) {
  SIM_TRACE(scheduler_, "terminals", "terminal {}: message of type {}, saved_offset={}", history_.index,
            message.index() + 1, terminal_.get_saved_offset().get_value());
  std::visit(Overloaded{[&](const edge::AcceptMessage& accept) { handle_accept(accept); },
                        [&](const edge::DataMessage&) {
                          terminal_.consume(ledgers_.read_ledgers(terminal_.peek()));
                          void_token_ = presented_token_.empty() ? void_token_ : presented_token_;
                        },
                        [&](const edge::TokenMessage&) { ++venue_.coverage["edge token updates"]; },
                        [&](const edge::GoAwayMessage& go_away) {
                          ++venue_.coverage["edge GO_AWAY: " + std::string{to_string(go_away.reason.code)}];
                        },
                        [&](const edge::CloseMessage& close) { handle_close(close); }, [](const auto&) {}},
             message);
}

void EdgeTerminal::handle_accept(const edge::AcceptMessage& accept) {
  SIM_REQUIRE(!accept.resume_token.empty(), "edge: terminal {}: ACCEPT has no token", history_.index);
  history_.is_connected = true;
  if (terminal_.get_phase() == edge::Terminal::Phase::kOpen) return;
  ++venue_.coverage["edge takeovers"];
  verify_final_offset(accept.saved_offset);
  // The feed must then have exactly the orders before this offset, whatever an earlier edge still holds.
  if (declined_offset_ || random_.draw_bool(0.1)) {
    declined_offset_ = accept.saved_offset;
    scheduler_.schedule_after(random_.draw_log_uniform(1us, 15s), [this] {
      terminal_.close("the orders are stale");
      send_output();
    });
    return;
  }
  scheduler_.schedule_after(random_.draw_log_uniform(1us, 1s), [this, connection = connection_] {
    if (connection != connection_) return;
    terminal_.resume();
    send_output();
  });
}

void EdgeTerminal::handle_close(const edge::CloseMessage& close) {
  ++venue_.coverage[fmt::format("edge CLOSE: {}, {}",
                                close.is_completed ? "completed" : to_string(close.reason.code),
                                close.is_final ? "final" : "in doubt")];
  history_.has_ended = true;
  const JustifiedFailures justified = venue_.get_justified_failures();
  const bool may_have_expired = scheduler_.get_time() - last_progress_time_ > kMaxToleratedDetachment;
  SIM_REQUIRE(!close.is_completed || is_finished_, "P1: terminal {}: it completed before its FINISH",
              history_.index);
  SIM_REQUIRE(close.is_completed || declined_offset_ || justified.may_time_out ||
                  justified.may_lack_final_offset || may_have_expired,
              "availability: terminal {}: nothing justifies CLOSE with {} ({})", history_.index,
              to_string(close.reason.code), close.reason.text);
  SIM_REQUIRE(close.is_final || justified.may_lack_final_offset,
              "final offset: terminal {}: it is unknown ({})", history_.index, close.reason.text);
  if (close.is_final) verify_final_offset(close.saved_offset);
  if (close.is_final || declined_offset_)
    history_.placed_count = declined_offset_.value_or(close.saved_offset).get_value() / kOrderSize;
}

void EdgeTerminal::verify_final_offset(StreamOffset final_offset) const {
  const std::uint64_t offset = final_offset.get_value();
  SIM_REQUIRE(offset % kOrderSize == 0 && offset >= history_.reply_count * kOrderSize &&
                  final_offset == declined_offset_.value_or(final_offset),
              "final offset: terminal {}: final_offset={} after {} replies, and an earlier one of {}",
              history_.index, offset, history_.reply_count,
              declined_offset_.value_or(StreamOffset{}).get_value());
}

void EdgeTerminal::schedule_order() {
  const std::uint64_t offset = terminal_.get_written_offset().get_value();
  if (offset == history_.order_count * kOrderSize) return;
  scheduler_.schedule_after(random_.draw_duration(2 * history_.order_interval), [this, offset] {
    terminal_.write(generate_payload(history_.index, offset, kOrderSize));
    send_output();
    schedule_order();
  });
}

void EdgeTerminal::run_tick() {
  if (history_.has_ended) return;
  scheduler_.schedule_after(kTerminalTickInterval, [this] { run_tick(); });
  if (!connection_) return;
  const Duration silence = scheduler_.get_time() - last_input_time_;
  if (silence >= timeout_) return drop_connection({});
  if (silence >= timeout_ / 2 && silence < timeout_ / 2 + kTerminalTickInterval) terminal_.send_ping();
  if (terminal_.get_phase() == edge::Terminal::Phase::kOpen &&
      terminal_.get_saved_offset() == terminal_.get_written_offset())
    last_progress_time_ = last_input_time_;
  if (venue_.may_terminals_finish && ledgers_.is_complete() && !std::exchange(is_finished_, true))
    terminal_.finish();
  send_output(/*is_ack_due=*/true);
}

void EdgeTerminal::send_output(bool is_ack_due) {
  Bytes output;
  terminal_.write_output(output, is_ack_due);
  if (connection_ && !output.empty()) connection_->send_to_edge(output);
}

}  // namespace hst::sim

// The exchange's node. It checks each order against its account's credit, and relays the engine's fills.
#include <fmt/core.h>
#include <hst/runtime.h>

#include "fill_outbox.h"
#include "fill_socket.h"

namespace exchange {

constexpr std::size_t kMaxLineSize = 256;
constexpr std::size_t kMaxUnsentSize = 4096;  // The engine keeps the further fills of an offline trader.
constexpr std::size_t kMaxUnacknowledgedSize = 16384;  // Other sessions take the further fills of a slow one.
constexpr hst::Duration kOutboxCheckInterval = std::chrono::milliseconds{100};

// The three fields are saved together, so the next owner requests exactly the fills that it lacks.
struct Portfolio final : hst::Account {
  explicit Portfolio(FillSocket& socket) : poller(socket) {}
  hst::Bytes save_state() const override {
    hst::Bytes state = hst::encode_state(used_credit, fill_count);
    hst::StateWriter writer(state);
    outbox.write_state(writer);
    return state;
  }
  void handle_activation() override {
    outbox.start_checks(hst::read_clock());
    poll_fills();
  }
  void poll_fills() {
    poller.set_request(get_name(), fill_count,
                       used_credit > 0 && outbox.get_unsent_fills().size() < kMaxUnsentSize);
  }

  std::uint64_t used_credit = 0;  // The value of the open orders.
  std::uint64_t fill_count = 0;
  FillOutbox outbox;
  FillPoller poller;
};

class TraderSession final : public hst::Session {
 public:
  TraderSession(const hst::Endpoint& endpoint, std::uint64_t credit_limit)
      : endpoint_(endpoint), credit_limit_(credit_limit) {}
  hst::Bytes save_state() const override { return {}; }

  // It sends nothing to the engine, which gets the order from the feed once the record is committed.
  std::size_t handle_input(hst::ByteView input) override {
    const std::string_view text = hst::to_text(input).substr(0, kMaxLineSize);
    const std::string_view line = text.substr(0, text.find('\n') + 1);
    if (line.empty()) {
      if (text.size() == kMaxLineSize)
        close({hst::ReasonCode::kProtocolViolation, "a line exceeds 256 bytes"});
      return 0;
    }
    const std::optional<Order> order = parse_order(line);
    if (!order && line.find_first_not_of(" \t\r\n") != std::string_view::npos)
      write("error: expected buy|sell ID QUANTITY PRICE\n");
    replace_record(hst::to_bytes(order && reserve_credit(*order) ? format_order(*order) : ""));
    return line.size();
  }

  void handle_end_of_input(hst::ByteView unread_input) override {
    if (!unread_input.empty()) return Session::handle_end_of_input(unread_input);
    is_input_finished_ = true;
    request_writable();  // It has no effect if an earlier owner has finished the stream.
  }

  void handle_activation(hst::ActivationCause) override { request_writable(); }
  void handle_writable() override {
    auto& portfolio = get_account_state<Portfolio>();
    FillOutbox& outbox = portfolio.outbox;
    if (outbox.get_unacknowledged_size(get_connection_id()) < kMaxUnacknowledgedSize) send_fills(portfolio);
    if (is_input_finished_ && portfolio.used_credit == 0 && !outbox.has_fills_for(get_connection_id()))
      finish();
    schedule_outbox_check(outbox);
  }

  // After any other cause, the connection may continue on another node.
  void handle_deactivation(const hst::SessionEnd& end) override {
    const bool has_ended = end.cause == hst::CloseCause::kTimedOut ||
                           end.cause == hst::CloseCause::kClosedByPeer ||
                           end.cause == hst::CloseCause::kClosedLocally;
    if (has_ended && has_account_state())
      get_account_state<Portfolio>().outbox.requeue_fills(get_connection_id(), end.unsaved_size);
  }

  void handle_timer(std::uint64_t) override {
    is_check_scheduled_ = false;
    FillOutbox& outbox = get_account_state<Portfolio>().outbox;
    // Without send capacity, written bytes may wait outside the endpoint.
    if (get_send_capacity() > 0) outbox.remove_acknowledged_fills(endpoint_.get_info(get_id()).value());
    outbox.requeue_abandoned_fills(get_connection_id(), get_time());
    schedule_outbox_check(outbox);
    request_writable();
  }

 private:
  void send_fills(Portfolio& portfolio) {
    if (write(portfolio.outbox.get_unsent_fills()) == hst::WriteStatus::kAccepted)
      portfolio.outbox.mark_sent(get_connection_id());
    portfolio.poll_fills();
    schedule_outbox_check(portfolio.outbox);
  }

  void schedule_outbox_check(const FillOutbox& outbox) {
    if (outbox.has_unacknowledged_fills() && !std::exchange(is_check_scheduled_, true))
      set_timer(0, kOutboxCheckInterval);
  }

  bool reserve_credit(const Order& order) {
    auto& portfolio = get_account_state<Portfolio>();
    const bool is_accepted =
        portfolio.used_credit <= credit_limit_ && order.get_value() <= credit_limit_ - portfolio.used_credit;
    if (is_accepted) portfolio.used_credit += order.get_value();
    send_fills(portfolio);  // The fills that have released credit precede the reply.
    write(fmt::format("{} {} {}\n", is_accepted ? "accepted" : "rejected", order.id,
                      credit_limit_ - std::min(portfolio.used_credit, credit_limit_)));
    return is_accepted;
  }

  const hst::Endpoint& endpoint_;
  const std::uint64_t credit_limit_;
  bool is_check_scheduled_ = false;
  bool is_input_finished_ = false;  // Not saved: handle_end_of_input() runs again on each owner.
};

class Gateway final : public hst::Application {
 public:
  explicit Gateway(hst::Runtime& runtime)
      : credit_limit_(runtime.get_settings().get("credit_limit").as_integer()),
        socket_(runtime.get_loop(),
                runtime.get_settings().get("engine_address").parse_with(hst::resolve_address),
                FillSocket::kGateway, [this](auto&, const FillMessage& message) { apply_fills(message); }) {}

  hst::ApplicationProtocol get_protocol() const override {
    return {.name = "exchange", .state_version = 3, .has_accounts = true};
  }
  bool can_restore(std::uint32_t state_version) const override {
    return state_version == 2 || state_version == 3;
  }
  std::unique_ptr<hst::Session> create_session(const hst::Logon&) override { return restore_session({}); }
  std::unique_ptr<hst::Session> restore_session(const hst::SavedSession&) override {
    return std::make_unique<TraderSession>(get_server().get_endpoint(), credit_limit_);
  }
  std::unique_ptr<hst::Account> create_account(const std::string&) override {
    return std::make_unique<Portfolio>(socket_);
  }
  std::unique_ptr<hst::Account> restore_account(const hst::SavedAccount& saved) override {
    auto portfolio = std::make_unique<Portfolio>(socket_);
    hst::StateReader reader(saved.state);
    reader.read_fields(portfolio->used_credit, portfolio->fill_count);
    portfolio->outbox.read_state(reader);
    return portfolio;
  }

 private:
  void apply_fills(const FillMessage& message) {
    auto* portfolio = static_cast<Portfolio*>(get_server().find_account(message.account));
    if (portfolio == nullptr || message.first_index != portfolio->fill_count) return;
    for (const Fill& fill : message.fills) {
      portfolio->used_credit -= std::uint64_t{fill.quantity} * fill.limit_price;
      portfolio->outbox.add_fill(format_fill(fill));
      ++portfolio->fill_count;
    }
    portfolio->poll_fills();
    for (hst::Session* session : get_server().find_sessions(message.account)) session->request_writable();
  }

  const std::uint64_t credit_limit_;
  FillSocket socket_;
};

}  // namespace exchange

int main(int argument_count, char** arguments) {
  return hst::run_server<exchange::Gateway>(argument_count, arguments);
}

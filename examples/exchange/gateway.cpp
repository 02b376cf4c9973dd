// The exchange's node. It checks each order's credit, and relays the fills from the matching engine.
#include <fmt/core.h>
#include <hst/runtime.h>

#include "fill_socket.h"

namespace exchange {

constexpr std::size_t kMaxLineSize = 256;
constexpr std::uint64_t kFillRequestTimer = 0;
constexpr hst::Duration kFillRequestTimeout = std::chrono::seconds{1};

class TraderSession final : public hst::Session {
 public:
  using RequestSender = std::function<void(const FillMessage&)>;
  TraderSession(RequestSender send_request, std::uint64_t credit)
      : send_request_(std::move(send_request)), credit_(credit) {}

  hst::Bytes save_state() const override { return hst::encode_state(credit_, open_quantity_, fill_count_); }
  void load_state(hst::ByteView state) { hst::decode_state(state, credit_, open_quantity_, fill_count_); }

  void handle_activation(hst::ActivationCause) override { request_writable(); }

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
    is_input_finished_ = true;
    if (!unread_input.empty() || open_quantity_ == 0) Session::handle_end_of_input(unread_input);
  }

  // Fills are requested only while the trader reads them.
  void handle_writable() override {
    if (open_quantity_ == 0) return;
    send_request_({.connection = get_connection_id(), .session = get_id(), .first_index = fill_count_});
    set_timer(kFillRequestTimer, kFillRequestTimeout);
  }
  void handle_timer(std::uint64_t) override { request_writable(); }

  // The written fills and fill_count_ survive a handoff or a crash together or not at all, so the next owner
  // requests exactly the fills that the trader lacks.
  void handle_fills(const FillMessage& message) {
    if (message.connection != get_connection_id() || message.first_index != fill_count_) return;
    for (const Fill& fill : message.fills) {
      write(format_fill(fill));
      open_quantity_ -= fill.quantity;
      ++fill_count_;
    }
    if (is_input_finished_ && open_quantity_ == 0) finish();
    request_writable();
  }
  void handle_undelivered_output(hst::ByteView) override {}  // The engine still has those fills.

 private:
  bool reserve_credit(const Order& order) {
    const bool is_accepted = order.get_value() <= credit_;
    if (is_accepted) {
      credit_ -= order.get_value();
      open_quantity_ += order.quantity;
      request_writable();
    }
    write(fmt::format("{} {} {}\n", is_accepted ? "accepted" : "rejected", order.id, credit_));
    return is_accepted;
  }

  RequestSender send_request_;
  std::uint64_t credit_;
  std::uint64_t open_quantity_ = 0;
  std::uint64_t fill_count_ = 0;
  bool is_input_finished_ = false;  // Not saved: handle_end_of_input() runs again on each owner.
};

class Gateway final : public hst::Application {
 public:
  explicit Gateway(hst::Runtime& runtime)
      : credit_limit_(runtime.get_settings().get("credit_limit").as_integer()),
        engine_address_(runtime.get_settings().get("engine_address").parse_with(hst::resolve_address)),
        socket_(runtime.get_loop(), get_wildcard_address(engine_address_),
                std::bind_front(&Gateway::route_fills, this)) {}

  hst::ApplicationProtocol get_protocol() const override { return {.name = "exchange", .state_version = 1}; }
  std::unique_ptr<hst::Session> create_session(const hst::Logon&) override { return make_session(); }
  std::unique_ptr<hst::Session> restore_session(const hst::SavedSession& saved) override {
    std::unique_ptr<TraderSession> session = make_session();
    session->load_state(saved.state);
    return session;
  }

 private:
  std::unique_ptr<TraderSession> make_session() {
    return std::make_unique<TraderSession>(
        [this](const FillMessage& request) { socket_.send_message(engine_address_, request); },
        credit_limit_);
  }

  void route_fills(const hst::SocketAddress& source, const FillMessage& message) {
    hst::Session* session = get_server().find_session(message.session);
    if (session && source == engine_address_) static_cast<TraderSession*>(session)->handle_fills(message);
  }

  const std::uint64_t credit_limit_;
  const hst::SocketAddress engine_address_;
  FillSocket socket_;
};

}  // namespace exchange

int main(int argument_count, char** arguments) {
  return hst::run_server<exchange::Gateway>(argument_count, arguments);
}

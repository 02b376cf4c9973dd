// A node whose sessions speak FIX 4.4. See docs/guides/fix.md.
#include <fmt/core.h>
#include <hst/runtime.h>

#include <algorithm>

#include "session.h"

namespace fix {

constexpr std::uint64_t kHeartbeatTimer = 0;
constexpr std::uint64_t kTestRequestTimer = 1;
constexpr std::uint64_t kLogoutTimer = 2;
// A handoff under loss or a failover can delay a live client's answer by some seconds.
constexpr hst::Duration kMinTestRequestTimeout = std::chrono::seconds{10};

class Gateway final : public hst::Application {
 public:
  explicit Gateway(hst::Runtime& runtime) {
    if (const auto value = runtime.get_settings().find("move_after_each_order"))
      moves_after_each_order_ = value->as_bool();
    if (const auto value = runtime.get_settings().find("keep_sequence_numbers"))
      keeps_sequence_numbers_ = value->as_bool();
  }

  hst::ApplicationProtocol get_protocol() const override {
    return {.name = "FIX.4.4", .state_version = 1, .has_accounts = keeps_sequence_numbers_};
  }
  std::unique_ptr<hst::Session> create_session(const hst::Logon&) override { return make_session({}); }
  std::unique_ptr<hst::Session> restore_session(const hst::SavedSession& saved) override {
    return make_session(Session::decode_state(saved.state));
  }
  std::unique_ptr<hst::Account> create_account(const std::string&) override {
    return std::make_unique<MessageStore>();
  }
  std::unique_ptr<hst::Account> restore_account(const hst::SavedAccount& saved) override {
    return std::make_unique<MessageStore>(saved.state);
  }

  void handle_accepted_order(hst::SessionId id) const {
    if (moves_after_each_order_ && !get_server().is_moving(id))
      get_server().move_sessions({id}, {.targets = {find_next_gateway()}});
  }

 private:
  std::unique_ptr<hst::Session> make_session(Session session) const;

  std::string find_next_gateway() const {
    std::vector<std::string> names;
    for (const hst::ClusterNode& node : get_server().get_directory().get_state().members) {
      if (node.role == hst::NodeRole::kGateway) names.push_back(node.name);
    }
    const auto own_index = std::ranges::find(names, get_server().get_node().name) - names.begin();
    return names.empty() ? "" : names[(own_index + 1) % names.size()];
  }

  bool moves_after_each_order_ = false;
  bool keeps_sequence_numbers_ = false;
};

// Runs a FIX session on an HST connection.
class GatewaySession final : public hst::Session {
 public:
  GatewaySession(const Gateway& gateway, fix::Session session)
      : gateway_(gateway), session_(std::move(session)) {}

  hst::Bytes save_state() const override { return session_.encode_state(); }

  void handle_activation(hst::ActivationCause) override {
    context_ = {.gateway_name = gateway_.get_server().get_node().name,
                .account = get_account(),
                .order_id_prefix = fmt::format("{:016x}", get_connection_id().get_value())};
  }

  std::size_t handle_input(hst::ByteView input) override {
    MessageStore* store = find_store();
    context_.history = store != nullptr ? &store->get_history() : nullptr;
    if (store != nullptr && session_.is_awaiting_logon()) store->end_other_sessions(get_connection_id());
    const std::optional<Response> response = session_.handle_input(hst::to_text(input), context_);
    if (!response) return 0;
    if (!response->is_order_accepted) replace_record({});  // A Logon may contain a password.
    restart_silence_timer(kTestRequestTimer);
    send_message(response->reply, response->is_order_accepted);
    if (!response->error.empty()) {
      close({hst::ReasonCode::kProtocolViolation, response->error});
    } else if (session_.is_logged_out()) {
      finish();
    } else if (response->is_order_accepted) {
      gateway_.handle_accepted_order(get_id());
    }
    return response->consumed_size;
  }

  void handle_end_of_input(hst::ByteView unread_input) override {
    for (const std::uint64_t key : {kHeartbeatTimer, kTestRequestTimer, kLogoutTimer}) cancel_timer(key);
    hst::Session::handle_end_of_input(unread_input);
  }

  void handle_timer(std::uint64_t key) override {
    if (key == kHeartbeatTimer) return send_message(session_.create_heartbeat());
    if (key == kTestRequestTimer) {
      send_message(session_.create_test_request());
      return restart_silence_timer(kLogoutTimer, kMinTestRequestTimeout);
    }
    const std::string reason = "the client did not answer a TestRequest";
    send_message(session_.create_logout(reason));
    close({hst::ReasonCode::kProtocolViolation, reason});
  }

 private:
  // The client has its heartbeat interval, and a fifth of that for the transmission.
  void restart_silence_timer(std::uint64_t key, hst::Duration min_delay = {}) {
    cancel_timer(kTestRequestTimer);
    cancel_timer(kLogoutTimer);
    const hst::Duration interval = session_.get_heartbeat_interval();
    if (interval.count() > 0) set_timer(key, std::max(interval + interval / 5, min_delay));
  }

  MessageStore* find_store() const {
    return has_account_state() ? &get_account_state<MessageStore>() : nullptr;
  }

  // Also stores the sequence numbers, even if `message` is empty.
  void send_message(std::string_view message, bool is_report = false) {
    if (MessageStore* store = find_store())
      store->advance_numbers(session_.get_next_incoming_number(), session_.get_next_outgoing_number(),
                             is_report ? message : "");
    if (message.empty()) return;
    write(message);
    if (const std::chrono::seconds interval = session_.get_heartbeat_interval(); interval.count() > 0) {
      set_timer(kHeartbeatTimer, interval);
    } else {
      cancel_timer(kHeartbeatTimer);
    }
  }

  const Gateway& gateway_;
  fix::Session session_;
  ReportContext context_;
};

std::unique_ptr<hst::Session> Gateway::make_session(Session session) const {
  return std::make_unique<GatewaySession>(*this, std::move(session));
}

}  // namespace fix

int main(int argument_count, char** arguments) {
  return hst::run_server<fix::Gateway>(argument_count, arguments);
}

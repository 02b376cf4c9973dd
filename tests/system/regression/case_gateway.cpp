// A gateway with accounts, written as the manual describes. Each line is a request.
#include <hst/runtime.h>

#include <iostream>

namespace {

struct CreditAccount : hst::Account {
  hst::Bytes save_state() const override { return hst::encode_state(credit); }

  std::uint64_t credit = 0;
};

class RequestSession : public hst::Session {
 public:
  RequestSession() = default;
  explicit RequestSession(hst::ByteView state) {
    hst::decode_state(state, remaining_bulk_size_, is_restorable_);
    if (!is_restorable_) throw std::runtime_error("the state has is_restorable=false");
  }

  hst::Bytes save_state() const override { return hst::encode_state(remaining_bulk_size_, is_restorable_); }

  // "bulk SIZE" gets that many bytes, and an unknown request an echo.
  std::size_t handle_input(hst::ByteView input) override {
    const std::size_t size = hst::to_text(input).find('\n');
    if (size == std::string_view::npos) return 0;
    const std::string line{hst::to_text(input.first(size))};
    if (line == "refuse_restore") is_restorable_ = false;
    if (line.starts_with("bulk ")) {
      remaining_bulk_size_ = std::stoull(line.substr(5));
      request_writable();
    } else if (line == "get_credit") {
      write(std::to_string(get_account_state<CreditAccount>().credit) + '\n');
    } else if (line == "end_other_sessions") {
      end_other_sessions();
    } else {
      write(line + '\n');
    }
    return size + 1;
  }

  void handle_writable() override {
    const std::size_t size = std::min<std::uint64_t>(remaining_bulk_size_, get_send_capacity());
    write(std::string(size, 'x'));
    remaining_bulk_size_ -= size;
    if (remaining_bulk_size_ > 0) request_writable();
  }

  void handle_deactivation(const hst::SessionEnd& end) override {
    std::cout << "cause=" << hst::to_string(end.cause) << std::endl;
  }

 private:
  // Replies with CONNECTION_ID:FINAL_OFFSET for each ended session.
  void end_other_sessions() {
    auto& account = get_account_state<CreditAccount>();
    for (const hst::SessionProgress& session : account.list_sessions()) {
      if (session.connection == get_connection_id()) continue;
      if (const auto final_offset = account.end_session(session.connection)) {
        write(std::to_string(session.connection.get_value()) + ':' +
              std::to_string(final_offset->get_value()) + ' ');
      }
    }
    write("\n");
  }

  std::uint64_t remaining_bulk_size_ = 0;
  bool is_restorable_ = true;
};

class CaseGateway : public hst::Application {
 public:
  explicit CaseGateway(hst::Runtime&) {}

  hst::ApplicationProtocol get_protocol() const override { return {.name = "cases", .has_accounts = true}; }
  std::unique_ptr<hst::Session> create_session(const hst::Logon&) override {
    return std::make_unique<RequestSession>();
  }
  std::unique_ptr<hst::Session> restore_session(const hst::SavedSession& saved) override {
    return std::make_unique<RequestSession>(saved.state);
  }
  std::unique_ptr<hst::Account> create_account(const std::string&) override {
    return std::make_unique<CreditAccount>();
  }
  std::unique_ptr<hst::Account> restore_account(const hst::SavedAccount& saved) override {
    auto account = std::make_unique<CreditAccount>();
    hst::decode_state(saved.state, account->credit);
    return account;
  }

  // `hst ctl call NODE ACCOUNT` increments the account's credit.
  void handle_command(std::string_view request, const CommandCallback& callback) override {
    auto* account = dynamic_cast<CreditAccount*>(get_server().find_account(request));
    if (account != nullptr) ++account->credit;
    callback({.is_success = account != nullptr, .text = std::string{request}});
  }
};

}  // namespace

int main(int argument_count, char** arguments) {
  return hst::run_server<CaseGateway>(argument_count, arguments);
}

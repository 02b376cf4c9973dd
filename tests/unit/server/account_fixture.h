#pragma once

#include "tests/unit/server/server_fixture.h"

namespace hst::server {

// Each line is an order that costs one unit, or a command.
struct CreditAccount final : Account {
  Bytes save_state() const override { return encode_state(spent, end_causes); }
  void handle_session_end(ConnectionId, const SessionEnd& end) override {
    end_causes.push_back(end.cause);
    if (end.reason_code == ReasonCode::kFirstApplicationCode) throw std::runtime_error("internal detail");
  }

  std::uint64_t spent = 0;
  std::vector<CloseCause> end_causes;
  bool is_new_object = true;  // Not saved.
};

class CreditSession final : public Session {
 public:
  explicit CreditSession(ApplicationProbe& probe) : probe_(probe) {}

  Bytes save_state() const override { return Bytes(state_size); }

  void handle_deactivation(const SessionEnd& end) override {
    probe_.ends.push_back(end);
    if (probe_.charged_end_cause == end.cause && has_account_state())
      get_account_state<CreditAccount>().spent += 1000;
    if (end.is_final && probe_.final_callback)
      probe_.final_callback(get_account_state<CreditAccount>().spent);
    if (deactivation_callback && has_account_state())
      deactivation_callback(get_account_state<CreditAccount>());
  }

  void handle_timer(std::uint64_t) override { write("timer\n"); }

  std::size_t handle_input(ByteView input) override {
    const std::size_t size = to_text(input).find('\n');
    if (size == std::string_view::npos) return 0;
    const std::string_view line = to_text(input.first(size));
    auto& account = get_account_state<CreditAccount>();
    if (line == "end others") {
      for (const SessionProgress& other : account.list_sessions()) {
        if (other.connection == get_connection_id()) continue;
        write("final " + std::to_string(account.end_session(other.connection)->get_value()) + '\n');
      }
    } else {
      write(std::to_string(++account.spent) + '\n');
      if (line == "throw") throw std::runtime_error("internal detail");
    }
    return size + 1;
  }

  std::size_t state_size = 0;  // restore_session() accepts only 0.
  std::function<void(CreditAccount&)> deactivation_callback;

 private:
  ApplicationProbe& probe_;
};

class CreditApplication final : public Application {
 public:
  explicit CreditApplication(ApplicationProbe& probe) : probe_(probe) {}

  ApplicationProtocol get_protocol() const override { return {.name = "credit", .has_accounts = true}; }
  std::unique_ptr<Session> create_session(const Logon&) override { return restore_session({}); }
  std::unique_ptr<Session> restore_session(const SavedSession& saved) override {
    if (!saved.state.empty()) throw std::runtime_error("undecodable");
    return std::make_unique<CreditSession>(probe_);
  }
  std::unique_ptr<Account> create_account(const std::string&) override {
    return std::make_unique<CreditAccount>();
  }
  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override {
    if (saved.account == probe_.undecodable_account) throw std::runtime_error("undecodable");
    auto account = std::make_unique<CreditAccount>();
    decode_state(saved.state, account->spent, account->end_causes);
    return account;
  }
  // The request names an account, which spends one unit.
  void handle_command(std::string_view request, const CommandCallback& callback) override {
    auto* account = static_cast<CreditAccount*>(get_server().find_account(request));
    if (account != nullptr) ++account->spent;
    callback({.is_success = account != nullptr});
  }

 private:
  ApplicationProbe& probe_;
};

class AccountTest : public ServerFixture {
 protected:
  AccountTest()
      : AccountTest([](ApplicationProbe& probe) { return std::make_unique<CreditApplication>(probe); }) {}
  explicit AccountTest(decltype(make_application_) make_application) {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    make_application_ = std::move(make_application);
    start_cluster(3);
    run_for(2s);
    account_ = choose_account(0);
  }

  void place_order(TestTerminal& terminal, int expected_total) {
    terminal.write_text("order\n");
    expect_output(terminal, std::to_string(expected_total) + '\n');
  }

  void log_off(TestTerminal& terminal) {
    terminal.endpoint->finish(terminal.handle);
    run_until([&] { return terminal.closed.has_value(); });
  }

  // It places one order, and leaves no session.
  void expect_next_total(int expected_total) {
    TestTerminal& terminal = log_on(account_);
    place_order(terminal, expected_total);
    log_off(terminal);
  }

  void resume_terminal(TestTerminal& terminal) {
    run_until([&] { return terminal.resume_state != nullptr; });
    terminal.handle = terminal.endpoint->resume(*std::exchange(terminal.resume_state, nullptr));
    terminal.closed.reset();
  }

  std::vector<std::string> list_owners() {
    std::vector<std::string> names;
    for (const TestNode& node : nodes_) {
      if (node.server && node.server->find_account(account_) != nullptr) names.push_back(node.member.name);
    }
    return names;
  }

  void set_final_callback(const std::function<void(std::uint64_t&)>& callback) {
    for (TestNode& node : nodes_) node.probe.final_callback = callback;
  }

  void charge_ends(CloseCause cause) {
    for (TestNode& node : nodes_) node.probe.charged_end_cause = cause;
  }

  // Waits until the account has an owner.
  CreditAccount& get_credit_account() {
    Account* account = nullptr;
    run_until([&] {
      return std::ranges::any_of(nodes_, [&](const TestNode& node) {
        return node.is_running() && (account = node.server->find_account(account_)) != nullptr;
      });
    });
    return static_cast<CreditAccount&>(*account);
  }

  CreditSession& get_source_session() {
    return static_cast<CreditSession&>(get_gateway(0).get_session(account_));
  }

  void stop_node(TestNode& node) {
    node.server.reset();
    node.log.reset();
  }

  // The seed selects the next incarnation.
  void erase_disk(TestNode& node) {
    node.disk = std::make_unique<sim::MemoryDisk>(now_.time_since_epoch().count(), [this] { return now_; });
  }

  std::string account_;
};

}  // namespace hst::server

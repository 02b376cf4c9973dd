#include "sim/venue/ledger_application.h"

#include <cstring>

#include "hst/server.h"
#include "hst/state_codec.h"
#include "sim/simulator/payload.h"
#include "sim/simulator/violation.h"
#include "sim/venue/account_ledger.h"

namespace hst::sim {
namespace {

constexpr std::array kCounters = {&Ledger::order_count, &Ledger::report_count, &Ledger::fill_count};
enum CounterIndex : std::uint8_t { kOrderIndex, kReportIndex, kFillIndex };

// A Session with the functions of IncrementalSession, which the Server does not know about.
class WholeStateSession : public Session {
 public:
  virtual void apply_change(ByteView change, std::uint32_t state_version) = 0;
  static void record_change(ByteView /*change*/) {}
};

template <typename Base>
class LedgerSession final : public Base {
 public:
  LedgerSession(Process& process, VenueHistory& history, const Ledger& ledger)
      : process_(process), history_(history), ledger_(ledger) {}
  ~LedgerSession() override {
    const TimePoint now = scheduler_.get_time();
    // While the log cannot commit, a session can move on without an activation.
    if (!record_)
      record_ = &history_.sessions.emplace_back(
          SessionHistory{&terminal_, process_.get_host().get_index(), now, now, CloseCause::kHandedOff});
    record_->end_time = std::min(record_->end_time, now);
  }

  void increment_counter(CounterIndex index) {
    ++(ledger_.*kCounters[index]);
    this->record_change(Bytes{index});
    Bytes output = save_state();
    if (history_.has_accounts)
      StateWriter(output).write_fields(index == kOrderIndex ? add_account_order() : 0);
    this->write(output);
    if (!history_.has_messages || !this->has_account_state()) return;
    auto& messages = dynamic_cast<MessageLedger&>(this->template get_account_state<Account>());
    if (index == kOrderIndex) messages.record_order();
    messages.send_random_messages();
  }

  void handle_activation(ActivationCause cause) override {
    SIM_TRACE(scheduler_, process_.get_host().get_name(), "terminal {}: activated by cause {} as ID {:x}",
              terminal_.index, static_cast<int>(cause), this->get_connection_id().get_value());
    verify_condition(this->get_account() == terminal_.account && !record_, "a wrong or repeated activation");
    record_ = &history_.sessions.emplace_back(
        SessionHistory{&terminal_, process_.get_host().get_index(), scheduler_.get_time()});
    record_->connection = this->get_connection_id();
    if (!terminal_.has_input) terminal_.id = record_->connection;
    if (cause == ActivationCause::kLogon) schedule_report();
  }

  std::size_t handle_input(ByteView input) override {
    if (input.size() < kOrderSize) return 0;
    const Bytes expected = generate_payload(terminal_.index, ledger_.order_count * kOrderSize, kOrderSize);
    verify_condition(to_text(input).starts_with(to_text(expected)), "an order other than the next one");
    verify_condition(record_ && !record_->end_cause, "input outside its activation");
    terminal_.id = this->get_connection_id();
    terminal_.has_input = true;
    process_.spend_cpu_time(process_.get_host().get_config().cpu_costs.order);
    increment_counter(kOrderIndex);
    return kOrderSize;
  }

  void handle_timer(std::uint64_t /*timer_key*/) override {
    increment_counter(kReportIndex);
    schedule_report();
  }

  // The terminal checks that the counters lack these bytes too.
  void handle_undelivered_output(ByteView /*output*/) override {
    ++history_.coverage["venue undelivered outputs"];
  }

  void handle_deactivation(const SessionEnd& end) override {
    SIM_TRACE(scheduler_, process_.get_host().get_name(), "terminal {}: deactivated: {}", terminal_.index,
              to_string(end.cause));
    record_->end_time = scheduler_.get_time();
    record_->end_cause = end.cause;
    if (!end.is_final) return;
    ++history_.coverage[fmt::format("venue final deactivation {}: {}",
                                    this->get_id() == SessionId{} ? "from the log" : "in place",
                                    to_string(end.cause))];
    if (!history_.has_accounts) {
      return verify_condition(end.cause != CloseCause::kTimedOut ||
                                  history_.timed_out_connections.insert(record_->connection).second,
                              "a second timeout", "session end");
    }
    verify_condition(this->has_account_state(), "a final end without its account", "session end");
    dynamic_cast<AccountLedger&>(this->template get_account_state<Account>())
        .add_end(record_->connection, /*is_deactivation=*/true);
  }

  Bytes save_state() const override {
    const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(Ledger)>>(ledger_);
    return {bytes.begin(), bytes.end()};
  }

  void apply_change(ByteView change, std::uint32_t /*state_version*/) override {
    ++(ledger_.*kCounters.at(change[0]));
  }

 private:
  // Returns the account's number of orders.
  std::uint64_t add_account_order() {
    auto& account = this->template get_account_state<Account>();
    auto& account_ledger = dynamic_cast<AccountLedger&>(account);
    verify_condition(account_ledger.get_end_count(record_->connection, /*is_deactivation=*/false) == 0,
                     "an order after its end", "session end");
    account_ledger.add_order(terminal_.index);
    verify_condition(account_ledger.get_order_count(terminal_.index) == ledger_.order_count,
                     "an account with another number of its orders", "P7");
    return account_ledger.get_total_count();
  }

  void schedule_report() {
    if (ledger_.report_count < terminal_.report_count) this->set_timer(0, terminal_.report_interval);
  }

  // The Server catches what a handler throws, so the Violation is thrown from a task.
  void verify_condition(bool condition, const char* description, const char* promise = "P1") const {
    if (condition) return;
    scheduler_.schedule_after({}, [index = terminal_.index, description, promise] {
      throw Violation(fmt::format("{}: terminal {}: its session received {}", promise, index, description));
    });
  }

  Process& process_;
  VenueHistory& history_;
  Ledger ledger_;
  Scheduler& scheduler_ = process_.get_environment().scheduler;
  TerminalHistory& terminal_ = history_.terminals.at(ledger_.terminal_index);
  SessionHistory* record_ = nullptr;
};

std::unique_ptr<Session> make_session(Process& process, VenueHistory& history, const Ledger& ledger) {
  if (ledger.terminal_index % 2 == 0)
    return std::make_unique<LedgerSession<WholeStateSession>>(process, history, ledger);
  return std::make_unique<LedgerSession<IncrementalSession>>(process, history, ledger);
}

}  // namespace

void LedgerApplication::write_fills() {
  for (const std::string& name : list_permanent_accounts()) {
    if (Account* book = get_server().find_account(name))
      dynamic_cast<MessageLedger&>(*book).send_random_messages();
  }
  for (const Session* listed : get_server().get_sessions()) {
    Session* session = get_server().find_session(listed->get_id());
    if (auto* whole = dynamic_cast<LedgerSession<WholeStateSession>*>(session)) {
      whole->increment_counter(kFillIndex);
    } else {
      dynamic_cast<LedgerSession<IncrementalSession>&>(*session).increment_counter(kFillIndex);
    }
  }
}

std::unique_ptr<Session> LedgerApplication::create_session(const Logon& logon) {
  return make_session(process_, history_,
                      {.terminal_index = std::stoull(std::string(to_text(logon.attributes)))});
}

std::unique_ptr<Session> LedgerApplication::restore_session(const SavedSession& saved) {
  Ledger ledger;
  if (saved.state.size() != sizeof ledger) return nullptr;
  std::memcpy(&ledger, saved.state.data(), sizeof ledger);
  return make_session(process_, history_, ledger);
}

std::unique_ptr<Account> LedgerApplication::create_account(const std::string& name) {
  history_.messages.existing_accounts.insert(name);
  return attach_history(make_ledger_account(name, std::nullopt));
}

std::unique_ptr<Account> LedgerApplication::restore_account(const SavedAccount& saved) {
  ++history_.coverage["venue restored accounts"];
  return attach_history(make_ledger_account(saved.account, saved.state));
}

std::unique_ptr<Account> LedgerApplication::attach_history(std::unique_ptr<Account> account) {
  dynamic_cast<MessageLedger&>(*account).attach_history(*account, process_.get_environment().scheduler,
                                                        history_);
  return account;
}

std::vector<std::string> LedgerApplication::list_permanent_accounts() const {
  return history_.has_messages ? kBookNames : std::vector<std::string>{};
}

void LedgerApplication::handle_move_report(const MoveReport& report) {
  static constexpr std::array kCauseNames = {"admission",   "drain",   "request", "rebalance",
                                             "convergence", "account", "overload"};
  ++history_.coverage[fmt::format("venue move by {}: {}", kCauseNames[static_cast<std::size_t>(report.cause)],
                                  report.outcome ? to_string(*report.outcome) : "no attempt")];
  if (report.cause != MoveCause::kDrain || report.outcome != HandoffOutcome::kCommitted) return;
  const Host& host = process_.get_host();
  const TimePoint first_attempt_time = process_.get_environment().scheduler.get_time() -
                                       (process_.get_local_time() - report.first_attempt_time);
  SIM_REQUIRE(first_attempt_time <= history_.undrain_times[host.get_index()],
              "command: a drain moved {} from {} after the undrain was acknowledged", report.account,
              host.get_name());
}

void LedgerApplication::authenticate_logon(const AuthenticationRequest& request, Callback callback) {
  const Authenticated result{history_.terminals.at(std::stoull(request.token)).account,
                             Bytes(request.token.begin(), request.token.end())};
  Scheduler& scheduler = process_.get_environment().scheduler;
  if (scheduler.get_random().draw_bool(0.5)) return callback(result);
  process_.schedule_task(scheduler.get_time() + scheduler.get_random().draw_log_uniform(10us, 100ms),
                         [result, callback = std::move(callback)] { callback(result); });
}

}  // namespace hst::sim

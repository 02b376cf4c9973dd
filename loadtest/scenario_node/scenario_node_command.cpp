#include "loadtest/scenario_node/scenario_node_command.h"

#include "apps/venue/application.h"
#include "loadtest/scenario_node/book_session.h"
#include "loadtest/scenario_node/move_generator.h"
#include "loadtest/scenario_node/sync_delay.h"
#include "runtime/node_command.h"

namespace hst::scenario_node {
namespace {

class ScenarioApplication final : public venue::VenueApplication {
 public:
  ScenarioApplication(Runtime& runtime, std::filesystem::path results_path, std::uint64_t book_count)
      : VenueApplication(runtime.get_cluster().settings, std::random_device{}()),
        runtime_(runtime),
        results_path_(std::move(results_path)) {
    for (std::uint32_t book = 0; book < book_count; ++book)
      context_.book_names.push_back(venue::get_book_name(book));
    auto gate = std::make_unique<ReaderGate>(runtime);
    context_.gate = gate.get();
    runtime.set_authenticator(std::move(gate));
    runtime.wrap_log_file_system([sync_delay = sync_delay_](std::unique_ptr<LogFileSystem> file_system) {
      return intercept_syncs(
          std::move(file_system), [sync_delay] { sync_delay->delay_sync(); },
          [sync_delay] { return sync_delay->is_active(); });
    });
  }

  ApplicationProtocol get_protocol() const override {
    return {.name = "scenario-orders", .has_accounts = VenueApplication::get_protocol().has_accounts};
  }

  std::unique_ptr<Session> create_session(const Logon& logon) override { return make_session(logon); }

  std::unique_ptr<Session> restore_session(const SavedSession& saved) override { return make_session(saved); }

  std::unique_ptr<Account> create_account(const std::string& name) override {
    return has_books() ? restore_account({.account = name}) : VenueApplication::create_account(name);
  }

  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override {
    if (!has_books()) return VenueApplication::restore_account(saved);
    if (venue::parse_book_name(saved.account)) return std::make_unique<venue::Book>(saved.state);
    return std::make_unique<venue::BookTrader>(get_server(), saved.state);
  }

  std::vector<std::string> list_permanent_accounts() const override { return context_.book_names; }

  void handle_start() override {
    results_ = std::make_unique<ResultRecorder>(runtime_, get_server(), context_.account_state_counts,
                                                results_path_);
    moves_ = std::make_unique<MoveGenerator>(runtime_.get_loop(), get_server(), *results_);
  }

  void handle_stop() override {
    results_->flush_results();
    moves_.reset();
    results_.reset();
  }

  std::optional<Reason> check_offer(const HandoffOffered&) override {
    if (get_server().get_time() >= refusal_end_time_) return std::nullopt;
    return Reason{"the node is set to refuse handoffs"};
  }

  void handle_move_report(const MoveReport& report) override {
    results_->add_move(report);
    for (Session* session : get_server().find_sessions(report.account)) {
      if (session->get_connection_id() == report.connection)
        static_cast<ScenarioSession*>(session)->cancel_hops();
    }
  }

  void handle_command(std::string_view request, const CommandCallback& callback) override {
    const TimePoint now = get_server().get_time();
    const Overloaded execute_command{[&](const RefuseHandoffs& refuse) {
                                       refusal_end_time_ = now + refuse.duration;
                                       callback({});
                                     },
                                     [&](const PauseReader& pause) {
                                       // `now` can precede the command's arrival.
                                       context_.gate->pause_until(read_clock() + pause.duration, [this] {
                                         for (const Session* session : get_server().get_sessions())
                                           get_server().find_session(session->get_id())->resume_input();
                                       });
                                       callback({});
                                     },
                                     [&](const DelaySyncs& delay) {
                                       sync_delay_->set_delay(delay.sync_delay, now + delay.duration);
                                       callback({});
                                     },
                                     [&](const auto& move) {
                                       moves_->start_moves(move, [callback](const MoveProgress& progress) {
                                         callback({.text = encode_move_counts(progress)});
                                       });
                                     }};
    std::visit(execute_command, decode_command(request));
  }

 private:
  bool has_books() const { return !context_.book_names.empty(); }

  std::unique_ptr<Session> make_session(const auto& source) {
    if (has_books()) return std::make_unique<BookSession>(context_, get_server(), source);
    return std::make_unique<ScenarioSession>(context_, get_server(), source);
  }

  Runtime& runtime_;
  std::filesystem::path results_path_;
  ScenarioContext context_{get_orders_context()};
  std::shared_ptr<SyncDelay> sync_delay_ = std::make_shared<SyncDelay>();
  TimePoint refusal_end_time_;
  // Both exist from handle_start() to handle_stop().
  std::unique_ptr<ResultRecorder> results_;
  std::unique_ptr<MoveGenerator> moves_;
};

}  // namespace

Command make_scenario_node_command() {
  const auto results_path = std::make_shared<std::filesystem::path>();
  const auto book_count = std::make_shared<std::uint64_t>();
  Command command = make_node_command("scenario-node", [results_path, book_count](Runtime& runtime) {
    return std::make_unique<ScenarioApplication>(runtime, *results_path, *book_count);
  });
  command.summary = "Run one node of a scenario; hst run starts it";
  command.details =
      "Like \"hst node\" with the application \"orders\". It also applies the scenario's moves and "
      "faults.\n\n"
      "Example:\n  hst scenario-node --cluster cluster.toml --name gateway-0 --results-file gateway-0.jsonl";
  command.options.push_back({"--results-file", results_path.get(),
                             "Append each handoff's result and the counters as JSON lines",
                             Presence::kRequired});
  command.options.push_back({"--book-count", book_count.get(), "The scenario's book_count"});
  return command;
}

}  // namespace hst::scenario_node

// Runs the processes of docs/guides/exchange.md, on free ports.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "support/files.h"
#include "tests/support/duplicate_signal.h"
#include "tests/support/example_cluster.h"
#include "tests/system/exchange/trading_history.h"

namespace hst {
namespace {

constexpr std::uint64_t kCreditLimit = 1'000'000'000;
constexpr const char* kTraders[] = {"alice", "bob", "carol", "dave", "erin", "frank"};
constexpr const char* kTerminals[] = {"first", "second", "third", "fourth"};
// The first order is below the traders' price, so it rests. The second exceeds the credit and would match.
constexpr const char* kInvestorOrders = "buy 1 5 90\nbuy 2 100000000 200\n";
constexpr const char* kSellerOrders = "sell 1 2 90\nsell 2 3 90\n";

class ExchangeTest : public testing::Test {
 protected:
  void start_engine() { cluster.start_process("engine", {config.path, journal_path}, EXCHANGE_ENGINE_PATH); }

  // The investor's connection is half-closed and idle until stop_trading_and_check_history().
  void start_trading(double loss) {
    start_engine();
    cluster.start_cluster(loss);
    for (const char* account : kTraders) {
      const std::string token = cluster.run_command({"token", "--account", account});
      cluster.start_process(
          account,
          {config.credentials_directory / "authority.pem", cluster.get_directory().write_file(account, token),
           to_string(config.get_node("admission-0").public_address)},
          EXCHANGE_TRADER_PATH);
    }
    cluster.start_process("investor",
                          {"connect", "--cluster", config.path, "--account", "investor", "--resume"},
                          HST_PROGRAM_PATH, kInvestorOrders);
    wait_for_new_fills();
  }

  // Waits until each trader has sent a new order, has seen it accepted, and has received a later fill.
  void wait_for_new_fills() {
    std::map<std::string, std::size_t> old_sizes;
    for (const char* account : kTraders)
      old_sizes[account] = cluster.get_process(account).read_output().size();
    for (const char* account : kTraders) {
      const auto has_new_fill = [&] {
        const std::string output = cluster.get_process(account).read_output().substr(old_sizes[account]);
        std::uint64_t order_id = 0;
        const std::size_t order_index = output.find("sell ");
        return order_index != std::string::npos &&
               std::istringstream{output.substr(order_index + 5)} >> order_id &&
               output.find("fill ", output.find(fmt::format("accepted {} ", order_id))) != std::string::npos;
      };
      if (!wait_until(has_new_fill)) throw std::runtime_error(fmt::format("{} receives no fill", account));
    }
  }

  void stop_trading_and_check_history() {
    TradingHistory history{.credit_limit = kCreditLimit};
    const auto collect_output = [&](const char* account) {
      const ProgramResult result = cluster.get_process(account).wait_for_result();
      EXPECT_EQ(result.exit_status, 0) << account;
      return result.output;
    };
    for (const char* account : kTraders) cluster.get_process(account).get_process().send_signal(SIGINT);
    for (const char* account : kTraders) history.transcripts[account] = collect_output(account);
    history.transcripts["seller"] =
        kSellerOrders + cluster.run_command({"connect", "--account", "seller"}, kSellerOrders);
    history.transcripts["investor"] = kInvestorOrders + collect_output("investor");
    history.journal = read_file(journal_path);
    EXPECT_THAT(find_violations(history), testing::IsEmpty());
    fmt::print("order_count={} resume_count={}\n", count_occurrences(history.journal, "order\t"),
               count_resumes());
  }

  std::size_t count_resumes() {
    std::size_t resume_count = 0;
    for (const char* account : kTraders)
      resume_count += count_occurrences(cluster.get_process(account).read_errors(), "resumed at");
    return resume_count;
  }

  void destroy_gateways_and_check_history(double loss) {
    start_trading(loss);
    for (std::size_t index = 0; index < get_kill_count(); ++index) {
      const TimePoint repair_start = read_clock();
      cluster.wait_for_replication();
      fmt::print("kill_count={} repair_wait_ms={}\n", index,
                 (read_clock() - repair_start) / std::chrono::milliseconds{1});
      std::fflush(stdout);
      const std::string owner = cluster.find_owner(kTraders[index % std::size(kTraders)]);
      cluster.destroy_node(owner);
      // Every other gateway returns at once, so that its empty disk is present during the failover.
      if (index % 2 == 0) wait_for_new_fills();
      cluster.start_nodes({config.get_node(owner)});
      wait_for_new_fills();
    }
    stop_trading_and_check_history();
    EXPECT_GT(count_resumes(), 0U);
  }

  // Each order of a terminal that this starts reserves 10 units of credit, and no engine releases them.
  RunningProgram& start_terminal(const std::string& name, const std::string& account) {
    const std::filesystem::path input_path = cluster.get_directory().get_path() / (name + ".fifo");
    EXPECT_EQ(mkfifo(input_path.c_str(), 0600), 0);
    std::fstream& input = inputs[name] = std::fstream{input_path, std::ios::in | std::ios::out};
    input << "buy 0 1 10" << std::endl;
    cluster.start_process(name,
                          {"-c", R"(exec "$0" connect --resume --cluster "$1" --account "$2" <"$3")",
                           HST_PROGRAM_PATH, config.path, account, input_path},
                          "/bin/sh");
    return cluster.get_process(name);
  }

  void send_orders(const std::string& name, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) inputs.at(name) << "buy 1 1 10" << std::endl;
  }

  std::string wait_for_replies(const std::string& name, std::size_t count) {
    RunningProgram& terminal = cluster.get_process(name);
    EXPECT_TRUE(wait_until([&] { return count_occurrences(terminal.read_output(), "\n") == count; })) << name;
    return terminal.read_output();
  }

  // Four terminals have each used 10 of 100 units. After `fault`, each asks for another 100.
  void check_shared_limit(double loss, const std::function<void(const std::string& owner)>& fault) {
    cluster.replace_setting("1_000_000_000", "100");
    cluster.start_cluster(loss);
    cluster.wait_for_replication();
    for (const char* name : kTerminals) start_terminal(name, "alice");
    fault(find_state_owner("alice"));
    for (const char* name : kTerminals) send_orders(name, 10);
    std::string replies;
    for (const char* name : kTerminals) replies += wait_for_replies(name, 11);
    EXPECT_EQ(count_occurrences(replies, "accepted"), 10U) << replies;
    for (int credit = 0; credit < 100; credit += 10)
      EXPECT_THAT(replies, testing::ContainsRegex(fmt::format("accepted . {}\n", credit)));
  }

  std::string find_state_owner(const std::string& account) {
    nlohmann::json owner;
    EXPECT_TRUE(wait_until([&] {
      owner =
          nlohmann::json::parse(cluster.run_command({"ctl", "locate", account, "--json"})).at("state_owner");
      return owner.is_string();
    }));
    return owner;
  }

  void log_off(const std::string& name) {
    cluster.get_process(name).get_process().send_signal(SIGTERM);
    cluster.get_process(name).wait_for_result();
  }

  std::map<std::string, std::fstream> inputs;
  ExampleCluster cluster{EXCHANGE_EXAMPLE_DIRECTORY, EXCHANGE_GATEWAY_PATH};
  const ClusterConfig& config = cluster.get_config();
  std::filesystem::path journal_path = cluster.get_directory().get_path() / "journal";
};

TEST_F(ExchangeTest, TraderSellsItsBlockAfterADuplicateSignal) {
  start_trading(/*loss=*/0);
  RunningProgram& trader = cluster.get_process(kTraders[0]);
  send_duplicate_signal(trader.get_process(), SIGTERM);
  EXPECT_EQ(trader.wait_for_result().exit_status, 0);
}

TEST_F(ExchangeTest, OnlyOrdersWithinTheCreditAreMatched) {
  cluster.replace_setting("1_000_000_000", "100");
  cluster.start_process("up", {"up", "--directory", cluster.get_directory().get_path()});
  cluster.start_process("alice", {"connect", "--cluster", config.path, "--account", "alice"},
                        HST_PROGRAM_PATH, "buy 1 6 10\r\n\nbuy 2 1 41\nbuy 3\nSELL 4 6 5\n");
  RunningProgram& alice = cluster.get_process("alice");
  ASSERT_TRUE(wait_until([&] { return alice.read_output().ends_with("accepted 4 10\n"); }));
  start_engine();
  const ProgramResult result = alice.wait_for_result();
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_EQ(result.output,
            "accepted 1 40\nrejected 2 40\nerror: expected buy|sell ID QUANTITY PRICE\naccepted 4 10\n"
            "fill 1 6 10 1\nfill 4 6 10 1\n");
  EXPECT_EQ(cluster.run_command({"log", "--raw"}), "buy 1 6 10\nsell 4 6 5\n");
}

TEST_F(ExchangeTest, FinishedSessionTakesNoFillAfterAMove) {
  start_engine();
  cluster.start_cluster(0);
  // Its replies exceed the pipe's capacity, so the connection outlives the end of both streams.
  std::string invalid_lines;
  for (int index = 0; index < 3000; ++index) invalid_lines += "x\n";
  const std::filesystem::path output_path = cluster.get_directory().get_path() / "output.fifo";
  ASSERT_EQ(mkfifo(output_path.c_str(), 0600), 0);
  const OwnedDescriptor output = open_descriptor(output_path, O_RDWR | O_NONBLOCK);
  cluster.start_process("slow",
                        {"-c", R"(echo started; exec "$0" connect --cluster "$1" --account alice >"$2")",
                         HST_PROGRAM_PATH, config.path, output_path},
                        "/bin/sh", invalid_lines);
  char first_byte = 0;
  ASSERT_TRUE(wait_until([&] { return read(output.get(), &first_byte, 1) == 1; }));
  start_terminal("first", "alice");
  log_off("first");
  cluster.run_command({"connect", "--account", "bob"}, "sell 1 1 10\n");
  std::this_thread::sleep_for(std::chrono::seconds{1});  // The account receives its fill.
  cluster.run_command(
      {"ctl", "move", "alice", find_state_owner("alice") == "gateway-0" ? "gateway-1" : "gateway-0"});
  EXPECT_EQ(cluster.run_command({"connect", "--account", "alice"}), "fill 0 1 10 1\n");
}

// The parameter is the percentage of lost datagrams.
class CreditLimitTest : public ExchangeTest, public testing::WithParamInterface<int> {
 protected:
  const double loss = GetParam() / 100.0;
};
INSTANTIATE_TEST_SUITE_P(Loss, CreditLimitTest, testing::Values(0, 30));

TEST_P(CreditLimitTest, TerminalsShareTheLimitAfterTheirGatewayIsDestroyed) {
  check_shared_limit(loss, [&](const std::string& owner) { cluster.destroy_node(owner); });
}

TEST_P(CreditLimitTest, TerminalsShareTheLimitAfterADrainWithOnePaused) {
  std::optional<RunningProgram> drain;
  check_shared_limit(loss, [&](const std::string& owner) {
    ChildProcess& paused = cluster.get_process("first").get_process();
    paused.send_signal(SIGSTOP);
    drain.emplace(std::vector<std::string>{"ctl", "--cluster", config.path, "drain", owner});
    EXPECT_TRUE(wait_until([&] { return find_state_owner("alice") != owner; }));
    std::this_thread::sleep_for(std::chrono::seconds{1});
    paused.send_signal(SIGCONT);
  });
  EXPECT_EQ(drain->wait_for_result().exit_status, 0);
}

TEST_P(CreditLimitTest, CreditStaysUsedAfterALogoffAndADrain) {
  cluster.replace_setting("1_000_000_000", "100");
  cluster.start_cluster(loss);
  start_terminal("first", "alice");
  send_orders("first", 9);
  EXPECT_THAT(wait_for_replies("first", 10), testing::EndsWith("accepted 1 0\n"));
  log_off("first");
  const std::string owner = find_state_owner("alice");
  cluster.run_command({"ctl", "drain", owner});
  EXPECT_NE(find_state_owner("alice"), owner);
  cluster.destroy_node(owner);
  EXPECT_EQ(start_terminal("second", "alice").read_output(), "rejected 0 0\n");
}

TEST_P(CreditLimitTest, OrdersAreCancelledAfterTheirGatewayAndTerminalHaveDied) {
  cluster.replace_setting("1_000_000_000", "10");
  cluster.replace_setting("[node]", "[node]\nresume_timeout = \"2s\"");
  start_engine();
  cluster.start_cluster(loss);
  cluster.wait_for_replication();
  EXPECT_EQ(start_terminal("first", "alice").read_output(), "accepted 0 0\n");
  const std::string owner = cluster.find_owner("alice");
  cluster.kill_process("first");
  cluster.destroy_node(owner);
  cluster.start_nodes({config.get_node(owner)});
  cluster.start_process("second", {"connect", "--cluster", config.path, "--account", "alice"});
  EXPECT_EQ(cluster.get_process("second").wait_for_result().output, "cancelled 0 1\n");
  EXPECT_EQ(start_terminal("third", "alice").read_output(), "accepted 0 0\n");
  EXPECT_EQ(count_occurrences(read_file(journal_path), "disconnect\talice"), 1U);
}

TEST_F(ExchangeTest, OfflineTraderGetsItsFillAndItsCreditAtTheNextLogon) {
  cluster.replace_setting("1_000_000_000", "10");
  cluster.start_cluster(0);
  start_terminal("first", "alice");
  // Both orders are in the feed before alice's session ends, and the engine matches them afterwards.
  cluster.start_process("bob", {"connect", "--cluster", config.path, "--account", "bob"}, HST_PROGRAM_PATH,
                        "sell 7 1 10\n");
  log_off("first");
  start_engine();
  EXPECT_EQ(cluster.get_process("bob").wait_for_result().output, "accepted 7 0\nfill 7 1 10 1\n");
  cluster.destroy_node(find_state_owner("alice"));
  cluster.start_process("second", {"connect", "--cluster", config.path, "--account", "alice"},
                        HST_PROGRAM_PATH);
  EXPECT_EQ(cluster.get_process("second").wait_for_result().output, "fill 0 1 10 1\n");
  EXPECT_EQ(start_terminal("third", "alice").read_output(), "accepted 0 0\n");
}

TEST_F(ExchangeTest, OrdersAreCancelledAfterTheirTerminalHasHungUp) {
  start_engine();
  cluster.start_cluster(0);
  const auto previous_handler = std::signal(SIGHUP, SIG_DFL);  // The test may run under nohup.
  start_terminal("first", "alice").get_process().send_signal(SIGHUP);
  std::signal(SIGHUP, previous_handler);
  EXPECT_TRUE(
      wait_until([&] { return count_occurrences(read_file(journal_path), "disconnect\talice") == 1; }));
}

TEST_F(ExchangeTest, EngineSavesItsCursorWithoutOrders) {
  start_engine();
  cluster.start_cluster(0);
  EXPECT_TRUE(wait_until([&] { return read_file(journal_path).starts_with("cursor\t"); }));
}

TEST_F(ExchangeTest, IncompleteOrOversizedLineFailsTheConnection) {
  cluster.start_cluster(0);
  for (const std::string& input : {std::string{"buy 1 1 1"}, "buy 1 1 1" + std::string(256, ' ') + "\n"}) {
    const ProgramResult result =
        run_program({"connect", "--cluster", config.path, "--account", "alice"}, input);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.errors, testing::HasSubstr("final_offset=0"));
  }
}

TEST_F(ExchangeTest, EachFillArrivesOnceThroughDrainsAndRollingRestartAtThirtyPercentLoss) {
  start_trading(0.3);
  for (const char* account : kTraders) {
    const std::string owner = cluster.find_owner(account);
    cluster.run_command({"ctl", "drain", owner});
    EXPECT_NE(cluster.find_owner(account), owner);
    wait_for_new_fills();
    cluster.run_command({"ctl", "undrain", owner});
  }
  for (const ClusterNode& node : config.nodes) {
    cluster.restart_node(node.name);
    wait_for_new_fills();
  }
  stop_trading_and_check_history();
  EXPECT_EQ(count_resumes(), 0U);
}

TEST_F(ExchangeTest, EachFillArrivesOnceThroughEngineCrashes) {
  start_trading(0);
  for (std::size_t index = 0; index < get_kill_count(); ++index) {
    cluster.kill_process("engine");
    start_engine();
    wait_for_new_fills();
  }
  stop_trading_and_check_history();
}

TEST_F(ExchangeTest, EachOrderAndFillSurvivesDestroyedGateways) { destroy_gateways_and_check_history(0); }

TEST_F(ExchangeTest, EachOrderAndFillSurvivesDestroyedGatewaysAtThirtyPercentLoss) {
  destroy_gateways_and_check_history(0.3);
}

}  // namespace
}  // namespace hst

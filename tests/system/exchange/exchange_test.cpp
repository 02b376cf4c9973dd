// Runs the processes of docs/guides/exchange.md, on free ports.
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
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
// Trader N uses instrument N modulo 3. The last is external.
constexpr const char* kSymbols[] = {"ACME", "BOLT", "CORE"};
constexpr const char* kTerminals[] = {"first", "second", "third", "fourth"};
// The first order is below the traders' price, so it rests. The second exceeds the credit and would match.
constexpr const char* kInvestorOrders = "buy 1 5 90 ACME\nbuy 2 100000000 200 ACME\n";
constexpr const char* kSellerOrders = "sell 1 2 90 ACME\nsell 2 3 90 ACME\n";

// From the output of `hst log --hex`: "ACCOUNT\tORDER" for each message to a book, one book after another.
std::string extract_book_records(const std::string& output) {
  std::string records;
  for (const char* symbol : kSymbols) {
    const std::string prefix = fmt::format("account=\"book:{}\" sender=\"", symbol);
    for (const std::string& line :
         std::vector<std::string>(absl::StrSplit(output.substr(0, output.rfind('\n')), '\n'))) {
      if (line.find(prefix) == std::string::npos) continue;
      const std::string sender = line.substr(line.find(prefix) + prefix.size());
      records += sender.substr(0, sender.find('"')) + '\t' +
                 absl::HexStringToBytes(line.substr(line.rfind('=') + 1));
    }
  }
  return records;
}

class ExchangeTest : public testing::Test {
 protected:
  std::filesystem::path write_token(const std::string& account) {
    return cluster.get_directory().write_file(account, cluster.run_command({"token", "--account", account}));
  }

  void start_engine(const std::string& name, const std::string& role) {
    cluster.start_process(name, {config.path, engine_token_path, "CORE", role}, EXCHANGE_ENGINE_PATH);
  }

  // The investor's connection is half-closed and idle until stop_trading_and_check_history().
  void start_trading(double loss) {
    cluster.start_cluster(loss);
    start_engine("engine", "primary");
    start_engine("standby", "standby");
    for (std::size_t index = 0; index < std::size(kTraders); ++index) {
      const std::string account = kTraders[index];
      start_terminal(account + "-copy", account, "subscribe copy");
      cluster.start_process(
          account,
          {config.credentials_directory / "authority.pem", write_token(account),
           kSymbols[index % std::size(kSymbols)], to_string(config.get_node("admission-0").public_address)},
          EXCHANGE_TRADER_PATH);
    }
    cluster.start_process("consumer", {"log", "--cluster", config.path, "--hex", "--follow"});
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
      if (wait_until(has_new_fill)) continue;
      const std::string output = cluster.get_process(account).read_output();
      throw std::runtime_error(
          fmt::format("{} receives no fill, has {} rejected orders, and has printed ...{}", account,
                      count_occurrences(output, "rejected"),
                      output.substr(output.size() - std::min<std::size_t>(output.size(), 300))));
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
    for (const std::string account : kTraders) {
      const std::size_t fill_count = count_occurrences(history.transcripts[account], "fill ");
      const std::string output = wait_for_replies(account + "-copy", 1 + fill_count);
      history.drop_copies[account] = output.substr(output.find('\n'));
    }
    history.book_records = read_book_records();
    EXPECT_THAT(find_violations(history), testing::IsEmpty());
    EXPECT_TRUE(wait_until([&] {
      return extract_book_records(cluster.get_process("consumer").read_output()) == history.book_records;
    })) << "the live consumer and the backlog differ";
    fmt::print("order_count={} resume_count={}\n", count_occurrences(history.book_records, "\n"),
               count_resumes());
  }

  std::string read_book_records() { return extract_book_records(cluster.run_command({"log", "--hex"})); }

  // The books and the traders in turn.
  std::string select_next_account() {
    const std::size_t index = fault_count_++;
    return index % 2 == 0 ? fmt::format("book:{}", kSymbols[index / 2 % std::size(kSymbols)])
                          : kTraders[index / 2 % std::size(kTraders)];
  }

  std::size_t count_resumes() {
    std::size_t resume_count = 0;
    for (const char* account : kTraders)
      resume_count += count_occurrences(cluster.get_process(account).read_errors(), "resumed at");
    return resume_count;
  }

  void destroy_gateways_and_check_history(double loss) {
    start_trading(loss);
    for (std::size_t index = 0; index < 2 * get_kill_count(); ++index) {
      const TimePoint repair_start = read_clock();
      cluster.wait_for_replication();
      fmt::print("kill_count={} repair_wait_ms={}\n", index,
                 (read_clock() - repair_start) / std::chrono::milliseconds{1});
      std::fflush(stdout);
      const std::string owner = find_state_owner(select_next_account());
      cluster.destroy_node(owner);
      // Every other pair of gateways returns at once, so that an empty disk is present during the failover.
      if (index / 2 % 2 == 0) wait_for_new_fills();
      cluster.start_nodes({config.get_node(owner)});
      wait_for_new_fills();
    }
    stop_trading_and_check_history();
    EXPECT_GT(count_resumes(), 0U);
  }

  // Each order reserves 10 units of credit, and rests.
  std::string make_order() { return fmt::format("buy {} 1 10", order_count_++); }

  RunningProgram& start_terminal(const std::string& name, const std::string& account) {
    return start_terminal(name, account, make_order());
  }

  RunningProgram& start_terminal(const std::string& name, const std::string& account,
                                 const std::string& lines) {
    const std::filesystem::path input_path = cluster.get_directory().get_path() / (name + ".fifo");
    EXPECT_EQ(mkfifo(input_path.c_str(), 0600), 0);
    std::fstream& input = inputs[name] = std::fstream{input_path, std::ios::in | std::ios::out};
    input << lines << std::endl;
    cluster.start_process(name,
                          {"-c", R"(exec "$0" connect --resume --cluster "$1" --account "$2" <"$3")",
                           HST_PROGRAM_PATH, config.path, account, input_path},
                          "/bin/sh");
    return cluster.get_process(name);
  }

  void send_orders(const std::string& name, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) inputs.at(name) << make_order() << std::endl;
  }

  std::string wait_for_replies(const std::string& name, std::size_t count) {
    RunningProgram& terminal = cluster.get_process(name);
    EXPECT_TRUE(wait_until([&] { return count_occurrences(terminal.read_output(), "\n") >= count; })) << name;
    return terminal.read_output();
  }

  // Four terminals have each used 10 of 100 units. After `fault`, each asks for another 100.
  void check_shared_limit(double loss, const std::function<void(const std::string& owner)>& fault) {
    cluster.replace_setting("1_000_000_000", "100");
    cluster.start_cluster(loss);
    cluster.wait_for_replication();
    for (const char* name : kTerminals) {
      start_terminal(name, "alice", fmt::format("subscribe {}\n{}", name, make_order()));
      wait_for_replies(name, 2);
    }
    fault(find_state_owner("alice"));
    for (const char* name : kTerminals) send_orders(name, 10);
    std::string replies;
    for (const char* name : kTerminals) replies += wait_for_replies(name, 12);
    EXPECT_EQ(count_occurrences(replies, "accepted"), 10U) << replies;
    for (int credit = 0; credit < 100; credit += 10)
      EXPECT_THAT(replies, testing::ContainsRegex(fmt::format("accepted [0-9]+ {}\n", credit)));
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
  const std::filesystem::path engine_token_path = write_token("book:CORE");

 private:
  std::size_t order_count_ = 0;
  std::size_t fault_count_ = 0;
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
  cluster.start_process(
      "alice", {"connect", "--cluster", config.path, "--account", "alice"}, HST_PROGRAM_PATH,
      "buy 1 6 10 CORE\r\n\nbuy 2 1 41\nbuy 3\nbuy 1 1 1\nbuy 3 1 1 NONE\nSELL 4 6 5 CORE\n");
  RunningProgram& alice = cluster.get_process("alice");
  ASSERT_TRUE(wait_until([&] { return alice.read_output().ends_with("accepted 4 10\n"); }));
  start_engine("engine", "primary");
  const ProgramResult result = alice.wait_for_result();
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_EQ(
      result.output,
      "accepted 1 40\nrejected 2 40\nerror: expected buy|sell ID QUANTITY PRICE [SYMBOL], or cancel ID\n"
      "rejected 1 40\nrejected 3 40\naccepted 4 10\nfill 1 6 10 1 CORE\nfill 4 6 10 1 CORE\n");
  EXPECT_EQ(read_book_records(), "alice\tbuy 1 6 10 CORE\nalice\tsell 4 6 5 CORE\n");
}

TEST_F(ExchangeTest, CancelRemovesTheRestOfAnOrderFromItsOwnBook) {
  cluster.start_cluster(0);
  start_engine("engine", "primary");
  start_terminal("first", "alice", "buy 1 5 10 BOLT\nbuy 2 5 10 CORE\ncancel 3");
  cluster.run_command({"connect", "--account", "bob"}, "sell 1 2 10 BOLT\n");
  inputs.at("first") << "cancel 1" << std::endl;
  wait_for_replies("first", 5);
  inputs.at("first") << "cancel 2" << std::endl;
  EXPECT_THAT(
      wait_for_replies("first", 6),
      testing::EndsWith("cancel_rejected 3\nfill 1 2 10 1 BOLT\ncancelled 1 3 BOLT\ncancelled 2 5 CORE\n"));
}

TEST_F(ExchangeTest, KillSwitchCancelsAndRejectsOrdersAlsoOnTheNextOwner) {
  cluster.replace_setting("1_000_000_000", "10");
  cluster.start_cluster(0);
  cluster.wait_for_replication();
  start_terminal("first", "alice");
  const std::string owner = find_state_owner("alice");
  cluster.run_command({"ctl", "call", owner, "kill alice"});
  cluster.destroy_node(owner);
  wait_for_replies("first", 2);
  send_orders("first", 1);
  wait_for_replies("first", 3);
  // The account can return to its placement between the two commands.
  EXPECT_TRUE(wait_until([&] {
    return run_program({"ctl", "--cluster", config.path, "call", find_state_owner("alice"), "resume alice"})
               .exit_status == 0;
  }));
  send_orders("first", 1);
  EXPECT_EQ(wait_for_replies("first", 4), "accepted 0 0\ncancelled 0 1 ACME\nrejected 1 10\naccepted 2 0\n");
}

TEST_F(ExchangeTest, OfflineDropCopyKeepsItsFillsUntilItIsRemoved) {
  cluster.start_cluster(0);
  const auto run_terminal = [&](const char* lines) {
    return cluster.run_command({"connect", "--account", "alice"}, lines);
  };
  EXPECT_EQ(run_terminal("subscribe copy\n"), "subscribed copy\n");
  run_terminal("buy 1 1 10\nsell 2 1 10\n");
  EXPECT_EQ(run_terminal("subscribe copy\n"), "subscribed copy\nfill 1 1 10 1 ACME\nfill 2 1 10 1 ACME\n");
  run_terminal("buy 3 1 10\nsell 4 1 10\n");
  run_terminal("unsubscribe copy\n");
  EXPECT_EQ(run_terminal("subscribe copy\n"), "subscribed copy\n");
}

TEST_F(ExchangeTest, FinishedSessionTakesNoFillAfterAMove) {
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
  start_terminal("first", "alice", "subscribe first\n" + make_order());
  wait_for_replies("first", 2);
  log_off("first");
  cluster.run_command({"connect", "--account", "bob"}, "sell 1 1 10\n");
  std::this_thread::sleep_for(std::chrono::seconds{1});  // The account receives its fill.
  cluster.run_command(
      {"ctl", "move", "alice", find_state_owner("alice") == "gateway-0" ? "gateway-1" : "gateway-0"});
  EXPECT_EQ(cluster.run_command({"connect", "--account", "alice"}), "fill 0 1 10 1 ACME\n");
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
  EXPECT_THAT(wait_for_replies("first", 10), testing::EndsWith("accepted 9 0\n"));
  log_off("first");
  const std::string owner = find_state_owner("alice");
  cluster.run_command({"ctl", "drain", owner});
  EXPECT_NE(find_state_owner("alice"), owner);
  cluster.destroy_node(owner);
  EXPECT_EQ(start_terminal("second", "alice").read_output(), "rejected 10 0\n");
}

TEST_P(CreditLimitTest, OrdersAreCancelledAfterTheirGatewayAndTerminalHaveDied) {
  cluster.replace_setting("1_000_000_000", "10");
  cluster.replace_setting("[node]", "[node]\nresume_timeout = \"2s\"");
  cluster.start_cluster(loss);
  cluster.wait_for_replication();
  EXPECT_EQ(start_terminal("first", "alice").read_output(), "accepted 0 0\n");
  const std::string owner = cluster.find_owner("alice");
  cluster.kill_process("first");
  cluster.destroy_node(owner);
  cluster.start_nodes({config.get_node(owner)});
  cluster.start_process("second", {"connect", "--cluster", config.path, "--account", "alice"});
  EXPECT_EQ(cluster.get_process("second").wait_for_result().output, "cancelled 0 1 ACME\n");
  EXPECT_EQ(start_terminal("third", "alice").read_output(), "accepted 1 0\n");
  EXPECT_EQ(count_occurrences(read_book_records(), "alice\tcancel 0"), 1U);
}

TEST_F(ExchangeTest, OfflineTraderGetsItsFillAndItsCreditAtTheNextLogon) {
  cluster.replace_setting("1_000_000_000", "10");
  cluster.start_cluster(0);
  start_terminal("first", "alice");
  log_off("first");
  EXPECT_EQ(cluster.run_command({"connect", "--account", "bob"}, "sell 7 1 10\n"),
            "accepted 7 0\nfill 7 1 10 1 ACME\n");
  cluster.destroy_node(find_state_owner("alice"));
  cluster.start_process("second", {"connect", "--cluster", config.path, "--account", "alice"},
                        HST_PROGRAM_PATH);
  EXPECT_EQ(cluster.get_process("second").wait_for_result().output, "fill 0 1 10 1 ACME\n");
  EXPECT_EQ(start_terminal("third", "alice").read_output(), "accepted 1 0\n");
}

TEST_F(ExchangeTest, OrdersAreCancelledAfterTheirTerminalHasHungUp) {
  cluster.start_cluster(0);
  const auto previous_handler = std::signal(SIGHUP, SIG_DFL);  // The test may run under nohup.
  start_terminal("first", "alice").get_process().send_signal(SIGHUP);
  std::signal(SIGHUP, previous_handler);
  EXPECT_TRUE(wait_until([&] { return count_occurrences(read_book_records(), "alice\tcancel 0") == 1; }));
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
  for (std::size_t index = 0; index < 2 * std::size(kSymbols); ++index) {
    const std::string account = select_next_account();
    const std::string owner = find_state_owner(account);
    cluster.run_command({"ctl", "drain", owner});
    EXPECT_NE(find_state_owner(account), owner);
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

TEST_F(ExchangeTest, EachFillArrivesOnceThroughEnginePausesAndCrashes) {
  start_trading(0);
  cluster.get_process("engine").get_process().send_signal(SIGSTOP);
  RunningProgram& standby = cluster.get_process("standby");
  EXPECT_TRUE(wait_until([&] { return standby.read_output().ends_with("active\n"); }));
  wait_for_new_fills();
  cluster.get_process("engine").get_process().send_signal(SIGCONT);
  for (std::size_t index = 0; index < get_kill_count(); ++index) {
    wait_for_new_fills();
    cluster.kill_process("engine");
    start_engine("engine", "primary");
  }
  wait_for_new_fills();
  cluster.kill_process("engine");
  stop_trading_and_check_history();
}

TEST_F(ExchangeTest, EachOrderAndFillSurvivesDestroyedGateways) { destroy_gateways_and_check_history(0); }

TEST_F(ExchangeTest, EachOrderAndFillSurvivesDestroyedGatewaysAtThirtyPercentLoss) {
  destroy_gateways_and_check_history(0.3);
}

}  // namespace
}  // namespace hst

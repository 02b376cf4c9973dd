// Runs the processes of docs/exchange.md, on free ports.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <sstream>

#include "support/files.h"
#include "tests/exchange/trading_history.h"
#include "tests/support/example_cluster.h"

namespace hst {
namespace {

constexpr std::uint64_t kCreditLimit = 1'000'000'000;
constexpr const char* kTraders[] = {"alice", "bob", "carol", "dave", "erin", "frank"};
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

  ExampleCluster cluster{EXCHANGE_EXAMPLE_DIRECTORY, EXCHANGE_GATEWAY_PATH};
  const ClusterConfig& config = cluster.get_config();
  std::filesystem::path journal_path = cluster.get_directory().get_path() / "journal";
};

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

#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class WarmGatewayTest : public ServerFixture {
 protected:
  // Each account is on gateway-0, and has just sent that many orders.
  void start_accounts(const std::vector<int>& order_counts) {
    start_cluster(4);
    for (std::size_t index = 0; index < order_counts.size(); ++index)
      log_on(accounts_.emplace_back(choose_account(0)));
    auto terminal = terminals_.begin();
    for (const int order_count : order_counts) {
      for (int count = 0; count < order_count; ++count) terminal->write_text("add a\n");
      ++terminal;
    }
    run_for(100ms);
  }

  void set_warm_mark(const std::string& name, bool is_set) {
    directory_.apply_change({.drain_marks = {{make_warm_mark(name), is_set}}});
    publish_directory();
  }

  // Returns the index of each account's gateway, long after the convergence_delay.
  std::vector<std::size_t> wait_for_placement() {
    run_for(30s);
    std::vector<std::size_t> indexes;
    for (const std::string& account : accounts_) {
      for (std::size_t index = 0; index < 4; ++index) {
        if (!get_gateway(index).server->find_sessions(account).empty()) indexes.push_back(index);
      }
    }
    return indexes;
  }

  std::vector<std::size_t> shed_to_last_gateway(double share, double max_account_rate,
                                                double normal_rate = 0) {
    set_warm_mark("gateway-0", true);
    get_gateway(0).server->shed_load({share, max_account_rate, {"gateway-1", "gateway-2"}, normal_rate});
    return wait_for_placement();
  }

  std::vector<std::string> accounts_;
};

TEST_F(WarmGatewayTest, BusiestAccountsLeaveUntilTheMarkIsRemoved) {
  start_accounts({1, 40, 5, 30, 24});
  EXPECT_THAT(shed_to_last_gateway(0.5, 0), ElementsAre(0, 3, 0, 3, 0));
  set_warm_mark("gateway-0", false);
  EXPECT_THAT(wait_for_placement(), testing::Each(0));
}

TEST_F(WarmGatewayTest, AccountThatCausesTheLoadStays) {
  start_accounts({90, 6, 4});
  EXPECT_THAT(shed_to_last_gateway(0.9, 1), ElementsAre(0, 3, 3));
}

TEST_F(WarmGatewayTest, BusiestAccountLeavesIfOtherGatewaysCarrySuchRates) {
  start_accounts({90, 6, 4});
  EXPECT_THAT(shed_to_last_gateway(0.5, 1000), ElementsAre(3, 0, 0));
}

TEST_F(WarmGatewayTest, QuietAccountsStayOnceTheLoadHasLeft) {
  start_accounts({200, 1, 200, 1, 1});
  EXPECT_THAT(shed_to_last_gateway(1, 1000, /*normal_rate=*/1000), ElementsAre(3, 0, 3, 0, 0));
}

TEST_F(WarmGatewayTest, AccountsLeaveAFewAtATime) {
  start_accounts(std::vector(30, 40));
  set_warm_mark("gateway-0", true);
  get_gateway(0).server->shed_load({.share = 1});
  EXPECT_EQ(get_gateway(0).server->get_pending_move_count(), 12);
  EXPECT_THAT(wait_for_placement(), testing::Each(testing::Ne(0)));
}

TEST_F(WarmGatewayTest, OverriddenAccountStays) {
  start_accounts({40, 35, 25});
  directory_.overrides[accounts_[0]] = "gateway-0";
  EXPECT_THAT(shed_to_last_gateway(0.9, 0), ElementsAre(0, 3, 3));
}

TEST_F(WarmGatewayTest, LogonsAndDrainsChooseAWarmGatewayLast) {
  start_accounts({0, 0, 0, 0});
  set_warm_mark("gateway-1", true);
  set_warm_mark("gateway-2", true);
  log_on(accounts_.emplace_back(choose_account(1)));
  directory_.drain_marks.insert("gateway-0");
  publish_directory();
  EXPECT_THAT(wait_for_placement(), ElementsAre(3, 3, 3, 3, 3));
  directory_.drain_marks.insert("gateway-3");
  publish_directory();
  EXPECT_THAT(wait_for_placement(), testing::Each(testing::AnyOf(1, 2)));
}

}  // namespace
}  // namespace hst::server

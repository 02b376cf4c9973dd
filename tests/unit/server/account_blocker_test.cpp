// An account whose state is in doubt waits instead of returning to an older one, and the status says so.
#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class AccountBlockerTest : public AccountTest {
 protected:
  std::string describe_blockers() {
    std::string text;
    for (const TestNode& node : nodes_) {
      if (!node.server) continue;
      const auto status = std::get<NodeStatus>(send_request(node, StatusRequest{}));
      for (const std::string& blocker : status.replication.account_blockers) text += blocker + '\n';
    }
    return text;
  }

  void replace_disk(TestNode& node) {
    stop_node(node);
    erase_disk(node);
    now_ += 1us;
    start_node(node);
  }

  TestNode& get_member(TestNode& owner, std::size_t slot) {
    const std::string name = owner.log->get_status().members.at(slot).name;
    return *std::ranges::find(nodes_, name, [](const TestNode& node) { return node.member.name; });
  }

  void erase_cluster() {
    for (TestNode& node : nodes_) {
      stop_node(node);
      erase_disk(node);
      now_ += 1us;
    }
  }
};

TEST_F(AccountBlockerTest, StatusNamesTheAccountsOfALogThatHasLostTwoDisks) {
  expect_next_total(1);
  run_for(15s);
  ASSERT_EQ(describe_blockers(), "");
  for (TestNode* node : {&get_member(get_gateway(0), 1), &get_gateway(0)}) replace_disk(*node);
  // A node that had both as its members could not continue its log.
  for (TestNode& node : nodes_) start_node(node);
  run_for(5s);
  EXPECT_THAT(describe_blockers(), HasSubstr("of gateway-0 may lack entries, which blocks \"" + account_));
  EXPECT_THAT(describe_blockers(), HasSubstr("which blocks new accounts in"));
}

TEST_F(AccountBlockerTest, RemovingTheAwaitedNodeReleasesTheFirstLogon) {
  erase_cluster();
  for (TestNode* node : {&get_admission(), &get_gateway(0), &get_gateway(1)}) start_node(*node);
  run_for(5s);
  TestTerminal& terminal = start_logon({account_, kDefaultLogonParameters});
  run_for(12s);
  EXPECT_THAT(describe_blockers(), HasSubstr("waiting for gateway-2\n"));
  EXPECT_THAT(describe_blockers(),
              HasSubstr("sessions on gateway-0 have waited over 10 s for \"" + account_));
  directory_.members.pop_back();
  publish_directory();
  place_order(terminal, 1);
  EXPECT_EQ(describe_blockers(), "");
}

}  // namespace
}  // namespace hst::server

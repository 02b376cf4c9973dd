#include "apps/ctl/rollout_plan.h"

#include <gmock/gmock.h>

namespace hst {
namespace {

using testing::HasSubstr;

// The first letter of a node's name is its failure domain. One that ends with 0 is an admission node.
class RolloutPlanTest : public testing::Test {
 protected:
  // Every node's log has `members`, which span `domain_count` failure domains.
  void add_nodes(const std::vector<std::string>& names, const std::vector<std::string>& members,
                 std::size_t domain_count) {
    for (const std::string& name : names_ = names) {
      state_.members.push_back({.name = name,
                                .role = name.ends_with('0') ? NodeRole::kAdmission : NodeRole::kGateway,
                                .failure_domain = name.substr(0, 1)});
      ReplicationStatus log{.log = Incarnation{1}, .can_commit = true, .failure_domain_count = domain_count};
      for (const std::string& member : members)
        log.members.push_back({.name = member, .incarnation = log.log});
      statuses_.replies[name] = NodeStatus{.replication = log};
    }
  }

  // Such as "a0 a1, b0", or the error.
  std::string plan_steps(std::size_t max_node_count = SIZE_MAX) const try {
    std::string text;
    for (const RolloutStep& step : plan_rollout(Directory{state_}, statuses_, names_, max_node_count)) {
      if (!text.empty()) text += ',';
      for (const std::string& name : step.nodes) text += (text.empty() ? "" : " ") + name;
    }
    return text;
  } catch (const Error& error) {
    return error.what();
  }

  std::string find_problem() const { return find_health_problem(Directory{state_}, statuses_); }
  NodeStatus& get_status(const std::string& name) { return std::get<NodeStatus>(statuses_.replies.at(name)); }

  std::vector<std::string> names_;
  DirectoryState state_;
  OperationResult statuses_;
};

TEST_F(RolloutPlanTest, StepIsADomainOrItsLimitedPart) {
  add_nodes({"a0", "b0", "a1", "b1", "c1", "a2"}, {"a1", "b1", "c1"}, 3);
  EXPECT_EQ(plan_steps(), "a0 a1 a2, b0 b1, c1");
  EXPECT_EQ(plan_steps(2), "a0 a1, a2, b0 b1, c1");
}

TEST_F(RolloutPlanTest, DomainWithEveryNodeOfARoleIsSplit) {
  add_nodes({"a0", "a10", "a1", "b1", "c1"}, {"a1", "b1", "c1"}, 3);
  EXPECT_EQ(plan_steps(), "a0, a10 a1, b1, c1");
}

TEST_F(RolloutPlanTest, FewerThanThreeDomainsRestartOneNodeAtATime) {
  add_nodes({"a0", "a1", "b1", "b2"}, {"a0", "a1", "b1", "b2"}, 2);
  EXPECT_EQ(plan_steps(), "a0, a1, b1, b2");
}

TEST_F(RolloutPlanTest, OnlyNodeOfOneOfTwoDomainsIsRefused) {
  add_nodes({"a0", "a1", "b1"}, {"a0", "a1", "b1"}, 2);
  EXPECT_THAT(plan_steps(), HasSubstr("could not commit while b1 restarts"));
  names_.pop_back();
  EXPECT_EQ(plan_steps(), "a0, a1");
}

TEST_F(RolloutPlanTest, OnlyServingGatewayIsRefused) {
  add_nodes({"a0", "b1", "c1"}, {"a0", "b1", "c1"}, 3);
  state_.drain_marks = {"c1"};
  EXPECT_THAT(plan_steps(), HasSubstr("b1 is the only serving gateway"));
}

TEST_F(RolloutPlanTest, HealthNeedsEveryUnmarkedNodeAndEveryCopy) {
  add_nodes({"a0", "b1", "c1", "d1"}, {"a0", "b1", "c1"}, 3);
  EXPECT_EQ(find_problem(), "");
  get_status("a0").replication.under_replicated_logs = {Incarnation{7}};
  EXPECT_THAT(find_problem(), HasSubstr("under_replicated_count is 1"));
  get_status("a0").replication.under_replicated_logs.clear();
  statuses_.replies.erase("d1");
  statuses_.failures["d1"] = "no reply";
  EXPECT_THAT(find_problem(), HasSubstr("d1 is unreachable"));
  state_.drain_marks = {"d1"};
  EXPECT_EQ(find_problem(), "");
  EXPECT_EQ(plan_steps(), "a0, b1, c1");
}

}  // namespace
}  // namespace hst

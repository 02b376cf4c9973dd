#include "controller/ejection_policy.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace hst::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class Gateways {
 public:
  explicit Gateways(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      nodes[std::to_string(index)];
      loads[std::to_string(index)] = {.order_rate = 1000};
    }
  }

  // Each gateway in `loads` reports every 200 ms. Returns the changes, as "+NAME" and "-NAME".
  std::vector<std::string> run_for(Duration duration) {
    std::vector<std::string> changes;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 200ms) {
      for (const auto& [name, load] : loads) {
        if (nodes.at(name).state == MemberState::kServing) histories_[name].add_report(load, now_);
      }
      follow_ejections(nodes, now_, histories_);
      const auto is_connected = [&](const std::string& name) { return !disconnected_names.contains(name); };
      for (const SetEjection& request : plan_ejections(nodes, histories_, is_connected, now_)) {
        nodes.at(request.name).state = request.is_ejected ? MemberState::kEjected : MemberState::kServing;
        changes.push_back(fmt::format("{}{}", request.is_ejected ? '+' : '-', request.name));
      }
      follow_ejections(nodes, now_, histories_);
    }
    return changes;
  }

  ClusterState::NodeMap nodes;
  std::map<std::string, NodeLoad> loads;
  std::set<std::string> disconnected_names;

 private:
  GatewayHistories histories_;
  TimePoint now_;
};

TEST(EjectionPolicyTest, EjectsOnlyAGatewayThatIsSlowerThanComparableOnes) {
  struct TestCase {
    const char* name;
    std::function<void(Gateways&)> change_gateways;
    bool is_ejection_expected;
  };
  const TestCase test_cases[] = {
      {"equal loads", [](Gateways&) {}, true},
      {"below the threshold", [](Gateways& gateways) { gateways.loads["0"].order_delay = 149ms; }, false},
      {"a small steady delay", [](Gateways& gateways) { gateways.loads["0"].order_delay = 399ms; }, false},
      {"three times the load", [](Gateways& gateways) { gateways.loads["0"].order_rate = 3000; }, false},
      {"three times the load and the weight",
       [](Gateways& gateways) {
         gateways.loads["0"].order_rate = 3000;
         gateways.nodes["0"].node.weight = 3;
       },
       true},
      {"idle peers", [](Gateways& gateways) { gateways.loads = {{"0", gateways.loads["0"]}}; }, false},
      {"most peers are delayed",
       [](Gateways& gateways) { gateways.loads["1"].order_delay = gateways.loads["2"].order_delay = 60ms; },
       false},
      {"most peers are down", [](Gateways& gateways) { gateways.disconnected_names = {"1", "2"}; }, false},
      {"an admission node", [](Gateways& gateways) { gateways.nodes["0"].node.role = NodeRole::kAdmission; },
       false},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Gateways gateways(4);
    gateways.loads["0"].order_delay = 1s;
    test_case.change_gateways(gateways);
    EXPECT_EQ(gateways.run_for(10s).size(), test_case.is_ejection_expected ? 1U : 0U);
  }
}

TEST(EjectionPolicyTest, BacklogsOfShortPausesCauseNoEjection) {
  Gateways gateways(4);
  for (int count = 0; count < 10; ++count) {
    gateways.loads["0"].order_delay = 5s;
    EXPECT_THAT(gateways.run_for(800ms), IsEmpty());
    gateways.loads["0"].order_delay = 0s;
    EXPECT_THAT(gateways.run_for(200ms), IsEmpty());
  }
}

TEST(EjectionPolicyTest, ShrinkingBacklogCausesNoEjection) {
  Gateways gateways(4);
  for (Duration delay = 2s; delay > 0s; delay -= 200ms) {
    gateways.loads["0"].order_delay = delay;
    EXPECT_THAT(gateways.run_for(200ms), IsEmpty());
  }
}

TEST(EjectionPolicyTest, EjectsAtMostOneGatewayInTwentyAndTheSlowestFirst) {
  Gateways gateways(59);
  for (int index = 1; index <= 5; ++index) gateways.loads[std::to_string(index)].order_delay = index * 1s;
  EXPECT_THAT(gateways.run_for(1min), ElementsAre("+5", "+4"));
}

TEST(EjectionPolicyTest, RepeatedEjectionLastsTwiceAsLong) {
  Gateways gateways(4);
  gateways.loads["0"].order_delay = 1s;
  EXPECT_THAT(gateways.run_for(119s), ElementsAre("+0"));
  EXPECT_THAT(gateways.run_for(4s), ElementsAre("-0", "+0"));
  gateways.loads["0"].order_delay = 0s;
  EXPECT_THAT(gateways.run_for(235s), IsEmpty());
  EXPECT_THAT(gateways.run_for(2h), ElementsAre("-0"));

  gateways.loads["0"].order_delay = 1s;
  EXPECT_THAT(gateways.run_for(121s), ElementsAre("+0", "-0"));
}

TEST(EjectionPolicyTest, EjectionEndsWhenNoOtherGatewayServes) {
  Gateways gateways(3);
  gateways.loads["0"].order_delay = 1s;
  ASSERT_THAT(gateways.run_for(2s), ElementsAre("+0"));
  gateways.nodes["1"].state = MemberState::kDraining;
  EXPECT_THAT(gateways.run_for(2s), IsEmpty());
  gateways.disconnected_names = {"2"};
  EXPECT_THAT(gateways.run_for(10s), ElementsAre("-0"));
}

TEST(EjectionPolicyTest, NewControllerEndsAnEarlierEjection) {
  Gateways gateways(3);
  gateways.nodes["0"].state = MemberState::kEjected;
  EXPECT_THAT(gateways.run_for(119s), IsEmpty());
  EXPECT_THAT(gateways.run_for(2s), ElementsAre("-0"));
}

}  // namespace
}  // namespace hst::controller

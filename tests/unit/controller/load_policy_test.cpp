#include <fmt/format.h>
#include <gmock/gmock.h>

#include "controller/ejection_policy.h"
#include "controller/move_planner.h"

namespace hst::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class Gateways {
 public:
  explicit Gateways(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      nodes[std::to_string(index)].node.name = std::to_string(index);
      loads[std::to_string(index)] = {.order_rate = 1000};
    }
  }

  // Each gateway in `loads` reports every 200 ms. Returns the ejections, as "+NAME" and "-NAME".
  std::vector<std::string> run_for(Duration duration) {
    std::vector<std::string> ejections;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 200ms) {
      for (auto& [name, load] : loads) {
        load.handoff_count += completes_handoffs ? 1 : 0;
        if (nodes.at(name).state == MemberState::kServing) histories_[name].add_report(load, now_);
      }
      const GatewaySurvey survey = take_survey();
      const LoadMoves moves = plan_moves(survey);
      for (const SetEjection& request : plan_ejections(survey)) {
        nodes.at(request.name).state = request.is_ejected ? MemberState::kEjected : MemberState::kServing;
        ejections.push_back(fmt::format("{}{}", request.is_ejected ? '+' : '-', request.name));
      }
      for (const SetWarmMark& request : moves.marks) {
        nodes.at(request.name).is_warm = request.is_warm;
        warm_marks.push_back(fmt::format("{}{}", request.is_warm ? '+' : '-', request.name));
      }
      for (auto& [name, record] : nodes) record.is_warm &= record.state == MemberState::kServing;
      for (const auto& [name, request] : moves.shed_requests) shed_requests.push_back(request);
      note_shed_requests(moves, now_, histories_);
      take_survey();
    }
    return ejections;
  }

  // The gateway's own queue causes all of `delay`.
  void set_delay(const std::string& name, Duration delay) {
    loads[name].order_delay = loads[name].queue_delay = delay;
  }

  bool completes_handoffs = false;
  std::vector<std::string> warm_marks;  // Like the result of run_for().
  std::vector<ShedLoad> shed_requests;
  ClusterState::NodeMap nodes;
  std::map<std::string, NodeLoad> loads;
  std::set<std::string> disconnected_names;

 private:
  GatewaySurvey take_survey() {
    const auto is_connected = [&](const std::string& name) { return !disconnected_names.contains(name); };
    return survey_gateways(nodes, histories_, is_connected, now_);
  }

  GatewayHistories histories_;
  TimePoint now_;
};

TEST(MovePlannerTest, MarksOnlyAGatewayWhoseDelayIsHighAgainstItsPeers) {
  struct TestCase {
    const char* name;
    Duration delay;
    Duration peer_delay;
    double order_rate;
    Duration duration;
    bool is_mark_expected;
  };
  const TestCase test_cases[] = {
      {"below the limit", 49ms, 0ms, 1000, 1min, false},
      {"near the limit, briefly", 50ms, 0ms, 1000, 1s, false},
      {"near the limit", 50ms, 0ms, 1000, 1200ms, true},
      {"one report", 5s, 0ms, 1000, 200ms, false},
      {"two reports far above the limit", 150ms, 0ms, 1000, 400ms, true},
      {"below four times the median", 150ms, 40ms, 1000, 1min, false},
      {"no gateway has room", 5s, 60ms, 1000, 1min, false},
      {"few orders", 150ms, 0ms, 100, 1min, false},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Gateways gateways(4);
    for (auto& [name, load] : gateways.loads) load.order_delay = test_case.peer_delay;
    gateways.loads["0"] = {test_case.delay, test_case.order_rate};
    gateways.run_for(test_case.duration);
    EXPECT_EQ(gateways.warm_marks.size(), test_case.is_mark_expected ? 1U : 0U);
    EXPECT_EQ(gateways.shed_requests.size(), gateways.warm_marks.size());
  }
}

TEST(MovePlannerTest, BacklogOfAnOutageCausesAMarkOnlyIfItPersistsOrRecurs) {
  struct TestCase {
    const char* name;
    Duration backlog_duration;
    Duration outage_interval;
    bool is_mark_expected;
  };
  const TestCase test_cases[] = {
      {"rare outages", 1s, 20s, false},
      {"frequent outages", 1s, 5s, true},
      {"a persistent backlog", 1400ms, 20s, true},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Gateways gateways(4);
    for (int count = 0; count < 3; ++count) {
      gateways.set_delay("0", 0s);
      gateways.run_for(test_case.outage_interval);
      gateways.set_delay("0", 1500ms);
      gateways.run_for(test_case.backlog_duration);
    }
    EXPECT_EQ(gateways.warm_marks.size(), test_case.is_mark_expected ? 1U : 0U);
  }
}

TEST(MovePlannerTest, RequestExcludesTheGatewaysWithoutRoomAndEndsWithTheDelay) {
  Gateways gateways(5);
  gateways.set_delay("0", 200ms);
  gateways.set_delay("1", 30ms);
  gateways.run_for(800ms);
  ASSERT_EQ(gateways.shed_requests.size(), 2);
  EXPECT_THAT(gateways.shed_requests[0].excluded_gateways, ElementsAre("0", "1"));
  EXPECT_DOUBLE_EQ(gateways.shed_requests[0].share, 0.875);
  EXPECT_DOUBLE_EQ(gateways.shed_requests[0].max_account_rate, 2000);
  EXPECT_DOUBLE_EQ(gateways.shed_requests[0].normal_rate, 1000);
  gateways.set_delay("0", 40ms);
  gateways.run_for(1h);
  EXPECT_EQ(gateways.shed_requests.size(), 2);
  EXPECT_THAT(gateways.warm_marks, ElementsAre("+0"));
}

TEST(MovePlannerTest, MarksAtMostAQuarterAndTheSlowestFirst) {
  Gateways gateways(11);
  for (int index = 1; index <= 4; ++index) gateways.set_delay(std::to_string(index), 150ms + index * 10ms);
  gateways.run_for(1min);
  EXPECT_THAT(gateways.warm_marks, ElementsAre("+4", "+3"));
}

TEST(MovePlannerTest, GatewayThatIsWarmWheneverItsAccountsReturnIsTriedLessOften) {
  Gateways gateways(4);
  for (Duration time{}; time < 1h; time += 200ms) {
    gateways.set_delay("0", gateways.nodes["0"].is_warm ? 0ms : 100ms);
    gateways.run_for(200ms);
  }
  // After 5, 10 and 20 minutes.
  EXPECT_EQ(std::ranges::count(gateways.warm_marks, "-0"), 3);
}

TEST(EjectionPolicyTest, EjectsOnlyAfterTheHandoffsHaveFailed) {
  struct TestCase {
    const char* name;
    Duration queue_delay;
    bool completes_handoffs;
    std::optional<Duration> expected_time;
    bool has_pending_moves = true;
  };
  const TestCase test_cases[] = {
      {"saturated, without handoffs", 1s, false, 800ms},
      {"saturated despite handoffs", 1s, true, 3200ms},
      {"slow commits, without handoffs", 0s, false, 10200ms},
      {"slow commits, and nothing to move", 0s, false, std::nullopt, false},
      {"slow commits, with handoffs", 0s, true, std::nullopt},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Gateways gateways(4);
    gateways.loads["0"] = {1s, 1000, test_case.queue_delay};
    gateways.loads["0"].has_pending_moves = test_case.has_pending_moves;
    gateways.completes_handoffs = test_case.completes_handoffs;
    EXPECT_THAT(gateways.run_for(test_case.expected_time.value_or(1h)), IsEmpty());
    EXPECT_EQ(gateways.run_for(200ms).size(), test_case.expected_time ? 1U : 0U);
  }
}

TEST(EjectionPolicyTest, EjectsOnlyAGatewayThatIsSlowerThanComparableOnes) {
  struct TestCase {
    const char* name;
    std::function<void(Gateways&)> change_gateways;
    bool is_ejection_expected;
  };
  const TestCase test_cases[] = {
      {"equal loads", [](Gateways&) {}, true},
      {"below the threshold", [](Gateways& gateways) { gateways.set_delay("0", 149ms); }, false},
      {"a small steady delay", [](Gateways& gateways) { gateways.set_delay("0", 399ms); }, false},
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
      {"prompt members", [](Gateways& gateways) { gateways.loads["0"].members = {"1", "admission"}; }, true},
      {"a slow member",
       [](Gateways& gateways) {
         gateways.loads["0"].members = {"1", "2"};
         gateways.loads["1"].order_delay = 60ms;
       },
       false},
      {"an absent member",
       [](Gateways& gateways) {
         gateways.loads["0"].members = {"1", "admission"};
         gateways.disconnected_names = {"admission"};
       },
       false},
      {"an admission node", [](Gateways& gateways) { gateways.nodes["0"].node.role = NodeRole::kAdmission; },
       false},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Gateways gateways(4);
    gateways.set_delay("0", 1s);
    test_case.change_gateways(gateways);
    EXPECT_EQ(gateways.run_for(10s).size(), test_case.is_ejection_expected ? 1U : 0U);
  }
}

TEST(EjectionPolicyTest, BacklogsOfShortPausesCauseNoEjection) {
  Gateways gateways(4);
  for (int count = 0; count < 10; ++count) {
    gateways.set_delay("0", 5s);
    EXPECT_THAT(gateways.run_for(800ms), IsEmpty());
    gateways.set_delay("0", 0s);
    EXPECT_THAT(gateways.run_for(200ms), IsEmpty());
  }
}

TEST(EjectionPolicyTest, ShrinkingBacklogCausesNoEjection) {
  Gateways gateways(4);
  for (Duration delay = 2s; delay > 0s; delay -= 200ms) {
    gateways.set_delay("0", delay);
    EXPECT_THAT(gateways.run_for(200ms), IsEmpty());
  }
}

TEST(EjectionPolicyTest, EjectsAtMostOneGatewayInTwentyAndTheSlowestFirst) {
  Gateways gateways(59);
  for (int index = 1; index <= 5; ++index) gateways.set_delay(std::to_string(index), index * 1s);
  EXPECT_THAT(gateways.run_for(1min), ElementsAre("+5", "+4"));
}

TEST(EjectionPolicyTest, RepeatedEjectionLastsTwiceAsLong) {
  Gateways gateways(4);
  gateways.set_delay("0", 1s);
  EXPECT_THAT(gateways.run_for(119s), ElementsAre("+0"));
  EXPECT_THAT(gateways.run_for(4s), ElementsAre("-0", "+0"));
  gateways.set_delay("0", 0s);
  EXPECT_THAT(gateways.run_for(235s), IsEmpty());
  EXPECT_THAT(gateways.run_for(2h), ElementsAre("-0"));

  gateways.set_delay("0", 1s);
  EXPECT_THAT(gateways.run_for(122s), ElementsAre("+0", "-0"));
}

TEST(EjectionPolicyTest, EjectionEndsWhenNoOtherGatewayServes) {
  Gateways gateways(3);
  gateways.set_delay("0", 1s);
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

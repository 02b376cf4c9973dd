#include "loadtest/terminals/injected_faults.h"

#include <gtest/gtest.h>

namespace hst::terminals {
namespace {

using namespace std::chrono_literals;
using namespace scenario;

TEST(InjectedFaultsTest, ExplainsOnlyFailuresThatAnEventCanCause) {
  struct TestCase {
    const char* name;
    std::vector<scenario::Event> events;
    bool expected_explained;
  };
  const NodeSet owner{1};
  const TestCase test_cases[] = {
      {"owner killed", {{20s, Kill{owner}}}, true},
      {"owner already dead", {{1s, Kill{owner}}}, true},
      {"owner restarted", {{20s, Restart{owner}}}, true},
      {"another node killed", {{20s, Kill{{2}}}}, false},
      {"owner killed afterwards", {{51s, Kill{owner}}}, false},
      {"owner restarted before", {{1s, Kill{owner}}, {2s, Restart{owner}}}, false},
      {"short pause", {{20s, Pause{owner, 15s}}}, false},
      {"long pause", {{15s, Pause{owner, 35s}}}, true},
      {"clone", {{20s, Clone{owner, 1s}}}, true},
      {"slow disk", {{15s, SlowDisk{owner, 1s, 35s}}}, false},
      {"short suspension", {{20s, PauseTerminals{0, 1, 15s}}}, false},
      {"long suspension", {{15s, PauseTerminals{0, 1, 35s}}}, true},
      {"short cut", {{20s, Cut{ClassIndex{0}, owner, 15s}}}, false},
      {"long cut", {{15s, Cut{owner, ClassIndex{0}, 35s}}}, true},
      {"long cut of another class", {{15s, Cut{ClassIndex{1}, owner, 35s}}}, false},
      {"long cut between nodes", {{15s, Cut{owner, NodeSet{2}, 35s}}}, false},
      {"30% loss", {{15s, SetLink{0, {.loss = 0.3}}}}, false},
      {"total loss", {{15s, SetLink{0, {.loss = 1}}}}, true},
  };
  for (const TestCase& test_case : test_cases) {
    const InjectedFaults faults({.events = test_case.events}, 30s);
    EXPECT_EQ(faults.explains_failure(0, owner.front(), {10s, 50s}), test_case.expected_explained)
        << test_case.name;
  }
}

TEST(InjectedFaultsTest, ExplainsAFailoverOnlyByAnOwnerThatNobodyReaches) {
  const auto is_explained = [](const Action& action) {
    const Scenario scenario{.classes = {{.failover_timeout = 100ms}}, .events = {{20s, action}}};
    return InjectedFaults(scenario, 30s).explains_failure(0, 1, {10s, 50s});
  };
  EXPECT_TRUE(is_explained(Pause{{1}, 200ms}));
  EXPECT_TRUE(is_explained(Cut{NodeSet{1}, NodeSet{0, 2}, 5s}));
  EXPECT_FALSE(is_explained(Pause{{1}, 10ms}));
  EXPECT_FALSE(is_explained(Cut{ClassIndex{0}, NodeSet{1}, 5s}));
  EXPECT_FALSE(is_explained(PauseTerminals{0, 1, 5s}));
}

}  // namespace
}  // namespace hst::terminals

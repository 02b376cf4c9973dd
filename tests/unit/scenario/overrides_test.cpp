#include "loadtest/scenario/overrides.h"

#include <gmock/gmock.h>

#include "hst/error.h"
#include "loadtest/scenario/scenario.h"

namespace hst::scenario {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

const std::string kText = R"(# A comment.
duration = "20s"
node.liveness_timeout = "3s"
terminals = [{ name = "a", count = 10, link = { rtt = "5ms", loss = 0.3 } }, { name = "b", count = 20 }]
expect."orders.lost" = 0
)";

TEST(OverridesTest, KeepsTheTextWithoutAssignments) { EXPECT_EQ(apply_overrides(kText, {}), kText); }

TEST(OverridesTest, ChangesOnlyTheNamedKeys) {
  const std::string text =
      apply_overrides(kText, {"duration=5s", "node.account_state = true", "terminals.1.count=7",
                              "terminals.0.link.loss=0.1", "server_link.rtt=1ms"});
  const Scenario scenario = parse_scenario(text, "test.toml");
  EXPECT_EQ(scenario.duration, 5s);
  EXPECT_THAT(scenario.node_settings, testing::AllOf(HasSubstr("account_state = true"), HasSubstr("3s")));
  EXPECT_EQ(scenario.get_terminal_count(), 17);
  EXPECT_EQ(scenario.classes[0].link.loss, 0.1);
  EXPECT_EQ(scenario.classes[0].link.rtt.max, 5ms);
  EXPECT_EQ(scenario.server_link.rtt.max, 1ms);
  EXPECT_EQ(scenario.expectations.at(0).field, "orders.lost");
}

TEST(OverridesTest, RejectsInvalidAssignments) {
  for (const char* assignment :
       {"duration", "=1", "terminals.2.count=1", "terminals.a.count=1", "duration.x=1"}) {
    EXPECT_THAT([&] { apply_overrides(kText, {assignment}); },
                testing::ThrowsMessage<Error>(HasSubstr(assignment)));
  }
}

}  // namespace
}  // namespace hst::scenario

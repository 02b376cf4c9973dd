#include <gtest/gtest.h>

#include "hst/error.h"
#include "loadtest/scenario_node/commands.h"

namespace hst::scenario_node {
namespace {

TEST(ScenarioCommandTest, RejectsValuesOutOfRange) {
  const std::string move =
      R"({"action": "move_once", "duration_ns": 0, "account_prefix": "", "targets": [], )";
  EXPECT_NO_THROW(decode_command(move + R"("hop_count": 1, "fraction": 1})"));
  EXPECT_THROW(decode_command(move + R"("hop_count": 1, "fraction": 2})"), Error);
  EXPECT_THROW(decode_command(move + R"("hop_count": -1, "fraction": 1})"), Error);
  EXPECT_THROW(decode_command(R"({"action": "pause_reader", "duration_ns": 1e300})"), Error);
}

}  // namespace
}  // namespace hst::scenario_node

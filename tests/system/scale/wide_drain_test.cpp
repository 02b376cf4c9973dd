// The venue's number of nodes, as real processes. It needs about 32 otherwise idle cores.
#include "tests/system/runner/run_fixture.h"

namespace hst {
namespace {

using WideDrainTest = runner::RunFixture;

TEST_F(WideDrainTest, LoadedGatewayDrainsAmong600AtHighLoss) {
  const ProgramResult result =
      RunningProgram({"run", HST_SCENARIO_DIRECTORY "/wide_lossy_drain.toml", "--set",
                      "node.account_state=true", "--output-directory", get_path("output")})
          .wait_for_result(std::chrono::minutes{5});
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  std::cout << result.output;
}

}  // namespace
}  // namespace hst

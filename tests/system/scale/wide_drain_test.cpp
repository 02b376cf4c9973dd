// The venue's number of nodes, as real processes. It needs about 32 otherwise idle cores.
#include "support/files.h"
#include "tests/system/runner/run_fixture.h"

namespace hst {
namespace {

using WideDrainTest = runner::RunFixture;

TEST_F(WideDrainTest, LoadedGatewayDrainsAmong600AtHighLoss) {
  expect_pass(read_file(std::filesystem::path{HST_SCENARIO_DIRECTORY} / "wide_lossy_drain.toml"));
}

}  // namespace
}  // namespace hst

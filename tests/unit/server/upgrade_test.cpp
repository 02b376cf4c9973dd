#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class UpgradeTest : public ServerFixture {};

// First every node learns to read version 2, and then writes it.
TEST_F(UpgradeTest, SessionsSurviveAStateVersionUpgradeAndItsRollback) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  std::string expected_state;
  const std::pair<std::uint32_t, std::optional<std::uint32_t>> releases[] = {{1, 2}, {2, 1}, {1, 2}, {1, {}}};
  for (const auto& [written_version, other_version] : releases) {
    for (const std::size_t index : {0, 1}) {
      TestNode& gateway = get_gateway(index);
      terminal.write_text("add x\n");
      expected_state += 'x';
      gateway.server->start_shutdown();
      run_until([&] { return gateway.server->get_shutdown_result().has_value(); });
      ASSERT_EQ(gateway.server->get_shutdown_result(), 0);
      gateway.probe.protocol.state_version = written_version;
      gateway.probe.other_readable_version = other_version;
      start_node(gateway);
      run_for(10s);
    }
  }
  terminal.write_text("get\n");
  expect_output(terminal, expected_state + '\n');
}

}  // namespace
}  // namespace hst::server

// The peer links that accounts need in a cluster that is too large to have all of them.
#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class AccountLinksTest : public ServerFixture {
 protected:
  AccountLinksTest() {
    is_replicated_ = true;
    make_application_ = [](ApplicationProbe& probe) { return std::make_unique<CreditApplication>(probe); };
    start_cluster(/*gateway_count=*/60);
    run_for(3s);
  }

  std::uint64_t count_links() {
    return get_gateway(0).server->get_endpoint().get_statistics().peer_link_count;
  }
};

// The other nodes may stop too. Each would then contact all others.
TEST_F(AccountLinksTest, ImmediateStopOffersNoAccount) {
  for (int count = 0; count < 20; ++count) {
    TestTerminal& terminal = log_on(choose_account(0));
    terminal.write_text("order\n");
    expect_output(terminal, "1\n");
  }
  run_for(70s);  // The idle links close.
  const std::uint64_t initial_count = count_links();
  std::uint64_t max_count = 0;
  get_gateway(0).server->close_connections();
  run_until([&] {
    max_count = std::max(max_count, count_links());
    return get_gateway(0).server->get_shutdown_result().has_value();
  });
  EXPECT_LE(max_count, initial_count);
}

}  // namespace
}  // namespace hst::server

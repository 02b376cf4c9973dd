// The peer links that accounts need in a cluster that is too large to have all of them.
#include "hst/account_store.h"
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

  void place_first_order(const std::string& account) {
    TestTerminal& terminal = log_on(account);
    terminal.write_text("order\n");
    expect_output(terminal, "1\n");
  }

  std::uint64_t count_links() {
    return get_gateway(0).server->get_endpoint().get_statistics().peer_link_count;
  }
};

// Most of these owners share no log with gateway-0, so their new processes open no link to it.
TEST_F(AccountLinksTest, FirstLogonReachesARestartedPartitionOwner) {
  for (int count = 0; count < 8; ++count) {
    const std::string first_account = choose_account(0);
    const std::string partition = AccountStore::get_partition_name(first_account);
    std::string second_account = choose_account(0);
    while (AccountStore::get_partition_name(second_account) != partition) second_account = choose_account(0);
    const std::string owner_name = Directory{directory_}.find_gateway(partition)->name;
    place_first_order(first_account);

    start_node(*std::ranges::find(nodes_, owner_name, [](const TestNode& node) { return node.member.name; }));
    run_for(3s);
    const TimePoint start_time = now_;
    place_first_order(second_account);
    EXPECT_LT(now_ - start_time, 4s) << owner_name;
    run_for(3s);
  }
}

// The other nodes may stop too. Each would then contact all others.
TEST_F(AccountLinksTest, ImmediateStopOffersNoAccount) {
  for (int count = 0; count < 20; ++count) place_first_order(choose_account(0));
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

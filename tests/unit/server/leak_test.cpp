// LeakSanitizer cannot see memory that stays reachable, such as a table's entry for each ended session.
#include "sim/simulator/measurement.h"
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class LeakTest : public ServerFixture {
 protected:
  static constexpr int kBatchSize = 12;

  // Each session has a new account, moves once, and ends in one of four ways.
  void run_session_batch() {
    for (int index = 0; index < kBatchSize; ++index) start_logon({choose_account(0)});
    run_until([&] { return std::ranges::all_of(terminals_, &TestTerminal::is_logged_on); });
    for (TestTerminal& terminal : terminals_) terminal.write_text("add text\ntimer 100000\nfill 2000\n");
    run_move(get_gateway(0));
    int index = 0;
    for (TestTerminal& terminal : terminals_) {
      if (index % 4 == 0) terminal.endpoint->finish(terminal.handle);
      if (index % 4 == 1) terminal.endpoint->abort(terminal.handle);
      if (index % 4 == 2) terminal.write_text("close\n");
      terminal.is_cut_off = index++ % 4 == 3;
    }
    run_for(1s);
    terminals_.clear();
    run_until([&] { return get_gateway(1).server->get_sessions().empty(); });
  }

  std::int64_t measure_heap_size_after(int batch_count) {
    for (int index = 0; index < batch_count; ++index) run_session_batch();
    run_for(20min);
    for (TestNode& node : nodes_) node.probe = {};
    return sim::get_heap_size();
  }
};

// Each round doubles the number of sessions, so even a table that doubles its capacity grows in every round.
// The bounded history of handoff attempts grows in the first three.
TEST_F(LeakTest, HeapStopsGrowingWithEndedSessions) {
  if (sim::get_heap_size() == 0) GTEST_SKIP() << "a sanitizer has replaced malloc";
  constexpr std::int64_t kMaxGrowthPerSession = 4;
  start_cluster(2);
  std::int64_t heap_size = measure_heap_size_after(16);
  std::int64_t growth_per_session = kMaxGrowthPerSession + 1;
  for (int batch_count = 16; batch_count <= 512 && growth_per_session > kMaxGrowthPerSession;
       batch_count *= 2) {
    const std::int64_t previous_size = std::exchange(heap_size, measure_heap_size_after(batch_count));
    growth_per_session = (heap_size - previous_size) / batch_count / kBatchSize;
  }
  EXPECT_LE(growth_per_session, kMaxGrowthPerSession);
}

}  // namespace
}  // namespace hst::server

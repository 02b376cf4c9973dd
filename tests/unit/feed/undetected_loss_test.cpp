// A cursor is evidence of a loss that the members of a log could not detect.
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

TEST(UndetectedLossTest, CursorBeyondThePositionOfASealBlocksUnlessSkipped) {
  using namespace std::chrono_literals;
  for (const std::uint64_t lost_count : {0, 1, 3}) {
    SCOPED_TRACE(lost_count);
    FeedHarness harness(/*has_replication=*/true);
    harness.commit_orders("a", "alice", "x");
    const Incarnation log = harness.nodes.at("a").get_source().get_incarnation();
    const FeedOptions options{
        .cursor = {
            .positions = {{log, {.entry_index = 1 + lost_count, .committed_position = 1 + lost_count}}}}};
    harness.commit_entry("a",
                         {.position = 1,
                          .kind = replication::kCommandEntryKind,
                          .data = replication::encode_command(replication::SealCommand{})},
                         /*is_copied=*/true);
    harness.restart_node("a");
    harness.start_consumer(options);
    harness.run_for(2s);
    EXPECT_EQ(harness.reader->is_caught_up(), lost_count == 0);
    EXPECT_THAT(harness.reader->get_status().blockers,
                testing::Contains(testing::HasSubstr("may be missing")).Times(lost_count == 0 ? 0 : 1));
    harness.restart_consumer({.skip_missing_records = true});
    harness.run_for(2s);
    EXPECT_TRUE(harness.reader->is_caught_up());
    EXPECT_EQ(harness.reader->get_status().has_skipped_records, lost_count > 0);
  }
}

}  // namespace
}  // namespace hst

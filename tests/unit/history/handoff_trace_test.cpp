#include "loadtest/history/handoff_trace.h"

#include <gtest/gtest.h>

#include <sstream>

namespace hst::history {
namespace {

NamedEventTime make_event(const std::string& name, int unix_ns) {
  return {name, std::chrono::system_clock::time_point{std::chrono::nanoseconds{unix_ns}}};
}

TEST(HandoffTraceTest, CountsTheUnsettledAttemptsOfTheCurrentProcess) {
  std::istringstream trace(R"(
{"unix_ns":10,"connection":"a","epoch":3,"machine":"source","to":"offering","trigger":"start"}
{"unix_ns":11,"connection":"b","epoch":2,"machine":"target","to":"prepared","trigger":"accept"}
{"unix_ns":20,"connection":"a","epoch":3,"machine":"source","to":"released","trigger":"commit_outcome"}
{"unix_ns":21,"connection":"b","epoch":2,"machine":"target","to":"aborted","trigger":"cancel"}
{"unix_ns":22,"connection":"a","epoch":4,"machine":"target","to":"voted_commit","trigger":"state"}
{"unix_ns":30,"connection":"a","epoch":1,"machine":"connection","to":"ended","trigger":"handed_off"}
{"unix_ns":31,"conn
{"unix_ns":40,"machine":"node","to":"started"}
)");
  TraceCounts counts;
  count_trace(trace, /*is_gateway=*/true,
              {make_event("early", 5), make_event("first", 15), make_event("second", 25),
               make_event("third", 35), make_event("restarted", 45)},
              counts);
  EXPECT_EQ(counts, (TraceCounts{{"events.first.source.offering", 1},
                                 {"events.first.target.prepared", 1},
                                 {"events.second.source.released", 1},
                                 {"events.second.target.voted_commit", 1},
                                 {"events.third.target.voted_commit", 1},
                                 {"overtaken_votes", 1}}));
}

}  // namespace
}  // namespace hst::history

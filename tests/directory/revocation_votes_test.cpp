#include "cluster/revocation_votes.h"

#include <gmock/gmock.h>

namespace hst {
namespace {

TEST(RevocationVotesTest, OneOldDiskOutvotesNoIntactOne) {
  const RevocationList list{{"account:alice"}, /*is_complete=*/true};
  RevocationVotes votes;
  votes.add_list(list);
  EXPECT_THAT(votes.select_entries(/*has_own_list=*/true), testing::IsEmpty());
  votes.add_list({.is_complete = true});
  EXPECT_THAT(votes.select_entries(/*has_own_list=*/true), testing::IsEmpty());
  EXPECT_EQ(votes.select_entries(/*has_own_list=*/false), list.entries);
  votes.add_list(list);
  EXPECT_THAT(votes.select_entries(/*has_own_list=*/true), testing::IsEmpty());  // Two of four lists.
  votes.add_list(list);
  EXPECT_EQ(votes.select_entries(/*has_own_list=*/true), list.entries);
}

TEST(RevocationVotesTest, TimestampsOverruleAMajorityThatWasAbsent) {
  const auto make_list = [](bool is_listed, std::int64_t timestamp) {
    RevocationList list{.is_complete = true};
    if (is_listed) list.entries = {"account:alice"};
    if (timestamp > 0) list.timestamps["account:alice"] = timestamp;
    return list;
  };
  RevocationVotes votes;
  const auto count_entries = [&](std::int64_t own_timestamp) {
    return votes.select_current_entries(/*has_own_list=*/true, make_list(false, own_timestamp).timestamps)
        .size();
  };
  for (const std::int64_t timestamp : {0, 0, 10}) votes.add_list(make_list(false, timestamp));
  votes.add_list(make_list(true, 20));
  EXPECT_EQ(count_entries(0), 0);  // One list is not enough.
  votes.add_list(make_list(true, 20));
  EXPECT_EQ(count_entries(10), 1);
  votes.add_list(make_list(false, 30));
  EXPECT_EQ(count_entries(0), 0);
  for (int index = 0; index < 4; ++index) votes.add_list(make_list(true, 20));
  EXPECT_EQ(count_entries(0), 1);  // Another node's unrevoke does not overrule a majority.
  EXPECT_EQ(count_entries(30), 0);
}

}  // namespace
}  // namespace hst

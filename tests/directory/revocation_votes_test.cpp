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

}  // namespace
}  // namespace hst

#include "storage/migration/extent_map.h"

#include <gtest/gtest.h>

namespace hst::storage::segments {
namespace {

// A repair sends a part twice if it has planned from an inventory that predates the first copy.
TEST(ExtentMapTest, FindsEveryEntryAfterOverlappingAppends) {
  ExtentMap extents;
  std::uint64_t batch_offset = 0;
  for (const IndexRange part : {IndexRange{0, 3}, IndexRange{3, 6}, IndexRange{3, 6}, IndexRange{6, 9}}) {
    ++batch_offset;
    for (std::uint64_t index = part.begin; index < part.end; ++index)
      extents.append_extent({.range = {index, index + 1}, .location = {1, batch_offset, index}});
  }
  EXPECT_EQ(extents.list_extents().size(), 2U);
  for (std::uint64_t index = 0; index < 9; ++index) {
    const Extent extent = extents.find_extent(index).value();
    EXPECT_EQ(extent.range.end, index < 3 ? 3U : 9U) << index;
    EXPECT_EQ(extent.location.batch_offset, index < 3 ? 1U : 3U) << index;
  }
}

}  // namespace
}  // namespace hst::storage::segments

#include "storage/records.h"

#include <gtest/gtest.h>

namespace hst::storage {
namespace {

TEST(RecordsTest, RejectsDeliveryThatEndsBeforeItsBeginOffset) {
  for (const std::uint64_t end_offset : {4, 5, 6}) {
    Bytes bytes;
    encode_record(DeliveryRecord{ConnectionId{1}, Epoch{1}, StreamOffset{5}, StreamOffset{end_offset}},
                  bytes);
    ByteView input = bytes;
    EXPECT_EQ(decode_record(input).has_value(), end_offset >= 5) << end_offset;
  }
}

}  // namespace
}  // namespace hst::storage

#include <gtest/gtest.h>

#include "wire/message_buffer.h"

namespace hst::core {
namespace {

// A reader takes eight bytes at once if it has them, so each value is tested with every size of remainder.
TEST(VarintTest, EverySizeRoundTripsBeforeAnyRemainder) {
  for (int bit_count = 1; bit_count <= 64; ++bit_count) {
    const std::uint64_t top_bit = std::uint64_t{1} << (bit_count - 1);
    for (const std::uint64_t low_bits : {0UL, UINT64_MAX, 0x9e37'79b9'7f4a'7c15UL}) {
      const std::uint64_t expected = top_bit | (low_bits & (top_bit - 1));
      Bytes bytes;
      append_values(bytes, expected);
      ASSERT_EQ(bytes.size(), (bit_count + 6) / 7);
      for (std::size_t remainder_size = 0; remainder_size < 10; ++remainder_size, bytes.push_back(0x7f)) {
        Reader reader(bytes);
        std::uint64_t value = 0;
        reader.read(value);
        EXPECT_EQ(value, expected);
        EXPECT_EQ(reader.get_remainder().size(), remainder_size);
      }
    }
  }
}

TEST(VarintTest, UnterminatedOrTooLargeValueIsInvalid) {
  const auto is_valid = [](const Bytes& bytes, auto value) {
    Reader reader(bytes);
    reader.read(value);
    return reader.is_valid();
  };
  for (std::size_t size = 0; size < 12; ++size) EXPECT_FALSE(is_valid(Bytes(size, 0x80), std::uint64_t{}));
  EXPECT_FALSE(is_valid({0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 2}, std::uint64_t{}));
  EXPECT_FALSE(is_valid({0x80, 2, 0, 0, 0, 0, 0, 0}, std::uint8_t{}));
  EXPECT_TRUE(is_valid({0xff, 1, 0, 0, 0, 0, 0, 0}, std::uint8_t{}));
}

}  // namespace
}  // namespace hst::core

#include "client/retained_input.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

namespace hst::core {
namespace {

TEST(RetainedInputTest, ApplicationSeesEveryArrivedByteOnceAcrossRandomFailures) {
  std::mt19937 random_generator{1};
  Bytes stream(100'000);
  std::ranges::generate(stream, std::ref(random_generator));
  std::optional<RetainedInput> retained;
  std::size_t consumed_offset = 0;  // Of the current connection.
  std::size_t received_offset = 0;
  std::size_t max_received_offset = 0;
  std::size_t read_offset = 0;  // Of the application.
  const auto get_range = [&](std::size_t begin, std::size_t end) {
    return ByteView{stream}.subspan(begin, end - begin);
  };
  while (read_offset < stream.size()) {
    const ByteView input = retained ? retained->peek() : get_range(consumed_offset, received_offset);
    ASSERT_TRUE(std::ranges::equal(input, get_range(read_offset, max_received_offset))) << read_offset;
    if (const unsigned action = random_generator() % 4; action == 0) {
      if (!retained) retained.emplace();
      retained->retain_input(get_range(consumed_offset, received_offset));
      received_offset = consumed_offset;
    } else if (action == 1) {
      const std::size_t size = random_generator() % (input.size() + 1);
      if (retained) retained->consume(size);
      consumed_offset += retained ? 0 : size;
      read_offset += size;
    } else {
      received_offset = std::min(stream.size(), received_offset + random_generator() % 20);
      max_received_offset = std::max(max_received_offset, received_offset);
      if (!retained) continue;
      const bool has_caught_up = retained->is_covered_by(get_range(consumed_offset, received_offset));
      consumed_offset += retained->skip_duplicates(get_range(consumed_offset, received_offset));
      if (has_caught_up) retained.reset();
    }
  }
}

}  // namespace
}  // namespace hst::core

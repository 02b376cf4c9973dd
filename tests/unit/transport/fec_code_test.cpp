#include <gtest/gtest.h>

#include <random>

#include "loss_recovery/fec_decoder.h"

namespace hst::core {
namespace {

struct CodedStream {
  explicit CodedStream(std::uint64_t seed) : random(seed), bytes(200'000) {
    for (std::uint8_t& byte : bytes) byte = random();
  }

  ByteView get_view(OffsetRange range) const {
    return ByteView(bytes).subspan(range.begin.get_value(), range.get_size());
  }

  // Delivers `segment` with `symbol_count` symbols, and returns the number of bytes that were recovered.
  std::size_t deliver_packet(OffsetRange segment, std::size_t symbol_count) {
    decoder.add_bytes(segment.begin, get_view(segment));
    const std::uint64_t end = segment.begin.get_value();
    const OffsetRange window{StreamOffset{end - std::min(end, kMaxFecWindow)}, segment.begin};
    Bytes sums(symbol_count * kSymbolSize);
    packet_number = packet_number + 1;
    encode_symbols(packet_number, window.begin, get_view(window), sums);
    decoder.add_symbols(packet_number, window, sums);
    std::size_t recovered_size = 0;
    for (const OffsetRange& range : decoder.decode()) {
      EXPECT_TRUE(std::ranges::equal(decoder.get_view(range), get_view(range)));
      recovered_size += range.get_size();
    }
    return recovered_size;
  }

  std::mt19937_64 random;
  Bytes bytes;
  PacketNumber packet_number;
  FecDecoder decoder;
};

TEST(FecCodeTest, UnalignedGapNeedsNoMoreSymbolsThanItsSize) {
  CodedStream stream(1);
  stream.deliver_packet({StreamOffset{0}, StreamOffset{100}}, 0);
  const StreamOffset gap_end{100 + 2 * kSymbolSize};
  EXPECT_EQ(stream.deliver_packet({gap_end, gap_end + 50}, 1), 0U);
  EXPECT_EQ(stream.deliver_packet({gap_end + 50, gap_end + 90}, 1), 2 * kSymbolSize);
}

// A server that has waited 50 ms for a core sends its replies as one burst.
TEST(FecCodeTest, RecoversEverySecondFullPacketOfABurst) {
  constexpr std::size_t kPacketSize = 1150;
  constexpr std::size_t kLostCount = 6;
  CodedStream stream(1);
  StreamOffset end;
  for (std::size_t index = 0; index <= kLostCount; ++index) {
    const StreamOffset begin{2 * index * kPacketSize};
    end = begin + kPacketSize;
    stream.deliver_packet({begin, end}, 0);
  }
  std::size_t recovered_size = 0;
  for (std::size_t index = 0; index <= kLostCount; ++index)
    recovered_size += stream.deliver_packet({end, end}, kPacketSize / kSymbolSize);
  EXPECT_EQ(recovered_size, kLostCount * kPacketSize);
}

TEST(FecCodeTest, UsesSymbolsWhoseWindowEndsWithinAGap) {
  CodedStream stream(1);
  stream.deliver_packet({StreamOffset{0}, StreamOffset{100}}, 0);
  const StreamOffset first_end{100 + 3 * kSymbolSize + 10};
  const StreamOffset gap_end{100 + 5 * kSymbolSize};
  EXPECT_EQ(stream.deliver_packet({first_end, first_end}, 2), 0U);
  EXPECT_EQ(stream.deliver_packet({gap_end, gap_end + 50}, 3), 5 * kSymbolSize);
}

TEST(FecCodeTest, RecoversExactBytesAtThirtyPercentLoss) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    CodedStream stream(seed);
    std::size_t lost_size = 0;
    std::size_t recovered_size = 0;
    for (StreamOffset offset; offset < StreamOffset{190'000};) {
      const OffsetRange segment{offset, offset + (1 + stream.random() % 274)};
      offset = segment.end;
      if (offset < StreamOffset{180'000} && stream.random() % 10 < 3) {
        lost_size += segment.get_size();
      } else {
        recovered_size += stream.deliver_packet(segment, 7);
      }
    }
    EXPECT_EQ(recovered_size, lost_size) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hst::core

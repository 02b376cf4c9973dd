#include "xdp/udp_frame.h"

#include <gmock/gmock.h>

#include <cstring>

#include "xdp/hop_table.h"

namespace hst::xdp {
namespace {

constexpr Hop kHop{{2, 0, 0, 0, 0, 1}, {2, 0, 0, 0, 0, 2}};
const SocketAddress kIpv4Address = parse_address("192.0.2.1:7000");
const SocketAddress kIpv6Address = parse_address("[2001:db8::1]:7000");

Bytes make_frame(const SocketAddress& source, const SocketAddress& destination) {
  Bytes frame(100);
  frame.resize(write_frame(kHop, source, destination, to_bytes("order"), frame));
  return frame;
}

TEST(UdpFrameTest, PaddingIsRemovedAndEveryTruncationIsRejected) {
  for (const SocketAddress& address : {kIpv4Address, kIpv6Address}) {
    SocketAddress source{address.ip, 9};
    ++source.ip.back();
    Bytes frame = make_frame(source, address);
    for (std::size_t size = 0; size < frame.size(); ++size)
      EXPECT_FALSE(parse_frame(ByteView{frame}.first(size), address)) << size;
    frame.resize(frame.size() + 13);
    const ReceivedDatagram parsed = parse_frame(frame, address).value();
    EXPECT_EQ(to_text(parsed.payload), "order");
    EXPECT_EQ(parsed.source, source);
  }
}

TEST(UdpFrameTest, UdpLengthBelowTheHeaderSizeIsRejected) {
  Bytes frame = make_frame(kIpv4Address, kIpv4Address);
  frame[kIpv4Layout.get_udp_offset() + 5] = 7;
  EXPECT_FALSE(parse_frame(frame, kIpv4Address));
}

TEST(UdpFrameTest, SourcesThatMustGetNoReplyAreRejected) {
  for (const char* source : {"127.0.0.1:9", "0.0.0.0:9", "224.0.0.1:9", "255.255.255.255:9", "192.0.2.2:0"})
    EXPECT_FALSE(parse_frame(make_frame(parse_address(source), kIpv4Address), kIpv4Address)) << source;
  for (const char* source : {"[::1]:9", "[::]:9", "[ff02::1]:9", "192.0.2.2:9"}) {
    Bytes frame = make_frame(kIpv6Address, kIpv6Address);
    std::ranges::copy(parse_address(source).ip, &frame[kIpv6Layout.source_offset]);
    EXPECT_FALSE(parse_frame(frame, kIpv6Address)) << source;
  }
}

TEST(HopTableTest, FindsOnlyTheSameHostUntilItsEntryExpires) {
  HopTable table;
  const TimePoint now;
  const auto find_remote = [](const SocketAddress&) { return kHop.remote; };
  const auto find_nothing = [](const SocketAddress&) { return std::nullopt; };
  table.find_hop(kIpv6Address, now, find_remote);
  EXPECT_EQ(table.find_hop({kIpv6Address.ip, 1}, now, find_nothing), kHop.remote);
  EXPECT_EQ(table.find_hop(kIpv6Address, now + HopTable::kLifetime, find_nothing), std::nullopt);
  // Most of these have the index of an earlier one.
  SocketAddress other = kIpv6Address;
  for (std::uint32_t number = 1; number <= 1 << 18; ++number) {
    std::memcpy(&other.ip[8], &number, sizeof number);
    const MacAddress hop{2, other.ip[8], other.ip[9], other.ip[10]};
    ASSERT_EQ(table.find_hop(other, now, [&](const SocketAddress&) { return hop; }), hop);
  }
}

}  // namespace
}  // namespace hst::xdp

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "wire/cleartext_packets.h"
#include "wire/peer_messages.h"

namespace hst::core {
namespace {

Bytes encode(const PacketHeader& header) {
  Bytes bytes(header.get_size());
  Writer writer(bytes);
  encode_header(header, writer);
  EXPECT_EQ(writer.get_size(), bytes.size());
  return bytes;
}

PacketHeader make_order_header() {
  return {.destination = {0x12345, 2},
          .number = PacketNumber{0x1'0007},
          .acknowledgement = Acknowledgement{.saved_offset = StreamOffset{0x2'ffff},
                                             .run_end = PacketNumber{9},
                                             .run_length = 3,
                                             .delay = std::chrono::microseconds{80}},
          .segment = Segment{.offset = StreamOffset{0x5'0001}}};
}

constexpr ExpansionBase kNearbyBase{PacketNumber{0xfff0}, StreamOffset{0x4'ff00}, StreamOffset{0x3'0010},
                                    PacketNumber{12}};

TEST(PacketHeaderTest, EncodesTheDocumentedLayout) {
  const Bytes expected{0x18, 0x16, 0x8d, 0x04, 0x07, 0x00, 0xff, 0xff,
                       0x09, 0x00, 0x03, 0x0a, 0x00, 0x01, 0x00};
  EXPECT_EQ(encode(make_order_header()), expected);
}

TEST(PacketHeaderTest, ExpandsFieldsAcrossAWrap) {
  const Bytes bytes = encode(make_order_header());
  Reader reader(bytes);
  EXPECT_EQ(decode_header(reader, kNearbyBase), make_order_header());
}

TEST(PacketHeaderTest, WrongExpansionChangesTheAssociatedData) {
  const Bytes bytes = encode(make_order_header());
  std::array bases{kNearbyBase, kNearbyBase, kNearbyBase};
  bases[0].segment_offset += 0x1'0000;
  bases[1].saved_offset += 0x1'0000;
  bases[2].run_end = bases[2].run_end + 0x1'0000;
  for (const ExpansionBase& base : bases) {
    Reader reader(bytes);
    EXPECT_NE(make_associated_data(decode_header(reader, base)), make_associated_data(make_order_header()));
  }
}

TEST(CodecTest, IntegersSurviveARoundTrip) {
  EXPECT_TRUE(rc::check([](std::uint64_t value) {
    Bytes bytes(10);
    Writer writer(bytes);
    writer.write(value);
    Reader reader(writer.get_bytes());
    std::uint64_t decoded = 0;
    reader.read(decoded);
    RC_ASSERT(reader.is_valid() && reader.get_remainder().empty() && decoded == value);
  }));
}

TEST(FramesTest, RejectsMalformedFrames) {
  struct TestCase {
    const char* name;
    Bytes bytes;
  };
  const TestCase test_cases[] = {
      {"missing terminator", {PingFrame::kType}},
      {"unknown type", {0x7f, 0}},
      {"length beyond the input", {DatagramFrame::kType, 9, 1, 0}},
      {"enumerator out of range", {VoteFrame::kType, 2, 4, 0, 0, 0}},
      {"boolean out of range", {ProbeFrame::kType, 0, 2, 0}},
      {"offset above 2^62", {WindowFrame::kType, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f, 0}},
      {"integer above 2^64",
       {StorePositionFrame::kType, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 2, 0}},
  };
  for (const TestCase& test_case : test_cases) {
    std::vector<Frame> frames;
    EXPECT_FALSE(decode_frames(test_case.bytes, frames)) << test_case.name;
  }
}

TEST(PeerMessageTest, LargestStateSurvivesARoundTripAndNoPrefixDecodes) {
  const auto make_offset = [](std::uint64_t distance) { return StreamOffset{kMaxStreamOffset - distance}; };
  const TransferredState state{make_offset(7), make_offset(6),
                               make_offset(5), true,
                               make_offset(4), make_offset(3),
                               make_offset(2), make_offset(1),
                               true,           {std::chrono::hours{1}, UINT32_MAX, UINT16_MAX},
                               {1, 2, 3},      Incarnation{UINT64_MAX},
                               UINT64_MAX,     to_bytes("account")};
  Bytes buffer;
  const ByteView encoded =
      encode_peer_message({{ConnectionId{UINT64_MAX}, Epoch{UINT64_MAX}}, StateMessage{state}}, buffer);
  const std::optional<PeerMessage> message = decode_peer_message(encoded);
  ASSERT_TRUE(message);
  EXPECT_EQ(std::get<StateMessage>(message->body).state.send_limit, state.send_limit);
  Bytes second_buffer;
  EXPECT_EQ(to_text(encode_peer_message(*message, second_buffer)), to_text(encoded));
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(get_peer_message_size(encoded.first(size)), 0U);
    EXPECT_FALSE(decode_peer_message(encoded.first(size)));
  }
}

TEST(CleartextPacketTest, RejectsAnotherVersion) {
  Bytes datagram = encode_cleartext_packet(RetryPacket{});
  EXPECT_TRUE(std::holds_alternative<CleartextPacket>(decode_cleartext_packet(datagram)));
  datagram[1] = kWireVersion + 1;
  EXPECT_EQ(std::get<DropReason>(decode_cleartext_packet(datagram)), DropReason::kUnsupportedVersion);
}

}  // namespace
}  // namespace hst::core

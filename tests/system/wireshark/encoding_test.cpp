// Packets from the library's own encoder, so that a change to the wire format fails here until the dissector
// follows.
#include "consensus/encoding.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "connection/cleartext_mac.h"
#include "consensus/messages.h"
#include "runtime/debug_files.h"
#include "tests/system/wireshark/tshark.h"
#include "wire/peer_messages.h"

namespace hst::core {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Calls `visitor` with a default value of each alternative.
template <typename... Alternatives>
void visit_alternatives(const std::variant<Alternatives...>&, const auto& visitor) {
  (visitor(Alternatives{}), ...);
}

class EncodingTest : public testing::Test {
 protected:
  EncodingTest() { log_keys(keys); }

  void add_datagram(Bytes bytes) {
    datagrams.push_back({.source = parse_address("192.0.2.1:40001"),
                         .destination = parse_address("192.0.2.2:40002"),
                         .bytes = std::move(bytes)});
  }

  Bytes seal_packet(const std::optional<Frame>& frame, ByteView data = to_bytes("data")) {
    Bytes plaintext(kBaseDatagramSize);
    Writer plaintext_writer(plaintext);
    if (frame) {
      std::visit([&](const auto& value) { plaintext_writer.write_tagged(value); }, *frame);
      plaintext_writer.write_fixed<1>(kEndOfFrames);
    }
    plaintext_writer.write_raw(data);
    header.has_frames = frame.has_value();
    Bytes datagram(header.get_size() + plaintext_writer.get_size() + kTagSize);
    Writer writer(datagram);
    encode_header(header, writer);
    PacketCipher{}.seal(
        derive_epoch_keys(keys.secret, header.number.get_value() / kPacketsPerKey).client_to_server,
        header.number.get_value(), make_associated_data(header), plaintext_writer.get_bytes(),
        &datagram[writer.get_size()]);
    header.number = header.number + 1;
    return datagram;
  }

  std::vector<DissectedPacket> dissect_packets(std::vector<std::string> options = {
                                                   "-dudp.port==40002,hst"}) const {
    capture.write_datagrams(datagrams);
    return capture.dissect_packets(std::move(options));
  }

  Capture capture;
  std::function<void(const KeyLogRecord&)> log_keys = runtime::open_key_log_file(capture.get_key_log_path());
  KeyLogRecord keys{ConnectionId{0xfedcba9876543210}, Epoch{7}, 5, kRouteCount - 1, Secret{1}};
  PacketHeader header{.destination = {keys.server_route, get_epoch_tag(keys.epoch)}, .segment = Segment{}};
  std::vector<sim::Datagram> datagrams;
};

TEST_F(EncodingTest, DecodesEveryFrameType) {
  Bytes buffer;
  const ByteView message = encode_peer_message({{keys.connection, keys.epoch}, ForgottenMessage{}}, buffer);
  visit_alternatives(Frame{}, [&](Frame frame) {
    if (auto* datagram = std::get_if<DatagramFrame>(&frame)) datagram->message = message;
    add_datagram(seal_packet(frame));
  });
  const std::vector<std::string> data = collect_values(dissect_packets(), "hst.data");
  EXPECT_THAT(data, SizeIs(datagrams.size()));
  EXPECT_THAT(data, Each("64:61:74:61"));
}

TEST_F(EncodingTest, DecodesEveryPeerMessageType) {
  visit_alternatives(PeerMessage::Body{}, [&](const PeerMessage::Body& body) {
    Bytes buffer;
    add_datagram(seal_packet({}, encode_peer_message({{keys.connection, keys.epoch}, body}, buffer)));
  });
  const std::vector<std::string> ids = collect_values(dissect_packets(), "hst.peer.attempt.connection_id");
  EXPECT_THAT(ids, SizeIs(datagrams.size()));
  EXPECT_THAT(ids, Each("0xfedcba9876543210"));
}

TEST_F(EncodingTest, RecognizesAndDecodesEveryCleartextPacketType) {
  std::vector<std::string> expected_macs;
  visit_alternatives(CleartextPacket{}, [&](const auto& packet) {
    add_datagram(encode_with_mac(kPublicMacKey, packet));
    expected_macs.push_back(
        fmt::format("{:02x}", fmt::join(ByteView{datagrams.back().bytes}.last(sizeof packet.mac), ":")));
  });
  const std::vector<DissectedPacket> packets = dissect_packets({});
  ASSERT_EQ(packets.size(), expected_macs.size());
  for (std::size_t index = 0; index < packets.size(); ++index)
    EXPECT_THAT(packets[index],
                testing::Contains(testing::Pair(testing::EndsWith(".mac"), expected_macs[index])));
}

TEST_F(EncodingTest, DecodesGroupsReasonsAndOptionalFields) {
  const LogGroup group{
      3, {{"first", parse_address("192.0.2.7:7")}, {"second", parse_address("[2001:db8::8]:800")}}};
  add_datagram(seal_packet(LogGroupFrame{keys.epoch, group}));
  add_datagram(encode_with_mac(kPublicMacKey, GroupReplyPacket{.newer_group = group}));
  for (const PeerMessage::Body& body : std::initializer_list<PeerMessage::Body>{
           OfferMessage{.client = {.resume_secret_hash = Secret{9}}, .application_protocol = "orders"},
           RefuseMessage{{ReasonCode::kDraining, "draining"}}}) {
    Bytes buffer;
    add_datagram(seal_packet({}, encode_peer_message({{keys.connection, keys.epoch}, body}, buffer)));
  }
  const std::vector<DissectedPacket> packets = dissect_packets();
  // A DissectedPacket has the last value of a repeated field.
  EXPECT_THAT(collect_values(packets, "hst.member.name"), ElementsAre("second", "second"));
  EXPECT_THAT(collect_values(packets, "hst.member.port"), ElementsAre("800", "800"));
  EXPECT_THAT(collect_values(packets, "hst.peer.offer.application_protocol"), ElementsAre("orders"));
  EXPECT_THAT(collect_values(packets, "hst.peer.refuse.reason"), ElementsAre("draining"));
}

TEST_F(EncodingTest, ShowsTheTypeOfAReplicationMessage) {
  const Bytes message = replication::encode_tagged(replication::Acknowledgement{.end_index = 300});
  Bytes buffer;
  add_datagram(seal_packet({}, encode_peer_message({.body = StoreMessage{message}}, buffer)));
  EXPECT_THAT(dissect_packets({"-Yhst.peer.store.message == \"Acknowledgement\""}), SizeIs(1));
}

TEST_F(EncodingTest, RecognizesOnlyAuthenticPacketsOnUnknownPorts) {
  add_datagram(Bytes(100, 1));
  add_datagram(encode_cleartext_packet(HandshakePacket{}));
  add_datagram(seal_packet({}));
  const std::vector<DissectedPacket> packets = dissect_packets({});
  EXPECT_THAT(packets, SizeIs(1));
  EXPECT_THAT(collect_values(packets, "hst.epoch"), ElementsAre("7"));
}

TEST_F(EncodingTest, RecoversTruncatedFieldsWithoutEarlierPackets) {
  keys.secret = Secret{2};  // The key log now has two secrets for this route.
  log_keys(keys);
  header.number = PacketNumber{30'000'001};
  header.acknowledgement = {.saved_offset = StreamOffset{9'000'000'000'002},
                            .run_end = PacketNumber{20'000'003},
                            .run_length = 4,
                            .delay = std::chrono::microseconds{40}};
  header.segment = {StreamOffset{5'000'000'006}};
  add_datagram(seal_packet({}));
  const DissectedPacket expected{{"hst.number", "30000001"},  {"hst.ack", "9000000000002"},
                                 {"hst.run_end", "20000003"}, {"hst.run_length", "4"},
                                 {"hst.ack_delay_us", "40"},  {"hst.offset", "5000000006"},
                                 {"hst.data", "64:61:74:61"}};
  EXPECT_THAT(dissect_packets(), ElementsAre(testing::IsSupersetOf(expected)));
}

TEST_F(EncodingTest, SplitsOffloadedDatagram) {
  add_datagram({});
  for (const char* data : {"ab", "cd", "e"})
    std::ranges::copy(seal_packet({}, to_bytes(data)), std::back_inserter(datagrams[0].bytes));
  EXPECT_THAT(collect_values(dissect_packets(), "hst.data"), ElementsAre("61:62", "63:64", "65"));
}

TEST_F(EncodingTest, ShowsNoPlaintextOfTruncatedOrModifiedPackets) {
  header.acknowledgement.emplace();
  for (const Bytes& original :
       {seal_packet(PingFrame{}), encode_with_mac(kPublicMacKey, HandshakePacket{})}) {
    for (std::size_t index = 1; index < original.size(); ++index) {
      add_datagram({original.data(), &original[index]});
      add_datagram(original);
      datagrams.back().bytes[index] ^= 0x81;
    }
  }
  const std::vector<DissectedPacket> packets = dissect_packets();
  EXPECT_THAT(packets, SizeIs(datagrams.size()));
  EXPECT_THAT(collect_values(packets, "hst.sender"), IsEmpty());
}

}  // namespace
}  // namespace hst::core

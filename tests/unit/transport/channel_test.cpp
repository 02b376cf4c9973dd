#include "connection/channel.h"

#include <gtest/gtest.h>

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

TEST(ChannelTest, KeyChangesAtUsageLimitAndPacketsMayBeReorderedAcrossIt) {
  const CertifiedKey authority = create_authority("authority", std::chrono::hours{1});
  EndpointContext context({.credentials = create_tls_credentials({authority.certificate_pem})}, {});
  const Stream stream(StreamRole::kClient, {1, 1, context.application.budget});
  const KeyLogRecord keys{.epoch = Epoch{1}, .secret = {1}};
  Channel sender(context, Side::kClient, keys, {});
  Channel receiver(context, Side::kServer, keys, {});

  Bytes buffer(kBaseDatagramSize);
  std::vector<Bytes> datagrams;  // The last two of the first key and the first two of the second.
  for (std::uint64_t number = 0; number < kPacketsPerKey + 2; ++number) {
    OutgoingPacket packet = sender.start_packet(context, stream);
    const std::size_t size = sender.seal_packet(context, packet, buffer);
    if (number >= kPacketsPerKey - 2) datagrams.emplace_back(buffer.data(), &buffer[size]);
  }

  for (const std::size_t index : {0, 2, 1, 3}) {
    SCOPED_TRACE(index);
    const std::optional<Packet> packet = receiver.open_packet(context, datagrams[index], stream);
    ASSERT_TRUE(packet);
    receiver.record_packet({}, *packet, /*is_kept=*/true);
    const PacketHeader& header = packet->header;
    const bool has_first_key = context.cipher.open(
        derive_epoch_keys(keys.secret).client_to_server, header.number.get_value(),
        make_associated_data(header), ByteView{datagrams[index]}.subspan(header.get_size()), buffer.data());
    EXPECT_EQ(has_first_key, index < 2);
  }
}

}  // namespace
}  // namespace hst::core

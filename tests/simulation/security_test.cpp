#include <set>

#include "crypto/key_schedule.h"
#include "tests/simulation/testbed.h"
#include "wire/packet_header.h"

namespace hst::sim {
namespace {

TestbedConfig make_tls_config() {
  TestbedConfig config;
  config.server.uses_tls = config.client.uses_tls = true;
  return config;
}

// Returns the key that opens `datagram`, with the nonce in place of its IV. Requires that no packet number or
// offset is large enough to have been truncated.
std::optional<PacketKey> find_key_and_nonce(PacketCipher& cipher, const std::vector<PacketKey>& keys,
                                            ByteView datagram) {
  core::Reader reader(datagram);
  const core::PacketHeader header = core::decode_header(reader, {});
  const std::uint64_t number = header.number.get_value();
  Bytes plaintext(datagram.size());
  for (PacketKey key : keys) {
    if (!cipher.open(key, number, make_associated_data(header), reader.get_remainder(), plaintext.data()))
      continue;
    for (std::size_t index = 0; index < sizeof number; ++index)
      key.iv[key.iv.size() - 1 - index] ^= number >> (8 * index);
    return key;
  }
  return std::nullopt;
}

TEST(SecurityTest, NoKeyAndNonceProtectTwoPackets) {
  TestbedConfig config = make_tls_config();
  config.access_link.loss_probability = config.server_link.loss_probability = 0.3;
  config.access_link.duplication_probability = config.server_link.duplication_probability = 0.3;
  Testbed bed(config);
  std::vector<PacketKey> keys;
  bed.get_observers().on_keys = [&](const KeyLogRecord& record) {
    const EpochKeys epoch_keys = derive_epoch_keys(record.secret);
    keys.insert(keys.end(), {epoch_keys.client_to_server, epoch_keys.server_to_client});
  };
  bed.start_capture();
  ConnectionHistory& history = bed.establish_connection(make_order_workload(200, 500ms));
  bed.complete_handoff(history, bed.target);
  bed.complete_handoff(history, bed.source);
  bed.freeze_connection(history);
  bed.target.crash_process(1s);
  bed.run_for(40s);
  ASSERT_EQ(history.get_attempts().back().source_outcome, HandoffOutcome::kAborted);
  bed.complete_handoff(history, bed.target);
  bed.expect_exact_streams(history);

  PacketCipher cipher;
  std::set<std::pair<decltype(PacketKey::key), decltype(PacketKey::iv)>> used_pairs;
  for (const Datagram& datagram : bed.captured_datagrams) {
    if (!core::is_protected_packet(datagram.bytes)) continue;
    const std::optional<PacketKey> pair = find_key_and_nonce(cipher, keys, datagram.bytes);
    ASSERT_TRUE(pair);
    EXPECT_TRUE(used_pairs.emplace(pair->key, pair->iv).second);
  }
  EXPECT_GT(used_pairs.size(), 400U);
}

// A host that never answers sends a copy of one of the client's datagrams, which arrives first. The datagrams
// cover the handshake, stream data, a handoff and status queries.
TEST(SecurityTest, UnvalidatedAddressReceivesAtMostThreeTimesItsBytes) {
  std::size_t answered_count = 0;
  for (std::size_t copied_index = 0, datagram_count = 1; copied_index < datagram_count; ++copied_index) {
    Testbed bed;
    const HostIndex copier = bed.add_client({}, {}).get_index();
    std::size_t copied_size = 0;
    std::size_t returned_size = 0;
    datagram_count = 0;
    bed.get_network().set_filter([&](const Datagram& datagram) {
      if (datagram.sender == bed.client.get_index() && datagram_count++ == copied_index) {
        copied_size = datagram.bytes.size();
        bed.schedule_datagram(copier, datagram.destination, datagram.bytes);
      }
      if (datagram.receiver == copier) returned_size += datagram.bytes.size();
      return datagram.receiver != copier;
    });
    ConnectionHistory& history = bed.establish_connection(make_order_workload(20, 20ms));
    bed.complete_handoff(history, bed.target);
    bed.run_for(100ms);
    bed.target.crash_process(1ms);
    bed.run_to_completion();
    EXPECT_LE(returned_size, 3 * copied_size) << "datagram " << copied_index;
    answered_count += returned_size > 0;
  }
  EXPECT_GT(answered_count, 10U);
}

TEST(SecurityTest, NodeThatNeverOwnedTheConnectionCannotEndIt) {
  Testbed bed(make_tls_config());
  const SocketAddress third_address = bed.third_server.get_target().public_address;
  // It has a connection of its own on the same route.
  const ConnectionHistory& other =
      bed.open_connection(bed.client, bed.third_server, make_order_workload(100, 100ms));
  const ConnectionHistory& history = bed.establish_connection(make_order_workload(100, 100ms));
  bed.get_network().set_filter([&](const Datagram& datagram) {
    if (datagram.receiver == bed.source.get_index())
      bed.schedule_datagram(datagram.sender, third_address, datagram.bytes);
    return true;
  });
  bed.run_for(1s);
  bed.source.pause_process(15s);  // The client starts to send status queries.
  bed.expect_exact_streams(history);
  bed.expect_exact_streams(other);
  const EndpointStatistics& statistics = bed.third_server.get_endpoint().get_statistics();
  EXPECT_GT(statistics.get_drop_count(DropReason::kAuthenticationFailed), 0U);
  EXPECT_EQ(statistics.status_queries_answered, 0U);
}

}  // namespace
}  // namespace hst::sim

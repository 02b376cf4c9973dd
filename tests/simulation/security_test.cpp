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
  Testbed testbed(config);
  std::vector<PacketKey> keys;
  testbed.get_observers().on_keys = [&](const KeyLogRecord& record) {
    const EpochKeys epoch_keys = derive_epoch_keys(record.secret);
    keys.insert(keys.end(), {epoch_keys.client_to_server, epoch_keys.server_to_client});
  };
  testbed.start_capture();
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 500ms));
  testbed.complete_handoff(history, testbed.target);
  testbed.complete_handoff(history, testbed.source);
  testbed.freeze_connection(history);
  testbed.target.crash_process(1s);
  testbed.run_for(40s);
  ASSERT_EQ(history.get_attempts().back().source_outcome, HandoffOutcome::kAborted);
  testbed.complete_handoff(history, testbed.target);
  testbed.expect_exact_streams(history);

  PacketCipher cipher;
  std::set<std::pair<decltype(PacketKey::key), decltype(PacketKey::iv)>> used_pairs;
  for (const Datagram& datagram : testbed.captured_datagrams) {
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
    Testbed testbed;
    const HostIndex copier = testbed.add_client({}, {}).get_index();
    std::size_t copied_size = 0;
    std::size_t returned_size = 0;
    datagram_count = 0;
    testbed.get_network().set_filter([&](const Datagram& datagram) {
      if (datagram.sender == testbed.client.get_index() && datagram_count++ == copied_index) {
        copied_size = datagram.bytes.size();
        testbed.schedule_datagram(copier, datagram.destination, datagram.bytes);
      }
      if (datagram.receiver == copier) returned_size += datagram.bytes.size();
      return datagram.receiver != copier;
    });
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(20, 20ms));
    testbed.complete_handoff(history, testbed.target);
    testbed.run_for(100ms);
    testbed.target.crash_process(1ms);
    testbed.run_to_completion();
    EXPECT_LE(returned_size, 3 * copied_size) << "datagram " << copied_index;
    answered_count += returned_size > 0;
  }
  EXPECT_GT(answered_count, 10U);
}

TEST(SecurityTest, NodeThatNeverOwnedTheConnectionCannotEndIt) {
  Testbed testbed(make_tls_config());
  const SocketAddress third_address = testbed.third_server.get_target().public_address;
  // It has a connection of its own on the same route.
  const ConnectionHistory& other =
      testbed.open_connection(testbed.client, testbed.third_server, make_order_workload(100, 100ms));
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(100, 100ms));
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    if (datagram.receiver == testbed.source.get_index())
      testbed.schedule_datagram(datagram.sender, third_address, datagram.bytes);
    return true;
  });
  testbed.run_for(1s);
  testbed.source.pause_process(15s);  // The client starts to send status queries.
  testbed.expect_exact_streams(history);
  testbed.expect_exact_streams(other);
  const EndpointStatistics& statistics = testbed.third_server.get_endpoint().get_statistics();
  EXPECT_GT(statistics.get_drop_count(DropReason::kAuthenticationFailed), 0U);
  EXPECT_EQ(statistics.status_queries_answered, 0U);
}

}  // namespace
}  // namespace hst::sim

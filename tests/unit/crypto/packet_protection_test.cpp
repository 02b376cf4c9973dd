// The expected values come from `openssl kdf` (HKDF, EXPAND_ONLY) and the Node.js crypto module.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "crypto/key_schedule.h"

namespace hst {
namespace {

std::string to_hex(ByteView bytes) { return absl::BytesToHexString(std::string{to_text(bytes)}); }

template <std::size_t kSize>
std::array<std::uint8_t, kSize> create_sequence(std::uint8_t first_value) {
  std::array<std::uint8_t, kSize> bytes;
  std::iota(bytes.begin(), bytes.end(), first_value);
  return bytes;
}

const Secret kSecret = create_sequence<32>(0);
const PacketKey kKey{create_sequence<16>(0), create_sequence<12>(16)};

TEST(KeyScheduleTest, MatchesKnownAnswers) {
  EXPECT_EQ(to_hex(derive_first_secret(kSecret, 1, 2)),
            "bd3113de91779939e3e603ee13534d3ae412aa14d5248c035035a9e6024de28c");
  EXPECT_EQ(to_hex(derive_next_secret(kSecret, Epoch{3}, Incarnation{4})),
            "c618c87e38aa1f3df6b827fdc1818007d3e3354858d51dd1f42117e53ab8e1c3");
  EXPECT_EQ(derive_connection_id(kSecret).get_value(), 0xb7fa79d6bc3b3c45U);
  EXPECT_EQ(to_hex(derive_status_secret(kSecret)),
            "2689a6e51394de66b56df4e99d5c479d7697b22a07f01f34725d17bac2f9e975");
  EXPECT_EQ(to_hex(derive_status_key(kSecret, {ConnectionId{5}, Epoch{6}, Incarnation{7}})),
            "bdf426d8cf3291a496b0c79c60c0caa3b8bcb96044453048d08c56e76b1d01f9");
  const EpochKeys keys = derive_epoch_keys(kSecret);
  EXPECT_EQ(to_hex(keys.client_to_server.key) + to_hex(keys.client_to_server.iv),
            "ca1bf66afa328f0fde440af86a5025a4287d5420cd75be4b794870c6");
  EXPECT_EQ(to_hex(keys.server_to_client.key) + to_hex(keys.server_to_client.iv),
            "230757ad1324f7968e4272c3106a65b68c42a0f1c512146ebd5897d8");
  EXPECT_EQ(to_hex(compute_mac(kSecret, to_bytes("message"))), "6297b77508a1a30ea4dfadd8f847c31b");
}

TEST(KeyScheduleTest, MacBindsKeyAndMessage) {
  Mac mac = compute_mac(kSecret, to_bytes("message"));
  EXPECT_TRUE(verify_mac(kSecret, to_bytes("message"), mac));
  EXPECT_FALSE(verify_mac(kSecret, {}, mac));
  EXPECT_FALSE(verify_mac(Secret{}, to_bytes("message"), mac));
  mac.back() ^= 1;
  EXPECT_FALSE(verify_mac(kSecret, to_bytes("message"), mac));
}

TEST(KeyScheduleTest, ConcurrentThreadsDeriveTheSameChain) {
  const auto derive_chain = [] {
    Secret secret = kSecret;
    for (std::uint64_t epoch = 2; epoch < 20'000; ++epoch)
      secret = derive_next_secret(secret, Epoch{epoch}, {});
    return secret;
  };
  const Secret expected = derive_chain();
  const std::jthread thread([&] { EXPECT_EQ(derive_chain(), expected); });
  EXPECT_EQ(derive_chain(), expected);
}

TEST(PacketCipherTest, MatchesKnownAnswerWhicheverKeyWasUsedBefore) {
  PacketCipher cipher;
  const ByteView plaintext = to_bytes("buy 100 shares at 42");
  Bytes packet(plaintext.size() + kTagSize);
  for (const PacketKey& previous_key : {PacketKey{}, kKey, PacketKey{.key = kKey.key}}) {
    cipher.seal(previous_key, 1, {}, plaintext, packet.data());
    cipher.seal(kKey, 0x0102030405060708, to_bytes("header"), plaintext, packet.data());
    EXPECT_EQ(to_hex(packet), "dcff93ee5ee9a60dc24981b5397905a88320fbd57e0a96f72ec1e92869f3fb77fa2482c5");
  }
}

// The libraries have a code path for each number of blocks.
TEST(PacketCipherTest, MatchesKnownAnswerAtEverySize) {
  PacketCipher cipher;
  const auto bytes = create_sequence<9000>(0);
  Bytes packets;
  for (std::size_t size = 0; size <= bytes.size(); size += size < 1600 ? 1 : 37) {
    const ByteView plaintext = ByteView{bytes}.first(size);
    Bytes packet(size + kTagSize);
    cipher.seal(kKey, size, kSecret, plaintext, packet.data());
    Bytes output(size);
    ASSERT_TRUE(cipher.open(kKey, size, kSecret, packet, output.data())) << "size=" << size;
    ASSERT_EQ(to_text(output), to_text(plaintext));
    packets.insert(packets.end(), packet.begin(), packet.end());
  }
  EXPECT_EQ(to_hex(compute_mac(kSecret, packets)), "f625dcb5f4e5b3f52f5f517fc096cc48");
}

TEST(PacketCipherTest, RoundTripsWithinOneBuffer) {
  PacketCipher cipher;
  for (const std::size_t size : {0, 1, 15, 16, 17, 1200, 8984}) {
    SCOPED_TRACE(size);
    Bytes packet(size + kTagSize, 'x');
    cipher.seal(kKey, size, {}, ByteView{packet}.first(size), packet.data());
    ASSERT_TRUE(cipher.open(kKey, size, {}, packet, packet.data()));
    packet.resize(size);
    EXPECT_EQ(packet, Bytes(size, 'x'));
  }
}

TEST(PacketCipherTest, RejectsEveryModificationAndStaysUsable) {
  PacketCipher cipher;
  const ByteView header = to_bytes("header");
  Bytes plaintext(40, 'x');
  Bytes packet(plaintext.size() + kTagSize);
  cipher.seal(kKey, 9, header, plaintext, packet.data());
  EXPECT_FALSE(cipher.open(kKey, 10, header, packet, plaintext.data()));
  EXPECT_FALSE(cipher.open(kKey, 9, {}, packet, plaintext.data()));
  EXPECT_FALSE(cipher.open(PacketKey{.iv = kKey.iv}, 9, header, packet, plaintext.data()));
  for (std::uint8_t& byte : packet) {
    byte ^= 1;
    EXPECT_FALSE(cipher.open(kKey, 9, header, packet, plaintext.data()));
    byte ^= 1;
    EXPECT_TRUE(cipher.open(kKey, 9, header, packet, plaintext.data()));
  }
}

}  // namespace
}  // namespace hst

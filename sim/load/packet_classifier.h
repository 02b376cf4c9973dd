#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

#include "crypto/packet_cipher.h"
#include "hst/endpoint_config.h"
#include "sim/simulator/network.h"
#include "wire/frames.h"

namespace hst::sim {

struct PacketCount {
  std::uint64_t datagram_count = 0;
  std::uint64_t size = 0;
};

// Decrypts each datagram, and counts it under its direction and its most significant content: new stream
// bytes, else repeated ones, else its frames, else an acknowledgement.
class PacketClassifier {
 public:
  // The hosts before `server_count` are servers.
  explicit PacketClassifier(std::size_t server_count) : server_count_(server_count) {}

  void add_keys(HostIndex host, const KeyLogRecord& record);
  void count_datagram(const Datagram& datagram);
  // The counts since the previous call.
  std::map<std::string, PacketCount> take_counts();

 private:
  enum class Direction : std::uint8_t { kFromTerminal, kToTerminal, kLink };
  // One direction of a connection, in all epochs.
  struct StreamState {
    StreamOffset end_offset;
    StreamOffset saved_offset;
  };
  // One direction of one epoch.
  struct ChannelState {
    PacketKey key;
    std::pair<ConnectionId, bool> stream;
    core::PacketNumber number;
    core::PacketNumber run_end;
  };

  std::string_view classify_datagram(const Datagram& datagram);
  // Empty unless the packet belongs to `channel`.
  std::string_view classify_packet(ByteView datagram, ChannelState& channel);

  std::size_t server_count_;
  PacketCipher cipher_;
  // The candidates for a receiver, route and epoch tag. The last one has matched most recently.
  absl::flat_hash_map<std::tuple<HostIndex, core::Route, std::uint8_t>, std::vector<ChannelState>> channels_;
  absl::flat_hash_map<std::pair<ConnectionId, bool>, StreamState> streams_;
  absl::flat_hash_map<std::pair<Direction, std::string_view>, PacketCount> counts_;
  Bytes plaintext_ = Bytes(UINT16_MAX);
  std::vector<core::Frame> frames_;
};

}  // namespace hst::sim

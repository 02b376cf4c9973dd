#include "sim/load/packet_classifier.h"

#include <cxxabi.h>

#include "crypto/key_schedule.h"
#include "wire/cleartext_packets.h"

namespace hst::sim {
namespace {

// Such as "ProbeFrame".
template <typename Variant>
std::string_view get_alternative_name(const Variant& variant) {
  return std::visit(
      []<typename Type>(const Type&) -> std::string_view {
        static const std::string name = [] {
          const std::unique_ptr<char, void (*)(void*)> qualified_name{
              abi::__cxa_demangle(typeid(Type).name(), nullptr, nullptr, nullptr), std::free};
          return std::string(std::strrchr(qualified_name.get(), ':') + 1);
        }();
        return name;
      },
      variant);
}

// These accompany whatever caused the packet.
bool is_incidental(const core::Frame& frame) {
  return std::holds_alternative<core::SackFrame>(frame) || std::holds_alternative<core::WindowFrame>(frame) ||
         std::holds_alternative<core::QueueDelayFrame>(frame) ||
         std::holds_alternative<core::LossRateFrame>(frame) ||
         std::holds_alternative<core::TrainLossFrame>(frame) ||
         std::holds_alternative<core::CongestedFrame>(frame) ||
         std::holds_alternative<core::ResumeKeysFrame>(frame) ||
         std::holds_alternative<core::StorePositionFrame>(frame);
}

}  // namespace

void PacketClassifier::add_keys(HostIndex host, const KeyLogRecord& record) {
  const EpochKeys keys = derive_epoch_keys(record.secret);
  const std::uint8_t tag = core::get_epoch_tag(record.epoch);
  channels_[{host, record.client_route, tag}].push_back({keys.server_to_client, {record.connection, false}});
  if (host < server_count_)
    channels_[{host, record.server_route, tag}].push_back({keys.client_to_server, {record.connection, true}});
}

void PacketClassifier::count_datagram(const Datagram& datagram) {
  const Direction direction = datagram.sender >= server_count_     ? Direction::kFromTerminal
                              : datagram.receiver >= server_count_ ? Direction::kToTerminal
                                                                   : Direction::kLink;
  PacketCount& count = counts_[{direction, classify_datagram(datagram)}];
  ++count.datagram_count;
  count.size += datagram.bytes.size();
}

std::map<std::string, PacketCount> PacketClassifier::take_counts() {
  static constexpr std::array kDirectionNames = {"in", "out", "link"};
  std::map<std::string, PacketCount> counts;
  for (const auto& [key, count] : std::exchange(counts_, {}))
    counts[fmt::format("{} {}", kDirectionNames[static_cast<std::size_t>(key.first)], key.second)] = count;
  return counts;
}

std::string_view PacketClassifier::classify_datagram(const Datagram& datagram) {
  if (!core::is_protected_packet(datagram.bytes)) {
    const auto packet = core::decode_cleartext_packet(datagram.bytes);
    const auto* cleartext = std::get_if<core::CleartextPacket>(&packet);
    return cleartext ? get_alternative_name(*cleartext) : "unknown";
  }
  const core::Destination destination = core::decode_destination(datagram.bytes).value();
  std::vector<ChannelState>& candidates =
      channels_[{datagram.receiver, destination.route, destination.epoch_tag}];
  for (std::size_t index = candidates.size(); index-- > 0;) {
    const std::string_view kind = classify_packet(datagram.bytes, candidates[index]);
    if (kind.empty()) continue;
    std::swap(candidates[index], candidates.back());
    return kind;
  }
  return "unknown";
}

std::string_view PacketClassifier::classify_packet(ByteView datagram, ChannelState& channel) {
  StreamState& stream = streams_[channel.stream];
  core::Reader reader(datagram);
  const core::PacketHeader header =
      core::decode_header(reader, {channel.number, stream.end_offset, stream.saved_offset, channel.run_end});
  const ByteView ciphertext = reader.get_remainder();
  if (ciphertext.size() < kTagSize ||
      !cipher_.open(channel.key, header.number.get_value(), core::make_associated_data(header), ciphertext,
                    plaintext_.data())) {
    return {};
  }
  channel.number = header.number;
  if (header.acknowledgement) {
    channel.run_end = std::max(channel.run_end, header.acknowledgement->run_end);
    stream.saved_offset = std::max(stream.saved_offset, header.acknowledgement->saved_offset);
  }
  ByteView data{plaintext_.data(), ciphertext.size() - kTagSize};
  frames_.clear();
  if (header.has_frames) data = core::decode_frames(data, frames_).value();
  if (header.segment) {
    const StreamOffset end_offset = header.segment->offset + data.size();
    if (end_offset > stream.end_offset) {
      stream.end_offset = end_offset;
      return "new bytes";
    }
    if (!data.empty()) return "repeated bytes";
  }
  const auto frame = std::ranges::find_if_not(frames_, is_incidental);
  return frame == frames_.end() ? "acknowledgement" : get_alternative_name(*frame);
}

}  // namespace hst::sim

#include "tests/system/wireshark/tshark.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <nlohmann/json.hpp>

#include "support/files.h"
#include "tests/support/program.h"

namespace hst {
namespace {

struct PcapFileHeader {
  std::uint32_t magic = 0xa1b2c3d4;
  std::uint16_t version[2] = {2, 4};
  std::uint32_t reserved[2] = {};
  std::uint32_t max_packet_size = 1 << 17;
  std::uint32_t link_type = 101;  // Raw IP.
};

struct PcapRecordHeader {
  std::uint32_t time[2] = {};
  std::uint32_t captured_size = 0;
  std::uint32_t original_size = captured_size;
};

void append_object(std::string& output, const auto& object) {
  output.append(reinterpret_cast<const char*>(&object), sizeof object);
}

void flatten_fields(const nlohmann::json& tree, const std::string& name, DissectedPacket& packet) {
  packet[name] = tree.is_string() ? tree.get<std::string>() : "";
  if (!tree.is_structured()) return;
  for (const auto& [key, child] : tree.items()) flatten_fields(child, tree.is_array() ? name : key, packet);
}

}  // namespace

void Capture::write_datagrams(std::span<const sim::Datagram> datagrams) const {
  std::string content;
  append_object(content, PcapFileHeader{});
  for (const sim::Datagram& datagram : datagrams) {
    const auto udp_size = static_cast<std::uint16_t>(sizeof(udphdr) + datagram.bytes.size());
    ip6_hdr ip{.ip6_src = std::bit_cast<in6_addr>(datagram.source.ip),
               .ip6_dst = std::bit_cast<in6_addr>(datagram.destination.ip)};
    ip.ip6_vfc = 6 << 4;
    ip.ip6_plen = htons(udp_size);
    ip.ip6_nxt = IPPROTO_UDP;
    append_object(content,
                  PcapRecordHeader{.captured_size = static_cast<std::uint32_t>(sizeof ip + udp_size)});
    append_object(content, ip);
    append_object(content, std::array{htons(datagram.source.port), htons(datagram.destination.port),
                                      htons(udp_size), /*checksum=*/htons(1)});
    content += to_text(datagram.bytes);
  }
  write_file_atomically(get_path(), content);
}

std::vector<DissectedPacket> Capture::dissect_packets(std::vector<std::string> options) const {
  // The user's own preferences and plugins, which may include an installed dissector, must not apply.
  const std::string directory = directory_.get_path();
  options.insert(options.begin(), {"HOME=" + directory, "WIRESHARK_CONFIG_DIR=" + directory,
                                   "WIRESHARK_PLUGIN_DIR=" + directory, "tshark", "-n", "-r", get_path(),
                                   "-Xlua_script:" DISSECTOR_PATH, "-ohst.key_log_file:" + key_log_path_,
                                   "-Tjson", "--no-duplicate-keys", "-Jhst _ws.lua.error"});
  const ProgramResult result = RunningProgram{std::move(options), "", "env"}.wait_for_result();
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_THAT(result.errors, testing::Not(testing::HasSubstr("Lua")));

  std::vector<DissectedPacket> packets;
  for (const nlohmann::json& frame : nlohmann::json::parse(result.output)) {
    const nlohmann::json& layers = frame.at("_source").at("layers");
    if (const std::string text = layers.dump(); text.find("_ws.lua.error") != std::string::npos)
      throw std::runtime_error(text);
    const nlohmann::json trees = layers.value("hst", nlohmann::json::array());
    for (const nlohmann::json& tree : trees.is_array() ? trees : nlohmann::json::array({trees}))
      flatten_fields(tree, "hst", packets.emplace_back());
  }
  return packets;
}

std::vector<std::string> collect_values(const std::vector<DissectedPacket>& packets,
                                        const std::string& name) {
  std::vector<std::string> values;
  for (const DissectedPacket& packet : packets) {
    if (packet.contains(name)) values.push_back(packet.at(name));
  }
  return values;
}

std::string reassemble_stream(const std::vector<DissectedPacket>& packets, std::string_view sender) {
  std::vector<std::string> connection_ids = collect_values(packets, "hst.peer.attempt.connection_id");
  std::erase(connection_ids, "0x0000000000000000");  // Those of STORE messages.
  const std::string connection_id = connection_ids.at(0);
  std::string stream;
  for (const DissectedPacket& packet : packets) {
    if (!packet.contains("hst.data") || packet.at("hst.connection_id") != connection_id ||
        packet.at("hst.sender") != sender)
      continue;
    std::string digits = packet.at("hst.data");
    std::erase(digits, ':');
    const std::string data = absl::HexStringToBytes(digits);
    const std::size_t offset = std::stoull(packet.at("hst.offset"));
    stream.resize(std::max(stream.size(), offset + data.size()));
    stream.replace(offset, data.size(), data);
  }
  return stream;
}

}  // namespace hst

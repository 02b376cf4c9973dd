#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/simulator/network.h"
#include "tests/support/temporary_directory.h"

namespace hst {

// The displayed value of each field of one HST packet, by its filter name.
using DissectedPacket = std::map<std::string, std::string>;

// A capture file and a key log.
class Capture {
 public:
  std::string get_path() const { return directory_.get_path() / "capture.pcap"; }
  std::string get_key_log_path() const { return key_log_path_; }
  // Replaces the capture file.
  void write_datagrams(std::span<const sim::Datagram> datagrams) const;
  // Runs tshark with the dissector. Any Lua error fails the test.
  std::vector<DissectedPacket> dissect_packets(std::vector<std::string> options = {}) const;

 private:
  TemporaryDirectory directory_;
  std::string key_log_path_ = directory_.write_file("keys", "");
};

// The value of the field `name` in each packet that has it.
std::vector<std::string> collect_values(const std::vector<DissectedPacket>& packets, const std::string& name);
// The stream that `sender`, "client" or "server", wrote to the connection that was handed off.
std::string reassemble_stream(const std::vector<DissectedPacket>& packets, std::string_view sender);

}  // namespace hst

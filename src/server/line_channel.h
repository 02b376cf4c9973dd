#pragma once

#include <optional>
#include <string>

#include "hst/endpoint.h"

namespace hst {

// Frames the lines of one control connection, on either side. It aborts the connection if a line or the
// unsent output exceeds 64 MiB.
class LineChannel {
 public:
  LineChannel(Endpoint& endpoint, ConnectionHandle handle) : endpoint_(&endpoint), handle_(handle) {}

  // On Readable, call it until it is empty. It consumes and acknowledges what it reads.
  std::optional<std::string> read_line();
  void write_line(std::string_view line);
  // Call it on Writable.
  void flush_output();

 private:
  Endpoint* endpoint_;
  ConnectionHandle handle_;
  std::string input_;
  std::string output_;
};

}  // namespace hst

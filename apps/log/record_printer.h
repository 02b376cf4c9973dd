#pragma once

#include <fmt/compile.h>

#include <ctime>
#include <optional>

#include "apps/log/output_buffer.h"
#include "hst/feed_types.h"
#include "hst/node_settings.h"

namespace hst {

enum class RecordFormat : std::uint8_t { kLine, kLineWithData, kData };

// Formats records into a buffer, which the caller writes to stdout.
class RecordPrinter {
 public:
  RecordPrinter(ApplicationKind application, RecordFormat format)
      : application_(application), format_(format) {}

  void print_record(const FeedRecord& record);
  void print_event(const SessionEvent& event);
  OutputBuffer& get_output() { return output_; }

 private:
  void append_text(const auto& format, const auto&... values) {
    fmt::format_to(fmt::appender(line_), format, values...);
  }
  void start_line(std::chrono::sys_time<Duration> commit_time, ConnectionId connection);
  void append_orders(ByteView stream_bytes);

  ApplicationKind application_;
  RecordFormat format_;
  std::optional<std::time_t> second_;
  std::string second_text_;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges_;  // Inclusive.
  fmt::memory_buffer line_;
  OutputBuffer output_;
};

}  // namespace hst

// Structured logging to stderr: log_info("handoff refused", {{"target", name}, {"epoch", epoch}}).
// Thread-safe. Each message is limited to 10 lines per second; the next line counts the suppressed ones.
#pragma once

#include <fmt/core.h>

#include <initializer_list>
#include <string>
#include <type_traits>

#include "hst/types.h"

namespace hst {

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError, kOff };

struct LogField {
  LogField(std::string_view field_key, std::string_view text) : key(field_key), value(text) {}
  LogField(std::string_view field_key, Duration duration);
  LogField(std::string_view field_key, ConnectionId id)
      : key(field_key), value(fmt::format("{:016x}", id.get_value())) {}
  template <typename Tag>
  LogField(std::string_view field_key, StrongInteger<Tag> integer)
      : LogField(field_key, integer.get_value()) {}
  template <typename Number>
    requires std::is_arithmetic_v<Number>
  LogField(std::string_view field_key, Number number) : key(field_key), value(fmt::format("{}", number)) {}

  std::string_view key;
  std::string value;  // Quoted and escaped on output where necessary.
};
using LogFields = std::initializer_list<LogField>;

void set_log_level(LogLevel level);
// Names this process in every line, such as "gateway-3".
void set_log_source(std::string_view source);
bool is_log_enabled(LogLevel level);
// `message` must be a string literal: it is the key of the rate limit.
void write_log(LogLevel level, const char* message, LogFields fields);
// Like log_info(), without the rate limit. Only for lines that an authenticated operator causes.
void write_audit_log(const char* message, LogFields fields);

// While it exists and stderr is a file or a terminal, another thread writes the lines, so that no caller
// waits.
class BackgroundLogging {
 public:
  BackgroundLogging();
  ~BackgroundLogging();
  BackgroundLogging(const BackgroundLogging&) = delete;
  BackgroundLogging& operator=(const BackgroundLogging&) = delete;
};

inline void log_debug(const char* message, LogFields fields = {}) {
  write_log(LogLevel::kDebug, message, fields);
}
inline void log_info(const char* message, LogFields fields = {}) {
  write_log(LogLevel::kInfo, message, fields);
}
inline void log_warning(const char* message, LogFields fields = {}) {
  write_log(LogLevel::kWarning, message, fields);
}
inline void log_error(const char* message, LogFields fields = {}) {
  write_log(LogLevel::kError, message, fields);
}

}  // namespace hst

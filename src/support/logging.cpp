#include "support/logging.h"

#include <fcntl.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <sys/stat.h>

#include <algorithm>
#include <limits>
#include <mutex>
#include <optional>
#include <unordered_map>
#include <utility>

#include "support/line_writer.h"
#include "support/standard_error.h"
#include "support/units.h"

namespace hst {
namespace {

constexpr std::uint64_t kMaxLinesPerSecond = 10;

struct RateWindow {
  TimePoint end;
  std::uint64_t line_count = 0;
  std::uint64_t suppressed_count = 0;

  bool admit_line(TimePoint now, std::uint64_t max_lines_per_second) {
    if (now >= end) {
      end = now + std::chrono::seconds{1};
      line_count = 0;
    }
    if (++line_count <= max_lines_per_second && is_stderr_writable()) return true;
    ++suppressed_count;
    return false;
  }
};

class StderrSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  std::optional<LineWriter> background_writer;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (background_writer) {
      background_writer->write_line({line.data(), line.size() - 1});
    } else {
      std::fwrite(line.data(), 1, line.size(), stderr);
    }
  }
  void flush_() override {}
};

struct ProcessLog {
  ProcessLog() {
    logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l%v", spdlog::pattern_time_type::utc);
  }

  std::shared_ptr<StderrSink> sink = std::make_shared<StderrSink>();
  spdlog::logger logger{"hst", sink};
  std::mutex mutex;
  std::string source;
  std::unordered_map<std::string_view, RateWindow> windows;
};

ProcessLog& get_process_log() {
  static ProcessLog process_log;
  return process_log;
}

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err, spdlog::level::off};
  return kLevels[static_cast<std::size_t>(level)];
}

void append_field(std::string& line, std::string_view key, std::string_view value) {
  const bool is_plain = !value.empty() && std::ranges::all_of(value, [](unsigned char character) {
    return character > ' ' && character <= '~' && character != '"' && character != '=' && character != '\\';
  });
  line += is_plain ? fmt::format(" {}={}", key, value) : fmt::format(" {}={:?}", key, value);
}

void write_line(LogLevel level, const char* message, LogFields fields, std::uint64_t max_lines_per_second) {
  if (!is_log_enabled(level)) return;
  ProcessLog& process_log = get_process_log();
  const std::scoped_lock lock{process_log.mutex};
  RateWindow& window = process_log.windows[message];
  if (!window.admit_line(std::chrono::steady_clock::now(), max_lines_per_second)) return;

  std::string line;
  if (!process_log.source.empty()) append_field(line, "source", process_log.source);
  append_field(line, "message", message);
  for (const LogField& field : fields) append_field(line, field.key, field.value);
  if (window.suppressed_count > 0) {
    append_field(line, "suppressed", std::to_string(std::exchange(window.suppressed_count, 0)));
  }
  process_log.logger.log(to_spdlog_level(level), spdlog::string_view_t{line});
}

}  // namespace

LogField::LogField(std::string_view field_key, Duration duration)
    : key(field_key), value(fmt::format("{:.3f}ms", to_milliseconds(duration))) {}

void set_log_level(LogLevel level) { get_process_log().logger.set_level(to_spdlog_level(level)); }

void set_log_source(std::string_view source) {
  const std::scoped_lock lock{get_process_log().mutex};
  get_process_log().source = source;
}

BackgroundLogging::BackgroundLogging() {
  // A terminal polls as writable while it has room for only part of a line.
  struct stat status{};
  if (fstat(STDERR_FILENO, &status) != 0 || (!S_ISREG(status.st_mode) && isatty(STDERR_FILENO) == 0)) return;
  const std::scoped_lock lock{get_process_log().mutex};
  get_process_log().sink->background_writer.emplace(
      OwnedDescriptor{fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)});
}

BackgroundLogging::~BackgroundLogging() {
  const std::scoped_lock lock{get_process_log().mutex};
  get_process_log().sink->background_writer.reset();
}

bool is_log_enabled(LogLevel level) { return get_process_log().logger.should_log(to_spdlog_level(level)); }

void write_log(LogLevel level, const char* message, LogFields fields) {
  write_line(level, message, fields, kMaxLinesPerSecond);
}

void write_audit_log(const char* message, LogFields fields) {
  write_line(LogLevel::kInfo, message, fields, std::numeric_limits<std::uint64_t>::max());
}

}  // namespace hst

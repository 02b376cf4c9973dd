#include "loadtest/runner/proc_counters.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace hst::runner {
namespace {

// A field that is not a number counts as 0.
std::vector<std::uint64_t> parse_fields(const std::string& text) {
  std::vector<std::uint64_t> numbers;
  for (const absl::string_view field : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
    if (!absl::SimpleAtoi(field, &numbers.emplace_back())) numbers.back() = 0;
  }
  return numbers;
}

// The fields after the command name, which may contain spaces. Empty if the process has exited.
std::vector<std::uint64_t> read_process_fields(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return parse_fields(line.substr(line.rfind(')') + 1));
}

std::uint64_t ticks_to_milliseconds(std::uint64_t tick_count) {
  return tick_count * 1000 / sysconf(_SC_CLK_TCK);
}

}  // namespace

report::CoreTimes read_core_times(const std::vector<int>& core_numbers) {
  enum Column : std::uint8_t { kCore, kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal };
  report::CoreTimes times;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum over all cores.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    const std::vector<std::uint64_t> fields = parse_fields(line.substr(3));
    if (fields.size() <= kSteal || !std::ranges::binary_search(core_numbers, static_cast<int>(fields[kCore])))
      continue;
    times.merge({ticks_to_milliseconds(fields[kUser] + fields[kNice] + fields[kSystem] + fields[kIrq] +
                                       fields[kSoftIrq]),
                 ticks_to_milliseconds(fields[kSteal]),
                 ticks_to_milliseconds(fields[kIdle] + fields[kIoWait])});
  }
  return times;
}

std::optional<report::ProcessTimes> read_process_times(int pid) {
  constexpr std::size_t kUser = 11;  // Field 14 in proc_pid_stat(5), where the command name is field 2.
  constexpr std::size_t kSystem = 12;
  constexpr std::size_t kRunQueueNanoseconds = 1;
  const auto thread = read_process_fields(fmt::format("/proc/{0}/task/{0}/stat", pid));
  const auto scheduler = read_process_fields(fmt::format("/proc/{}/schedstat", pid));
  const auto process = read_process_fields(fmt::format("/proc/{}/stat", pid));
  if (thread.size() <= kSystem || process.size() <= kSystem) return std::nullopt;
  const std::uint64_t thread_ticks = thread[kUser] + thread[kSystem];
  return report::ProcessTimes{
      .user_ms = ticks_to_milliseconds(thread[kUser]),
      .system_ms = ticks_to_milliseconds(thread[kSystem]),
      // The file exists only with CONFIG_SCHED_INFO.
      .core_wait_ms =
          scheduler.size() > kRunQueueNanoseconds ? scheduler[kRunQueueNanoseconds] / 1'000'000 : 0,
      .other_threads_ms =
          ticks_to_milliseconds(std::max(process[kUser] + process[kSystem], thread_ticks) - thread_ticks)};
}

}  // namespace hst::runner

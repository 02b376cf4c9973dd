#include "bench/cases/command_timing.h"

#include <fmt/core.h>

namespace hst::bench {

using namespace std::chrono_literals;

Measurement measure_both_sizes(const std::function<std::vector<Metric>(std::uint32_t)>& measure_size) {
  Measurement measurement{measure_size(1)};
  for (Metric metric : measure_size(10)) {
    metric.name += "_10x";
    measurement.metrics.push_back(metric);
  }
  return measurement;
}

Metric make_elapsed_metric(const std::string& name, TimePoint start_time) {
  return {name, to_milliseconds(read_clock() - start_time), "ms"};
}

Metric time_command(const std::string& name, ProcessOptions command) {
  const TemporaryDirectory directory;
  command.error_path = directory.get_path() / "stderr";
  if (command.output_path.empty()) command.output_path = "/dev/null";
  const TimePoint start_time = read_clock();
  if (ChildProcess(command).wait_for_exit(10min) != 0)
    throw std::runtime_error(
        fmt::format("the command of {} failed:\n{}", name, read_file(command.error_path)));
  return make_elapsed_metric(name, start_time);
}

}  // namespace hst::bench

#include "loadtest/runner/shard_group.h"

#include <algorithm>
#include <csignal>
#include <iterator>
#include <sstream>

namespace hst::runner {
namespace {

std::vector<std::uint64_t> parse_counters(const std::string& line) {
  std::istringstream stream(line);
  std::string keyword;
  stream >> keyword;
  return {std::istream_iterator<std::uint64_t>(stream), {}};
}

}  // namespace

void ShardGroup::start_shard(std::size_t shard_index, const std::vector<std::string>& extra_arguments) {
  std::vector<std::string> arguments{command_,     "--controlled",
                                     "--cluster",  context_.data.get_cluster().path,
                                     "--scenario", context_.data.get_scenario_file(),
                                     "--seed",     std::to_string(context_.config.scenario.seed)};
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  const std::string name = command_ + '-' + std::to_string(shard_index);
  Shard& shard = shards_.emplace_back();
  const auto handle_line = [&shard](const std::string& line) {
    if (line == "ready") shard.ready_time = read_clock();
    if (auto counters = parse_counters(line); !counters.empty()) shard.counters = std::move(counters);
  };
  const auto handle_exit = [this, &shard](int exit_status) {
    if (exit_status != 0) context_.report_error(shard.process->describe_exit(exit_status));
  };
  shard.process.emplace(context_.loop,
                        SupervisedProcess::Options{name, arguments, context_.data.get_process_log(name),
                                                   handle_line, handle_exit});
  context_.sampler.watch_process(name, shard.process->get_pid());
  if (const auto& partition = context_.config.plan.core_partition)
    shard.process->pin_to_cores(shard_index % partition->shard_core_count, 1);
  if (!start_line_.empty()) shard.process->send_line(start_line_);
}

void ShardGroup::set_start_time(WallTime start_time) {
  start_line_ = "start " + std::to_string(start_time.time_since_epoch().count());
  for (Shard& shard : shards_) shard.process->send_line(start_line_);
}

void ShardGroup::pin_to_cores(std::size_t first_core_index) {
  for (const Shard& shard : shards_) shard.process->pin_to_cores(first_core_index++, 1);
}

void ShardGroup::stop_shards() {
  for (Shard& shard : shards_) shard.process->send_signal(SIGTERM);
}

bool ShardGroup::are_all_ready() const {
  return std::ranges::all_of(shards_, [](const Shard& shard) { return shard.process->is_ready(); });
}

std::optional<TimePoint> ShardGroup::get_ready_time() const {
  const auto last = std::ranges::max_element(shards_, {}, &Shard::ready_time);
  if (last == shards_.end() || last->ready_time == kNever) return std::nullopt;
  return last->ready_time;
}

bool ShardGroup::have_all_exited() const {
  return std::ranges::all_of(shards_, [](const Shard& shard) { return shard.process->has_exited(); });
}

std::uint64_t ShardGroup::sum_counter(std::size_t column) const {
  std::uint64_t sum = 0;
  for (const Shard& shard : shards_) sum += column < shard.counters.size() ? shard.counters[column] : 0;
  return sum;
}

}  // namespace hst::runner

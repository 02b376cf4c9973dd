#include "bench/stores/external_store.h"

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "bench/harness/system_usage.h"
#include "bench/transports/sockets.h"
#include "hst/event_loop.h"

namespace hst::bench {

using namespace std::chrono_literals;

bool is_program_installed(const std::string& name) {
  return ChildProcess({.arguments = {"which", name}, .output_path = "/dev/null"}).wait_for_exit(30s) == 0;
}

double find_number(const std::string& text, const std::string& label) {
  const std::size_t position = text.find(label);
  if (position == std::string::npos) throw std::runtime_error("the store does not report " + label);
  return std::stod(text.substr(position + label.size()));
}

Duration ExternalStore::measure_failover() {
  const std::size_t leader = find_leader().value();
  const TimePoint failure_time = read_clock();
  members_[leader].send_signal(SIGKILL);
  members_[leader].wait_for_exit(30s);
  wait_until(
      [&] { return try_write((leader + 1) % kMemberCount) || try_write((leader + 2) % kMemberCount); });
  return read_clock() - failure_time;
}

ProcessOptions ExternalStore::make_process_options(const std::string& command,
                                                   const std::string& output_name) const {
  ProcessOptions options{.arguments = {"env", "--chdir", directory_.get_path()},
                         .output_path = directory_.get_path() / output_name,
                         .error_path = directory_.get_path() / "log"};
  std::istringstream words(command);
  for (std::string word; words >> word;) options.arguments.push_back(word);
  return options;
}

void ExternalStore::start_member(const std::string& command) {
  members_.emplace_back(make_process_options(command, "log"));
}

std::unique_ptr<ChildProcess> ExternalStore::start_command(const std::string& command) const {
  return std::make_unique<ChildProcess>(make_process_options(command, "log"));
}

std::string ExternalStore::run_command(const std::string& command, std::string_view input) const {
  ProcessOptions options = make_process_options(command, "output");
  options.input_path = directory_.get_path() / "input";
  std::ofstream{options.input_path} << input;
  std::filesystem::remove(options.output_path);
  check_condition(ChildProcess(options).wait_for_exit(10min).has_value(),
                  "a store's tool ran for 10 minutes");
  return read_file(options.output_path);
}

void ExternalStore::wait_until(const std::function<bool()>& condition) const {
  for (const TimePoint deadline = read_clock() + 30s; !condition(); std::this_thread::sleep_for(1ms)) {
    if (read_clock() > deadline)
      throw std::runtime_error("the store was not ready within 30 s:\n" +
                               read_file(directory_.get_path() / "log"));
  }
}

std::array<int, ExternalStore::kMemberCount> ExternalStore::reserve_ports() {
  std::array<int, kMemberCount> ports{};
  for (int& port : ports) port = ports_.reserve_address().port;
  return ports;
}

Duration ExternalStore::read_member_cpu_time() const {
  Duration cpu_time{};
  for (const ChildProcess& member : members_) cpu_time += read_cpu_time(member.get_pid());
  return cpu_time;
}

}  // namespace hst::bench

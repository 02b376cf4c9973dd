// Replicated stores of other projects, on three local processes. Their programs must be in PATH.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "support/child_process.h"
#include "support/port_reservation.h"
#include "tests/support/temporary_directory.h"

namespace hst::bench {

struct WriteRates {
  double per_second = 0;
  double per_cpu_second = 0;  // Of all members.
  Duration latency{};
};

class ExternalStore {
 public:
  virtual ~ExternalStore() = default;

  // Runs the store's own benchmark tool. With one client, only the latency is meaningful.
  virtual WriteRates run_benchmark(std::uint32_t client_count, Duration duration) = 0;
  // Kills the leader, and returns the time until another member has committed a write.
  Duration measure_failover();

 protected:
  static constexpr std::size_t kMemberCount = 3;

  virtual std::optional<std::size_t> find_leader() = 0;
  // Returns whether a write to that member was committed within a few milliseconds.
  virtual bool try_write(std::size_t member_index) = 0;

  // A `command` is split at spaces, and runs in a temporary directory.
  void start_member(const std::string& command);
  std::unique_ptr<ChildProcess> start_command(const std::string& command) const;
  // Returns the standard output, whatever the exit status.
  std::string run_command(const std::string& command, std::string_view input = {}) const;
  // Throws after 30 s.
  void wait_until(const std::function<bool()>& condition) const;
  std::array<int, kMemberCount> reserve_ports();
  Duration read_member_cpu_time() const;
  const TemporaryDirectory& get_directory() const { return directory_; }

 private:
  ProcessOptions make_process_options(const std::string& command, const std::string& output_name) const;

  TemporaryDirectory directory_;
  PortReservation ports_;
  std::deque<ChildProcess> members_;
};

bool is_program_installed(const std::string& name);
// Returns the number that follows `label` in `text`. Throws if there is none.
double find_number(const std::string& text, const std::string& label);

// Both return null if the programs are not installed. A leader that is silent for `failure_timeout` is
// replaced.
std::unique_ptr<ExternalStore> start_valkey(Duration failure_timeout);
std::unique_ptr<ExternalStore> start_etcd(Duration failure_timeout);

}  // namespace hst::bench

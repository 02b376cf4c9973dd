#include "sim/cli/sweep.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <sstream>

namespace hst::sim {
namespace {

constexpr std::uint64_t kMaxBatchSeedCount = 100;
// Seeds differ in cost, so several batches for each job keep the jobs busy until the end of a sweep.
constexpr std::uint64_t kBatchesPerJob = 8;
constexpr unsigned kSeedTimeoutSeconds = 120;

// Shared between a child and the parent, so that `current_seed` survives the child's abort.
struct BatchReport {
  std::uint64_t current_seed;
  std::uint64_t failure_count;
  std::array<char, 1 << 16> coverage_text;  // Lines of "COUNT NAME", null-terminated.
};

struct Batch {
  std::uint64_t first_seed;
  std::uint64_t last_seed;
  std::shared_ptr<BatchReport> report;
};

std::shared_ptr<BatchReport> map_report() {
  void* memory =
      mmap(nullptr, sizeof(BatchReport), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw fmt::system_error(errno, "mmap failed");
  return {static_cast<BatchReport*>(memory),
          [](BatchReport* report) { munmap(report, sizeof(BatchReport)); }};
}

[[noreturn]] void run_batch(const SeedRunner& runner, const Batch& batch) {
  BatchReport& report = *batch.report;
  Coverage coverage;
  for (std::uint64_t seed = batch.first_seed; seed <= batch.last_seed; ++seed) {
    report.current_seed = seed;
    alarm(kSeedTimeoutSeconds);
    if (!check_seed(runner, seed, false, coverage)) ++report.failure_count;
  }
  std::string text;
  for (const auto& [name, count] : coverage) text += fmt::format("{} {}\n", count, name);
  text.copy(report.coverage_text.data(), report.coverage_text.size() - 1);
  std::exit(EXIT_SUCCESS);  // Unlike _exit, this runs the leak check of AddressSanitizer.
}

class Sweep {
 public:
  explicit Sweep(const SeedRunner& runner) : runner_(runner) {}

  SweepResult run_batches(const SweepConfig& config) {
    const std::uint64_t batch_seed_count = std::clamp<std::uint64_t>(
        (config.last_seed - config.first_seed) / (config.job_count * kBatchesPerJob), 1, kMaxBatchSeedCount);
    for (std::uint64_t seed = config.first_seed;
         seed <= config.last_seed && result_.failure_count < config.max_failure_count;
         seed += batch_seed_count) {
      start_batch(seed, std::min(config.last_seed, seed + batch_seed_count - 1));
      while (batches_.size() >= config.job_count) collect_batch();
    }
    while (!batches_.empty()) collect_batch();
    return result_;
  }

 private:
  void start_batch(std::uint64_t first_seed, std::uint64_t last_seed) {
    const Batch batch{first_seed, last_seed, map_report()};
    batch.report->current_seed = first_seed;
    std::fflush(stdout);
    const pid_t child = fork();
    if (child < 0) throw fmt::system_error(errno, "fork failed");
    if (child == 0) run_batch(runner_, batch);
    batches_.emplace(child, batch);
  }

  void collect_batch() {
    int status = 0;
    const pid_t child = wait(&status);
    if (child < 0) throw fmt::system_error(errno, "wait failed");
    const Batch batch = batches_.extract(child).mapped();
    const BatchReport& report = *batch.report;
    result_.seed_count += report.current_seed - batch.first_seed + 1;
    result_.failure_count += report.failure_count;
    std::istringstream lines(report.coverage_text.data());
    std::string name;
    for (std::uint64_t count = 0; std::getline(lines >> count >> std::ws, name);)
      result_.coverage[name] += count;
    if (status == 0) return;

    ++result_.failure_count;
    fmt::print("seed {}: process: {}\n", report.current_seed,
               WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                   : fmt::format("exit status {}", WEXITSTATUS(status)));
    if (report.current_seed < batch.last_seed) start_batch(report.current_seed + 1, batch.last_seed);
  }

  const SeedRunner& runner_;
  std::map<pid_t, Batch> batches_;
  SweepResult result_;
};

}  // namespace

SweepResult run_sweep(const SweepConfig& config) { return Sweep(config.runner).run_batches(config); }

bool check_seed(const SeedRunner& runner, std::uint64_t seed, bool is_tracing, Coverage& coverage) {
  try {
    runner(seed, is_tracing, coverage);
    return true;
  } catch (const std::exception& error) {
    fmt::print("seed {}: {}\n", seed, error.what());
    std::fflush(stdout);
    return false;
  }
}

}  // namespace hst::sim

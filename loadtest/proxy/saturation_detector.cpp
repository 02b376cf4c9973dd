#include "loadtest/proxy/saturation_detector.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <sstream>

namespace hst::proxy {
namespace {

// A burst of wake-ups in one sample is not a saturation, but one that lasts for about 100 ms is.
constexpr Duration kSampleInterval = std::chrono::milliseconds{10};
constexpr double kAveragedSampleCount = 10;

}  // namespace

SaturationDetector::SaturationDetector(const std::filesystem::path& load_path, std::size_t core_count)
    : load_file_(open(load_path.c_str(), O_RDONLY | O_CLOEXEC)), core_count_(core_count) {}

bool SaturationDetector::poll_saturation(TimePoint now) {
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    mean_runnable_count_ +=
        (static_cast<double>(read_runnable_count()) - mean_runnable_count_) / kAveragedSampleCount;
  }
  return mean_runnable_count_ > static_cast<double>(core_count_);
}

std::size_t SaturationDetector::read_runnable_count() const {
  std::array<char, 128> text{};
  if (pread(load_file_.get(), text.data(), text.size() - 1, 0) <= 0) return 0;
  std::string load_average;
  std::size_t runnable_count = 0;
  std::istringstream(text.data()) >> load_average >> load_average >> load_average >> runnable_count;
  return runnable_count;
}

}  // namespace hst::proxy

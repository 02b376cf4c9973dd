#pragma once

#include "hst/types.h"
#include "support/files.h"

namespace hst::proxy {

// Tells whether the machine's threads queue for its cores.
class SaturationDetector {
 public:
  // `load_path` has the format of /proc/loadavg. If it is unreadable, the machine never counts as saturated.
  SaturationDetector(const std::filesystem::path& load_path, std::size_t core_count);

  bool poll_saturation(TimePoint now);

 private:
  std::size_t read_runnable_count() const;

  OwnedDescriptor load_file_;
  std::size_t core_count_;
  TimePoint next_sample_time_ = TimePoint::min();
  double mean_runnable_count_ = 0;
};

}  // namespace hst::proxy

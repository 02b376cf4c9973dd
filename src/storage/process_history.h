// What the first batch of each process says about its predecessor in a log directory.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "storage/log_scanner.h"

namespace hst::storage {

class ProcessHistory {
 public:
  ProcessHistory() = default;
  // It reads one batch for each process that has written `segments`.
  ProcessHistory(LogFileSystem& file_system, std::span<const SegmentSummary> segments);

  void add_process(Incarnation process, const Predecessor& predecessor);

  // The processes from the last one on that found an empty, damaged or restored directory. Empty if its first
  // batch has expired.
  const std::vector<Incarnation>& get_recent_processes() const { return recent_processes_; }
  // The end position of `process` as its successor found it, which is zero if batches may have been missing.
  std::optional<std::uint64_t> find_end_position(Incarnation process) const;

 private:
  std::vector<Incarnation> recent_processes_;
  std::map<Incarnation, std::uint64_t> end_positions_;
};

}  // namespace hst::storage

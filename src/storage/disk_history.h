// The processes that have written a log directory, and from which of them on it shows no damage.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "hst/types.h"

namespace hst::storage {

// An old copy of a directory has an intact history too, which only ends earlier.
class DiskHistory {
 public:
  // Call it in the order in which the processes started.
  void add_process(Incarnation process) { processes_.push_back(process); }
  // The directory has the batches of `process` before `end_position`.
  void set_end_position(Incarnation process, std::uint64_t end_position) {
    end_positions_[process] = end_position;
  }
  // Data of the last added process or of an earlier one is corrupt or missing.
  void mark_damaged() {
    has_damage_ = true;
    damaged_count_ = processes_.size();
  }

  // Whether `process` has written the directory, and no damage affects it or a later process.
  bool is_intact_since(Incarnation process) const {
    return std::find(processes_.begin() + static_cast<std::ptrdiff_t>(damaged_count_), processes_.end(),
                     process) != processes_.end();
  }
  // Any damage counts if `process` has not written the directory.
  bool is_damaged_since(Incarnation process) const { return has_damage_ && !is_intact_since(process); }
  // Whether `process` has written the directory, which has fewer than `position` of its batches.
  bool ends_before(Incarnation process, std::uint64_t position) const {
    const auto entry = end_positions_.find(process);
    return entry != end_positions_.end() && entry->second < position;
  }
  // Whether `process` is known to have started after `writer`, whose segments may have expired.
  bool is_later(Incarnation process, Incarnation writer) const {
    const auto position = std::ranges::find(processes_, process);
    return position != processes_.end() && std::find(position, processes_.end(), writer) == processes_.end();
  }

 private:
  std::vector<Incarnation> processes_;
  std::map<Incarnation, std::uint64_t> end_positions_;
  bool has_damage_ = false;  // It can precede the first process that is known.
  std::size_t damaged_count_ = 0;
};

}  // namespace hst::storage

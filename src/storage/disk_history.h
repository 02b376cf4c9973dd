// The processes that have written a log directory, and from which of them on it shows no damage.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/codec.h"

namespace hst::storage {

// An old copy of a directory has an intact history too, which only ends earlier.
class DiskHistory {
 public:
  struct Process {
    Incarnation incarnation;
    std::optional<std::uint64_t>
        end_position;          // The number of its batches on this disk. Empty while it runs.
    bool is_complete = false;  // It has synced no other batch, as far as the files show.
    HST_WIRE_FIELDS(incarnation, end_position, is_complete)
  };

  // Call it in the order in which the processes started.
  void add_process(Incarnation process) { processes_.push_back({process}); }
  // For the last added process.
  void end_process(std::uint64_t end_position, bool is_complete) {
    processes_.back() = {processes_.back().incarnation, end_position, is_complete};
  }
  // Data of the last added process or of an earlier one is corrupt or missing.
  void mark_damaged() { damaged_count_ = processes_.size(); }
  // Keeps the last `max_count` processes, and the damage that affects one of them.
  void forget_old_processes(std::size_t max_count) {
    if (processes_.size() <= max_count) return;
    const std::size_t count = processes_.size() - max_count;
    processes_.erase(processes_.begin(), processes_.begin() + static_cast<std::ptrdiff_t>(count));
    damaged_count_ = damaged_count_ > count ? std::optional(*damaged_count_ - count) : std::nullopt;
  }

  // Oldest first.
  const std::vector<Process>& get_processes() const { return processes_; }
  const Process* find_process(Incarnation process) const {
    const std::size_t index = find_index(process);
    return index < processes_.size() ? &processes_[index] : nullptr;
  }
  // Whether `process` has written the directory, and no damage affects it or a later process.
  bool is_intact_since(Incarnation process) const {
    const std::size_t index = find_index(process);
    return index < processes_.size() && index >= damaged_count_.value_or(0);
  }
  // Whether the directory has every batch that `process` has synced. Damage after its end counts too.
  bool has_all_batches(Incarnation process) const {
    return is_intact_since(process) && find_process(process)->is_complete;
  }
  // The same for `process` and all later ones that have ended.
  bool has_all_batches_since(Incarnation process) const {
    return is_intact_since(process) &&
           std::all_of(find_process(process), processes_.data() + processes_.size(),
                       [](const Process& later) { return later.is_complete || !later.end_position; });
  }
  // Any damage counts if `process` has not written the directory.
  bool is_damaged_since(Incarnation process) const { return damaged_count_ && !is_intact_since(process); }
  // Whether `process` has written the directory, which has fewer than `position` of its batches.
  bool ends_before(Incarnation process, std::uint64_t position) const {
    const Process* entry = find_process(process);
    return entry != nullptr && entry->end_position.value_or(UINT64_MAX) < position;
  }
  // Whether `process` is known to have started after `writer`, which may be forgotten.
  bool is_later(Incarnation process, Incarnation writer) const {
    return find_process(process) != nullptr &&
           (find_process(writer) == nullptr || find_index(writer) < find_index(process));
  }

 private:
  // Of its last appearance, or the number of processes.
  std::size_t find_index(Incarnation process) const {
    const auto entry =
        std::ranges::find(processes_.rbegin(), processes_.rend(), process, &Process::incarnation);
    return entry == processes_.rend() ? processes_.size() : processes_.rend() - entry - 1;
  }

  std::vector<Process> processes_;
  std::optional<std::uint64_t>
      damaged_count_;  // Zero if the damage precedes the first process that is known.

 public:
  HST_WIRE_FIELDS(processes_, damaged_count_)
};

}  // namespace hst::storage

// The stored generations that this node needs only until synced chunks have their entries.
#pragma once

#include <map>

#include "consensus/schedule.h"
#include "storage/group_storage.h"

namespace hst::replication {

class ReleaseQueue {
 public:
  ReleaseQueue(storage::GroupStorage& storage, Schedule& schedule) : storage_(storage), schedule_(schedule) {}

  bool is_empty() const { return end_indexes_.empty(); }
  // The chunk store has got the committed entries of `id`, which end at `end_index`.
  void add_generation(storage::GenerationId id, std::uint64_t end_index) { end_indexes_[id] = end_index; }
  // Whether synced chunks have the entries of `log` before `end_index`. If not, it requests a later update.
  bool poll_chunks(Incarnation log, std::uint64_t end_index) {
    if (storage_.get_chunks().get_required_index(log) >= end_index) return true;
    schedule_.request_update_at(schedule_.get_time() + kPollInterval);
    return false;
  }
  // For a generation that is about to be opened again.
  void release_if_queued(storage::GenerationId id) {
    if (end_indexes_.erase(id) > 0) storage_.release_generation(id);
  }
  void run_update() {
    std::erase_if(end_indexes_, [this](const auto& entry) {
      const bool is_covered = poll_chunks(entry.first.log, entry.second);
      if (is_covered) storage_.release_generation(entry.first);
      return is_covered;
    });
  }

 private:
  static constexpr Duration kPollInterval = 5ms;

  storage::GroupStorage& storage_;
  Schedule& schedule_;
  std::map<storage::GenerationId, std::uint64_t> end_indexes_;
};

}  // namespace hst::replication

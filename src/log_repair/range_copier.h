// The two ends of a copy of committed entries between nodes.
#pragma once

#include <deque>

#include "log_repair/repair_protocol.h"
#include "storage/group_storage.h"

namespace hst::storage {

struct CopyTask {
  std::string target_name;
  RangeCopy copy;  // Without entries and generation number.
  std::uint64_t end_index = 0;
};

// Sends one part of one task at a time, and reads the next one meanwhile. A part occupies first the link and
// then the target's disk. The interval between parts is twice the longer of the two, so it uses at most half
// of each.
class CopySender {
 public:
  CopySender(GroupStorage& storage, RepairHost& host)
      : storage_(storage), host_(host), copy_id_(storage.get_incarnation().get_value()) {}

  // The part in progress is finished first.
  void replace_tasks(std::deque<CopyTask> tasks) { tasks_ = std::move(tasks); }
  // Returns whether it has completed the last task.
  bool handle_confirmation(const CopyConfirmation& confirmation, TimePoint now);
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  // Several syncs of a very slow disk. The next round plans the copy again.
  static constexpr Duration kMinPartTimeout = std::chrono::seconds{5};
  // A part of 256 KiB at 4 KiB/s.
  static constexpr Duration kMaxPartTimeout = std::chrono::seconds{64};

  struct Part {
    CopyTask task;
    TimePoint start_time;
    storage::EntryRead read;  // Invalid once the entries are sent.
    std::uint64_t entry_count = 0;
  };

  // Returns nothing unless this node holds the first entry of `task`.
  std::optional<Part> read_part(const CopyTask& task) const;
  void start_part(TimePoint now);
  void send_part(Part& part);
  bool is_first_task(const Part& part) const;

  GroupStorage& storage_;
  RepairHost& host_;
  std::deque<CopyTask> tasks_;
  std::optional<Part> part_;
  std::optional<Part> next_part_;  // Follows the last part that was sent.
  std::uint64_t copy_id_;
  Duration part_timeout_ = kMinPartTimeout;
  TimePoint pause_end_;
};

class CopyReceiver {
 public:
  CopyReceiver(GroupStorage& storage, RepairHost& host) : storage_(storage), host_(host) {}

  void store_copy(const std::string& sender_name, const CopyRequest& request, TimePoint now);
  // While the log exceeds retention_size it delays the confirmations, and thereby the next copies.
  void confirm_durable_copies(TimePoint now);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  // Repair must continue even if open generations keep the log above retention_size.
  static constexpr Duration kMaxRetentionDelay = std::chrono::milliseconds{500};
  static constexpr Duration kRetentionPollInterval = std::chrono::milliseconds{10};

  struct StoredCopy {
    std::uint64_t copy_id = 0;
    std::uint64_t durable_position = 0;
    TimePoint arrival_time;
  };

  GroupStorage& storage_;
  RepairHost& host_;
  // By sender, which has at most one copy here.
  std::map<std::string, StoredCopy> stored_copies_;
  TimePoint deadline_ = kNever;
};

}  // namespace hst::storage

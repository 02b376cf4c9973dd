#pragma once

#include <deque>

#include "hst/types.h"
#include "metadata/metadata_database.h"
#include "metadata/metadata_store.h"

namespace hst {

enum class StoreFault : std::uint8_t {
  kNone,
  kLoseRequests,   // Nothing applies. Reads return kFailed, and commits kUnknownOutcome.
  kLoseResponses,  // Commits apply. The results are those of kLoseRequests.
};

// One controller's connection to a database that several may share, in virtual time. An operation takes
// effect `one_way_delay` after its start, and completes after twice that. The next one then starts.
class SimulatedStore final : public MetadataStore {
 public:
  // `database` must outlive the store.
  explicit SimulatedStore(MetadataDatabase& database, Duration one_way_delay = std::chrono::milliseconds{1})
      : database_(database), one_way_delay_(one_way_delay) {}

  void read_head(StoreCallback callback) override;
  void read_records(RecordQuery query, StoreCallback callback) override;
  void commit_changes(MetadataCommit commit, StoreCallback callback) override;

  // Starts and runs the operations, and their callbacks, that are due at `now`.
  void advance_time(TimePoint now);
  // kNever without an operation. After a submission it can be the time of the last advance_time().
  TimePoint get_next_deadline() const;
  // Applies to the operations that take effect from now on.
  void set_fault(StoreFault fault) { fault_ = fault; }

 private:
  struct Operation {
    std::function<StoreResult()> run;
    StoreStatus timeout_status;
    StoreCallback callback;
    std::optional<TimePoint> deadline;  // Of its next step. Unset until it starts.
    std::optional<StoreResult> result;
  };

  StoreResult run_operation(const Operation& operation) const;

  MetadataDatabase& database_;
  Duration one_way_delay_;
  StoreFault fault_ = StoreFault::kNone;
  TimePoint now_{};
  std::deque<Operation> operations_;
};

}  // namespace hst

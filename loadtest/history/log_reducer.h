#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "hst/delivery_log.h"
#include "loadtest/history/history.h"

namespace hst::history {

// Verifies the orders in one node's log records, and reduces the records to a few ranges per ownership.
class LogReducer {
 public:
  LogReducer(std::string node_name, bool is_gateway)
      : node_name_(std::move(node_name)), is_gateway_(is_gateway) {}

  // The following records come from another copy of the log, and are skipped where an earlier copy has them.
  void begin_copy() { ++copy_index_; }
  void add_record(const ReplayedRecord& record);
  History make_history() const;

 private:
  struct Ownership {
    std::vector<DeliveredRange> ranges;
    std::size_t copy_index = 0;
    StreamOffset copy_end_offset;  // How far that copy's records have reached.
  };
  // By connection ID and epoch.
  using Ownerships = absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Ownership>;

  bool advance_copy(Ownership& ownership, const DeliveryRecord& record) const;
  void add_content_violation(const DeliveryRecord& record, StreamOffset offset);

  std::string node_name_;
  bool is_gateway_;
  std::size_t copy_index_ = 0;
  std::map<Incarnation, Ownerships> incarnations_;
  Violations violations_;
};

}  // namespace hst::history

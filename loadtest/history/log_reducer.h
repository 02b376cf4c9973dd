#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "hst/delivery_log.h"
#include "hst/log_payload.h"
#include "loadtest/history/history.h"

namespace hst::history {

// Verifies the orders in one disk's log records, and reduces the records to a few ranges per ownership.
class LogReducer {
 public:
  explicit LogReducer(std::string node_name) : node_name_(std::move(node_name)) {}

  void add_record(const ReplayedRecord& record);
  History make_history() const;

 private:
  struct Generation {
    LogCopy copy;  // Without its ranges.
    std::uint64_t end_index = 0;
    absl::btree_map<std::pair<ConnectionId, Epoch>, std::vector<DeliveredRange>> ownerships;
    // By MessageRange::trader, book and is_fill.
    absl::btree_map<std::tuple<std::uint64_t, std::uint32_t, bool>, std::vector<MessageRange>> channels;
  };

  Generation& extend_generation(const ReplayedRecord& record);
  void add_message(Generation& generation, const LogPayload& payload);
  void add_content_violation(const DeliveryRecord& record, StreamOffset offset);

  std::string node_name_;
  std::map<std::pair<Incarnation, std::uint64_t>, Generation> generations_;
  Violations violations_;
};

}  // namespace hst::history

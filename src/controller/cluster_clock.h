#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "hst/log_file_system.h"

namespace hst::controller {

// The wall time as the median of the failure domains' clocks. With an even number of them, a span's age
// starts at the later of the two middle clocks and ends at the earlier one, so no single clock shortens it.
class ClusterClock {
 public:
  void add_sample(const std::string& node_name, const std::string& domain, SystemTime time, TimePoint now);
  void remove_node(const std::string& node_name);
  // Call it before the functions below. `domain_count` is that of the cluster.
  void update_estimate(std::size_t domain_count, Duration retention_age, TimePoint now);

  // Both are empty until clocks of two domains, or of the only one, are known.
  std::optional<SystemTime> get_late_time(TimePoint now) const;
  // It follows a node's forward step only after `retention_age`, so a step of all clocks expires nothing
  // either.
  std::optional<SystemTime> get_early_time(TimePoint now) const;

 private:
  // Offsets are from the controller's monotonic clock.
  struct Offset {
    Duration value{};
    TimePoint end_time = kNever;  // When a higher one replaced it.
  };
  struct NodeClock {
    std::string domain;
    std::deque<Offset> offsets;  // Ascending in both fields. The last is the present one.
  };

  std::map<std::string, NodeClock> clocks_;
  bool has_new_samples_ = false;
  TimePoint first_step_time_ = kNever;  // The lowest Offset::end_time.
  std::size_t domain_count_ = 0;
  std::optional<std::pair<Duration, Duration>> estimate_;  // The early and the late offset.
};

}  // namespace hst::controller

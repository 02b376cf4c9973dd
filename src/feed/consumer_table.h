#pragma once

#include <algorithm>
#include <map>

#include "hst/feed_service.h"
#include "hst/log_file_system.h"

namespace hst::feed {

// Within the control protocol's range of durations, whatever the clocks say.
inline Duration get_reported_age(SystemTime time, SystemTime now) {
  return now - std::clamp<SystemTime>(time, now - std::chrono::days{365}, now);
}

// How far each consumer has read, as it has told this process.
class ConsumerTable {
 public:
  // `name` is empty for a consumer that is forgotten when it disconnects.
  void add_connection(const std::string& name, SystemTime now);
  void remove_connection(const std::string& name);
  // The consumer has read all records that were committed before `time`.
  void set_read_time(const std::string& name, SystemTime time) { consumers_.at(name).read_time = time; }
  std::vector<FeedConsumerStatus> list_consumers(SystemTime now) const;

 private:
  struct Consumer {
    SystemTime read_time;
    std::size_t connection_count = 0;
  };

  std::map<std::string, Consumer> consumers_;
};

}  // namespace hst::feed

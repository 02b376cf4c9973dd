#pragma once

#include <algorithm>
#include <map>

#include "hst/feed_service.h"
#include "hst/log_file_system.h"
#include "wire/codec.h"

namespace hst::feed {

// Within the control protocol's range of durations, whatever the clocks say.
inline Duration get_reported_age(SystemTime time, SystemTime now) {
  return now - std::clamp<SystemTime>(time, now - std::chrono::days{365}, now);
}

struct ConsumerProgress {
  std::string name;
  SystemTime read_time;
  HST_WIRE_FIELDS(name, read_time)
};

// How far each consumer has read, as it has told this node.
class ConsumerTable {
 public:
  using ConnectionKey = std::uint64_t;

  // `name` is empty for a consumer that is listed only from its first report until it disconnects.
  ConnectionKey add_connection(const std::string& name);
  void remove_connection(ConnectionKey key);
  // The consumer has read all records that were committed before `time`.
  void set_read_time(ConnectionKey key, SystemTime time);
  std::vector<FeedConsumerStatus> list_consumers(SystemTime now) const;

  // Requires that there is no connection.
  void restore_consumers(const std::vector<ConsumerProgress>& consumers);
  // All named consumers, if they have changed enough since the last result.
  std::optional<std::vector<ConsumerProgress>> take_unsaved_consumers();

 private:
  struct Consumer {
    SystemTime read_time;  // Zero until its first report.
    SystemTime saved_read_time;
    std::size_t connection_count = 0;
  };
  struct Connection {
    std::string name;
    std::optional<SystemTime> read_time;
  };

  std::map<std::string, Consumer> consumers_;  // The named ones.
  std::map<ConnectionKey, Connection> connections_;
  ConnectionKey last_key_ = 0;
  bool is_save_due_ = false;
};

}  // namespace hst::feed

#include "feed/consumer_table.h"

#include <algorithm>

namespace hst::feed {
namespace {

// It bounds the metrics' series. Beyond it, a new name replaces the disconnected consumer with the largest
// lag.
constexpr std::size_t kMaxConsumerCount = 256;

}  // namespace

void ConsumerTable::add_connection(const std::string& name, SystemTime now) {
  ++consumers_.try_emplace(name, Consumer{now}).first->second.connection_count;
  if (consumers_.size() <= kMaxConsumerCount) return;
  const auto oldest = std::ranges::min_element(consumers_, {}, [](const auto& entry) {
    return std::pair(entry.second.connection_count, entry.second.read_time);
  });
  if (oldest->second.connection_count == 0) consumers_.erase(oldest);
}

void ConsumerTable::remove_connection(const std::string& name) {
  if (--consumers_.at(name).connection_count == 0 && name.empty()) consumers_.erase(name);
}

std::vector<FeedConsumerStatus> ConsumerTable::list_consumers(SystemTime now) const {
  std::vector<FeedConsumerStatus> consumers;
  for (const auto& [name, consumer] : consumers_) {
    consumers.push_back({name.empty() ? "(unnamed)" : name, consumer.connection_count > 0,
                         get_reported_age(consumer.read_time, now)});
  }
  return consumers;
}

}  // namespace hst::feed

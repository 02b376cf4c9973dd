#include "feed/consumer_table.h"

#include <algorithm>

namespace hst::feed {
namespace {

// It bounds the metrics' series. Beyond it, a new name replaces the disconnected consumer with the largest
// lag.
constexpr std::size_t kMaxConsumerCount = 256;
// After a crash, a node overestimates a connected consumer's lag by at most this.
constexpr Duration kMaxUnsavedProgress = std::chrono::minutes{1};

}  // namespace

ConsumerTable::ConnectionKey ConsumerTable::add_connection(const std::string& name) {
  connections_[++last_key_].name = name;
  if (name.empty()) return last_key_;
  is_save_due_ |= !consumers_.contains(name);
  ++consumers_[name].connection_count;
  if (consumers_.size() <= kMaxConsumerCount) return last_key_;
  const auto oldest = std::ranges::min_element(consumers_, {}, [](const auto& entry) {
    return std::pair(entry.second.connection_count, entry.second.read_time);
  });
  if (oldest->second.connection_count == 0) consumers_.erase(oldest);
  return last_key_;
}

void ConsumerTable::remove_connection(ConnectionKey key) {
  const std::string name = connections_.extract(key).mapped().name;
  if (name.empty()) return;
  Consumer& consumer = consumers_.at(name);
  --consumer.connection_count;
  is_save_due_ |= consumer.read_time != consumer.saved_read_time;
}

void ConsumerTable::set_read_time(ConnectionKey key, SystemTime time) {
  Connection& connection = connections_.at(key);
  connection.read_time = time = std::max(time, SystemTime{});
  if (connection.name.empty()) return;
  Consumer& consumer = consumers_.at(connection.name);
  consumer.read_time = time;
  is_save_due_ |= time < consumer.saved_read_time || time - kMaxUnsavedProgress > consumer.saved_read_time;
}

std::vector<FeedConsumerStatus> ConsumerTable::list_consumers(SystemTime now) const {
  std::optional<Duration> unnamed_lag;
  for (const auto& [key, connection] : connections_) {
    if (connection.name.empty() && connection.read_time)
      unnamed_lag = std::max(unnamed_lag, std::optional(get_reported_age(*connection.read_time, now)));
  }
  std::vector<FeedConsumerStatus> consumers;
  if (unnamed_lag) consumers.push_back({"(unnamed)", true, *unnamed_lag});
  for (const auto& [name, consumer] : consumers_)
    consumers.push_back({name, consumer.connection_count > 0, get_reported_age(consumer.read_time, now)});
  return consumers;
}

void ConsumerTable::restore_consumers(const std::vector<ConsumerProgress>& consumers) {
  for (const auto& [name, read_time] : consumers) consumers_[name] = {read_time, read_time};
}

std::optional<std::vector<ConsumerProgress>> ConsumerTable::take_unsaved_consumers() {
  if (!std::exchange(is_save_due_, false)) return std::nullopt;
  std::vector<ConsumerProgress> consumers;
  for (auto& [name, consumer] : consumers_) {
    consumer.saved_read_time = consumer.read_time;
    consumers.push_back({name, consumer.read_time});
  }
  return consumers;
}

}  // namespace hst::feed

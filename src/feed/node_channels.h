#pragma once

#include <map>
#include <set>

#include "base/failure_detector.h"
#include "feed/feed_protocol.h"
#include "feed/frame_channel.h"

namespace hst::feed {

// A consumer has read all entries that were committed before both times.
struct ReadProgress {
  TimePoint read_time;                         // By its own clock.
  SystemTime unread_time = SystemTime::max();  // By the clock of an entry's writer.
};

// A consumer's connections to the nodes, and the rounds that show which of them are reachable.
class NodeChannels {
 public:
  explicit NodeChannels(Subscription subscription) : subscription_(std::move(subscription)) {}

  // Returns the names of the nodes that it has removed.
  std::vector<std::string> set_nodes(const std::set<std::string>& names, TimePoint now);
  // Starts a new connection's stream.
  void open_channel(const std::string& name);
  FrameChannel& get_channel(const std::string& name) {
    return nodes_.at(*used_channels_.insert(name).first).channel;
  }
  std::set<std::string> take_used_channels() { return std::exchange(used_channels_, {}); }
  void handle_inventory(const std::string& name, const Inventory& inventory);
  void record_reply(const std::string& name, TimePoint now);
  void advance_time(TimePoint now);
  bool is_round_due() const;
  // Later rounds tell it to the nodes.
  void set_progress(std::optional<ReadProgress> progress) { progress_ = progress; }

  // A round asks every node for its inventory, which then covers all that was committed before the round.
  std::uint64_t get_next_round() const { return round_ + 1; }
  // Has no effect if `round` has started.
  void start_round(std::uint64_t round);
  // Whether every node has answered `round`, or is unreachable.
  bool is_round_complete(std::uint64_t round) const;
  bool has_answered(const std::string& name, std::uint64_t round) const {
    return nodes_.at(name).answered_round >= round;
  }
  // The start of the last round that all reachable nodes have answered.
  std::optional<TimePoint> find_answered_round_time() const;
  // Whether an incomplete message of that node has grown within the last `interval`.
  bool is_receiving(const std::string& name, Duration interval) const;

  // Whether every node has sent an inventory or is unreachable.
  bool has_initial_inventories() const;
  // Likewise, but false if the consumer is cut off from all nodes.
  bool has_current_inventories() const { return has_initial_inventories() && !is_cut_off(); }
  // False for a node that is not in the cluster.
  bool is_unreachable(const std::string& name) const;
  std::vector<std::string> list_unreachable_nodes() const;

 private:
  struct Node {
    FrameChannel channel;
    std::uint64_t answered_round = 0;
    core::FailureDetector detector;
    // A lower bound of its wall clock minus the consumer's monotonic clock.
    std::optional<Duration> clock_offset;
    TimePoint reply_time;
  };

  bool is_unreachable(const Node& node) const;
  bool is_cut_off() const;

  const Subscription subscription_;
  std::map<std::string, Node> nodes_;
  std::set<std::string> unanswered_names_;  // Since their connection began, or the consumer's outage ended.
  std::set<std::string> used_channels_;
  std::optional<ReadProgress> progress_;
  std::uint64_t round_ = 1;
  TimePoint now_;
  TimePoint running_time_;  // It omits the time for which the consumer was blocked.
  TimePoint round_start_;
  std::map<std::uint64_t, TimePoint> round_start_times_;  // Of the recent rounds.
};

}  // namespace hst::feed

#include "feed/node_channels.h"

#include <algorithm>

namespace hst::feed {
namespace {

// Regular rounds make a silent node overdue, and a restarted one reset its connection.
constexpr Duration kRoundInterval = std::chrono::milliseconds{500};
// As long as `hst ctl` waits for a reply.
constexpr Duration kSilenceTimeout = std::chrono::seconds{2};
// Scans can start many rounds before a slow node has answered one.
constexpr std::size_t kMaxRoundTimeCount = 4096;

}  // namespace

std::vector<std::string> NodeChannels::set_nodes(const std::set<std::string>& names, TimePoint now) {
  std::vector<std::string> removed_names;
  for (const auto& [name, node] : nodes_) {
    if (!names.contains(name)) removed_names.push_back(name);
  }
  for (const std::string& name : removed_names) {
    nodes_.erase(name);
    unanswered_names_.erase(name);
    used_channels_.erase(name);
  }
  advance_time(now);
  round_start_times_.try_emplace(round_, now);
  for (const std::string& name : names) {
    if (const auto [entry, is_new] = nodes_.try_emplace(name); is_new) {
      entry->second.detector.record_activity(running_time_);
      open_channel(name);
    }
  }
  return removed_names;
}

void NodeChannels::open_channel(const std::string& name) {
  nodes_.at(name).answered_round = 0;
  unanswered_names_.insert(name);
  FrameChannel& channel = get_channel(name) = {};
  channel.write_byte(kPreface);
  channel.write_message(subscription_);
  channel.write_message(InventoryRequest{round_});
}

void NodeChannels::handle_inventory(const std::string& name, const Inventory& inventory) {
  Node& node = nodes_.at(name);
  node.answered_round = inventory.round;
  if (node.answered_round > 0) unanswered_names_.erase(name);
  node.clock_offset = inventory.time.time_since_epoch() - now_.time_since_epoch();
}

void NodeChannels::advance_time(TimePoint now) {
  running_time_ += std::min(now - std::exchange(now_, now), kRoundInterval);
}

// A round begins at most one interval after the one before.
void NodeChannels::record_reply(const std::string& name, TimePoint now) {
  advance_time(now);
  // The silence of all nodes shows only that the consumer was cut off, so each gets its timeout again.
  if (is_cut_off()) {
    for (auto& [other_name, other] : nodes_) {
      other.detector.record_activity(running_time_);
      unanswered_names_.insert(other_name);
    }
  }
  Node& node = nodes_.at(name);
  node.reply_time = now;
  const auto missed_count = static_cast<Duration::rep>(round_ - std::min(round_, node.answered_round + 1));
  node.detector.record_answer(running_time_, missed_count * kRoundInterval + (now - round_start_));
}

bool NodeChannels::is_round_due() const { return now_ - round_start_ >= kRoundInterval; }

void NodeChannels::start_round(std::uint64_t round) {
  if (round <= round_) return;
  round_ = round;
  round_start_ = now_;
  round_start_times_[round] = now_;
  if (round_start_times_.size() > kMaxRoundTimeCount) round_start_times_.erase(round_start_times_.begin());
  for (const auto& [name, node] : nodes_) {
    InventoryRequest request{round_};
    if (progress_ && node.clock_offset) {
      const SystemTime read_time{progress_->read_time.time_since_epoch() + *node.clock_offset};
      request.read_time = std::min(progress_->unread_time, read_time);
    }
    get_channel(name).write_message(request);
  }
}

std::optional<TimePoint> NodeChannels::find_answered_round_time() const {
  std::uint64_t round = UINT64_MAX;
  for (const auto& [name, node] : nodes_) {
    if (!is_unreachable(node)) round = std::min(round, node.answered_round);
  }
  const auto entry = round_start_times_.find(round);
  return entry == round_start_times_.end() ? std::nullopt : std::optional(entry->second);
}

bool NodeChannels::is_receiving(const std::string& name, Duration interval) const {
  const auto node = nodes_.find(name);
  return node != nodes_.end() && node->second.channel.get_input_size() > 0 &&
         now_ - node->second.reply_time < interval;
}

bool NodeChannels::is_round_complete(std::uint64_t round) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    return entry.second.answered_round >= round || is_unreachable(entry.second);
  });
}

bool NodeChannels::has_initial_inventories() const {
  return std::ranges::all_of(unanswered_names_,
                             [&](const std::string& name) { return is_unreachable(nodes_.at(name)); });
}

bool NodeChannels::is_cut_off() const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) { return is_unreachable(entry.second); });
}

std::vector<std::string> NodeChannels::list_unreachable_nodes() const {
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    if (is_unreachable(node)) names.push_back(name);
  }
  return names;
}

bool NodeChannels::is_unreachable(const std::string& name) const {
  const auto node = nodes_.find(name);
  return node != nodes_.end() && is_unreachable(node->second);
}

bool NodeChannels::is_unreachable(const Node& node) const {
  return node.detector.get_silence(running_time_, Duration::max(), /*timeout=*/{}) >= kSilenceTimeout;
}

}  // namespace hst::feed

#include "cluster/revocation_poller.h"

#include <random>

#include "support/logging.h"

namespace hst {
namespace {

constexpr std::size_t kMaxRequestCount = 8;  // Bounds the handshakes of a round in a large cluster.
constexpr Duration kListReplyTimeout = std::chrono::seconds{5};
// How long the first result waits for silent nodes. It is below the reply timeout of `hst ctl`, whose
// requests wait for that result.
constexpr Duration kMaxStartDelay = std::chrono::seconds{1};
constexpr Duration kMinRoundInterval = std::chrono::milliseconds{250};
constexpr Duration kMaxRoundInterval = std::chrono::seconds{30};
// How long other nodes may still list an entry after its unrevoke has reached this one.
constexpr Duration kMaxUnrevokeDelay = std::chrono::seconds{60};

// A ControlClient takes its socket's address family from the control addresses.
ClusterConfig select_peer_addresses(ClusterConfig cluster) {
  for (ClusterNode& node : cluster.nodes) node.control_address = node.peer_address;
  return cluster;
}

}  // namespace

RevocationPoller::RevocationPoller(EventLoop& loop, const ClusterConfig& cluster, std::string node_name,
                                   DirectoryWatcher& directory,
                                   const std::shared_ptr<const Credentials>& credentials,
                                   std::function<void(bool)> start_callback)
    : loop_(loop),
      node_name_(std::move(node_name)),
      directory_(directory),
      credentials_(credentials),
      start_callback_(std::move(start_callback)),
      client_(loop, select_peer_addresses(cluster), kListReplyTimeout, credentials),
      timer_(loop.add_timer(read_clock(), [this] { start_round(); })),
      retry_interval_(kMinRoundInterval),
      is_complete_(directory.has_saved_revocations()) {}

void RevocationPoller::handle_change(const DirectoryChange& change) {
  for (const auto& [entry, is_revoked] : change.revocations) {
    if (!is_revoked) unrevoke_times_[entry] = read_clock();
  }
}

void RevocationPoller::start_round() {
  std::vector<const ClusterNode*> peers;
  for (const ClusterNode& node : directory_.get_directory().get_state().members) {
    if (node.name != node_name_) peers.push_back(&node);
  }
  std::ranges::shuffle(peers, std::mt19937{std::random_device{}()});
  peers.resize(std::min(peers.size(), kMaxRequestCount));
  start_time_ = read_clock();
  request_count_ = peers.size();
  reply_count_ = earlier_release_count_ = 0;
  votes_ = {};
  if (peers.empty()) return finish_round();
  if (!is_ready_) timer_ = loop_.add_timer(start_time_ + kMaxStartDelay, [this] { apply_votes(); });
  client_.set_credentials(credentials_);
  for (const ClusterNode* peer : peers) {
    client_.send_request({.name = peer->name, .control_address = peer->peer_address}, RevocationsRequest{},
                         std::bind_front(&RevocationPoller::handle_reply, this, peer->name));
  }
}

void RevocationPoller::handle_reply(const std::string& name, const ControlReply::Body& reply) {
  const auto* list = std::get_if<RevocationList>(&reply);
  const Connected handshake = client_.get_handshake_result(name);
  const bool is_trusted = !handshake.peer.key_fingerprint.empty() &&
                          !directory_.get_directory().is_certificate_revoked(handshake.peer);
  if (is_trusted && list != nullptr) votes_.add_list(*list);
  if (is_trusted && is_earlier_release(handshake)) ++earlier_release_count_;
  client_.disconnect_node(name);
  if (++reply_count_ == request_count_) return finish_round();
  const bool is_overdue = read_clock() >= start_time_ + kMaxStartDelay;
  if (!is_ready_ && (is_overdue || (list != nullptr && has_majority(list->entries)))) apply_votes();
}

bool RevocationPoller::has_majority(const std::vector<std::string>& entries) const {
  const bool has_own_vote =
      has_own_list() && std::ranges::equal(entries, directory_.get_directory().get_state().revocations);
  return 2 * (votes_.count_equal_lists(entries) + (has_own_vote ? 1 : 0)) >
         request_count_ + (has_own_list() ? 1 : 0);
}

void RevocationPoller::apply_votes() {
  std::erase_if(unrevoke_times_,
                [this](const auto& entry) { return entry.second + kMaxUnrevokeDelay < start_time_; });
  DirectoryChange change;
  for (const std::string& entry : votes_.select_entries(has_own_list())) {
    if (node_name_.empty() && !entry.starts_with(make_key_revocation(""))) continue;
    if (!directory_.get_directory().get_state().revocations.contains(entry) &&
        !unrevoke_times_.contains(entry))
      change.revocations[entry] = true;
  }
  if (!change.revocations.empty()) {
    log_info("revocations copied from other nodes", {{"entry_count", change.revocations.size()}});
    directory_.apply_change(change);
  }
  // A node without a list cannot tell a lost disk from a new cluster, unless most nodes run and have none.
  const std::size_t running_count = 1 + votes_.count_lists() + earlier_release_count_;
  const bool is_new_cluster = !directory_.has_damaged_file() && 2 * running_count > 1 + request_count_;
  is_complete_ |= is_conclusive() && (request_count_ > 0 || !directory_.has_damaged_file());
  if (is_ready_) return;
  is_ready_ = is_complete_ || is_new_cluster || node_name_.empty();
  if (is_ready_) loop_.cancel_timer(timer_);
  start_callback_(is_ready_);
}

void RevocationPoller::finish_round() {
  loop_.cancel_timer(timer_);
  apply_votes();
  const TimePoint retry_time = is_ready_ ? read_clock() + retry_interval_ : start_time_ + kMaxStartDelay;
  timer_ = loop_.add_timer(is_conclusive() ? read_clock() + kMaxRoundInterval : retry_time,
                           [this] { start_round(); });
  const bool backs_off = is_ready_ && !is_conclusive();
  retry_interval_ = backs_off ? std::min(2 * retry_interval_, kMaxRoundInterval) : kMinRoundInterval;
}

}  // namespace hst

#include "cluster/revocation_poller.h"

#include <random>

#include "support/logging.h"

namespace hst {
namespace {

constexpr std::size_t kMaxRequestCount = 8;  // Bounds the handshakes of a round in a large cluster.
// Below the reply timeout of `hst ctl`, whose requests to a new node wait for the first round.
constexpr Duration kListReplyTimeout = std::chrono::seconds{1};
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
                                   const std::shared_ptr<const Credentials>& credentials, bool has_saved_list,
                                   std::function<void(std::size_t)> round_callback)
    : loop_(loop),
      node_name_(std::move(node_name)),
      directory_(directory),
      credentials_(credentials),
      round_callback_(std::move(round_callback)),
      client_(loop, select_peer_addresses(cluster), kListReplyTimeout, credentials),
      timer_(loop.add_timer(read_clock(), [this] { start_round(); })),
      retry_interval_(kMinRoundInterval),
      is_complete_(has_saved_list) {}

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
  reply_count_ = 0;
  votes_ = {};
  if (peers.empty()) return finish_round();
  client_.set_credentials(credentials_);
  for (const ClusterNode* peer : peers) {
    client_.send_request({.name = peer->name, .control_address = peer->peer_address}, RevocationsRequest{},
                         std::bind_front(&RevocationPoller::handle_reply, this, peer->name));
  }
}

void RevocationPoller::handle_reply(const std::string& name, const ControlReply::Body& reply) {
  const auto* list = std::get_if<RevocationList>(&reply);
  if (list != nullptr && !directory_.get_directory().is_key_revoked(client_.get_key_fingerprint(name)))
    votes_.add_list(*list);
  client_.disconnect_node(name);
  if (++reply_count_ == request_count_) finish_round();
}

void RevocationPoller::finish_round() {
  std::erase_if(unrevoke_times_,
                [this](const auto& entry) { return entry.second + kMaxUnrevokeDelay < start_time_; });
  DirectoryChange change;
  for (const std::string& entry : votes_.select_entries(is_complete_)) {
    if (!directory_.get_directory().get_state().revocations.contains(entry) &&
        !unrevoke_times_.contains(entry))
      change.revocations[entry] = true;
  }
  if (!change.revocations.empty()) {
    log_info("revocations copied from other nodes", {{"entry_count", change.revocations.size()}});
    directory_.apply_change(change);
  }
  const bool is_conclusive = votes_.count_complete_lists() > 0 || votes_.count_lists() == request_count_;
  is_complete_ |= is_conclusive;
  timer_ = loop_.add_timer(read_clock() + (is_conclusive ? kMaxRoundInterval : retry_interval_),
                           [this] { start_round(); });
  retry_interval_ = is_conclusive ? kMinRoundInterval : std::min(2 * retry_interval_, kMaxRoundInterval);
  round_callback_(votes_.count_lists());
}

}  // namespace hst

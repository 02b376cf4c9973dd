#include "cluster/revocation_poller.h"

#include <random>

#include "support/logging.h"

namespace hst {
namespace {

constexpr std::size_t kMaxRequestCount = 8;  // Bounds the handshakes of a round in a large cluster.
// A sample of empty disks may consist of added nodes. So in a large cluster, only a node that asks all others
// can find that none has a list. In a new cluster only the first members do so, and supply the others.
constexpr std::size_t kBootstrapMemberCount = 3;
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
      client_(loop, node_name_.empty() ? cluster : select_peer_addresses(cluster), kListReplyTimeout,
              credentials),
      timer_(loop.add_timer(read_clock(), [this] { start_round(); })),
      retry_interval_(kMinRoundInterval),
      history_(node_name_.empty() || directory.has_saved_revocations() ? StartHistory{}
                                                                       : load_start_history(cluster)),
      may_ignore_earlier_release_(!cluster.settings.is_log_enabled || cluster.etcd),
      copies_overrides_(!node_name_.empty() && !cluster.etcd),
      is_complete_(directory.has_complete_revocations()),
      copies_placement_(copies_overrides_ && !directory.has_saved_revocations()) {}

void RevocationPoller::amend_list(const RevocationsRequest& request, RevocationList& list) const {
  list.is_complete = is_complete_;
  list.is_applied = is_ready_ || directory_.has_saved_revocations();
  const LocalChanges& changes = directory_.get_local_changes();
  list.timestamps = changes.get_revocation_timestamps();
  const bool lists_overrides =
      request.override_digest != 0 && request.override_digest != changes.compute_override_digest();
  if (lists_overrides)
    list.override_versions = changes.list_override_versions(directory_.get_directory().get_state());
  if (lists_overrides || request.lists_directory) list.lifted_entries = changes.list_lifted_entries();
}

std::string_view RevocationPoller::describe_wait() const {
  if (const std::string_view problem = find_empty_list_problem(); !problem.empty()) return problem;
  if (waits_for_earlier_release()) {
    return "nodes of an earlier release cannot supply the list; upgrade one that has its disk, or start "
           "with only a copy of its directory-view.toml in log_directory";
  }
  return may_be_new() ? "a new cluster needs most of its nodes"
                      : "the cluster may have run before, so it counts as new only if all nodes answer";
}

void RevocationPoller::handle_change(const DirectoryChange& change) {
  for (const auto& [entry, is_revoked] : change.revocations) {
    if (!is_revoked) unrevoke_times_[entry] = read_clock();
  }
}

std::vector<const ClusterNode*> RevocationPoller::select_peers() const {
  const bool needs_list = !directory_.has_saved_revocations() && !is_ready_ && !node_name_.empty();
  bool is_bootstrap_member = false;
  std::vector<const ClusterNode*> peers;
  for (const ClusterNode& node : directory_.get_directory().get_state().members) {
    if (node.name != node_name_) {
      peers.push_back(&node);
    } else {
      is_bootstrap_member = peers.size() < kBootstrapMemberCount;
    }
  }
  if (peers.size() <= kMaxRequestCount || (needs_list && (is_bootstrap_member || has_peer_without_list_)))
    return peers;
  std::mt19937 generator{std::random_device{}()};
  std::shuffle(peers.begin(), peers.begin() + kBootstrapMemberCount, generator);
  std::shuffle(peers.begin() + (needs_list ? 1 : 0), peers.end(), generator);
  peers.resize(kMaxRequestCount);
  return peers;
}

void RevocationPoller::start_round() {
  const std::vector<const ClusterNode*> peers = select_peers();
  asks_all_members_ = peers.size() + 1 >= directory_.get_directory().get_state().members.size();
  start_time_ = read_clock();
  peer_names_.clear();
  reply_count_ = 0;
  votes_ = {};
  reports_ = {};
  client_.clear_handshake_results();
  if (peers.empty()) return finish_round();
  if (!is_ready_) timer_ = loop_.add_timer(start_time_ + kMaxStartDelay, [this] { apply_votes(); });
  client_.set_credentials(credentials_);
  const RevocationsRequest request{
      .lists_directory = copies_placement_ && !is_ready_,
      .override_digest = copies_overrides_ ? directory_.get_local_changes().compute_override_digest() : 0};
  for (const ClusterNode* peer : peers) {
    peer_names_.push_back(peer->name);
    const SocketAddress address = node_name_.empty() ? peer->control_address : peer->peer_address;
    client_.send_request({.name = peer->name, .control_address = address}, request,
                         std::bind_front(&RevocationPoller::handle_reply, this, peer->name));
  }
}

void RevocationPoller::handle_reply(const std::string& name, const ControlReply::Body& reply) {
  const auto* list = std::get_if<RevocationList>(&reply);
  if (list != nullptr &&
      !directory_.get_directory().is_certificate_revoked(client_.get_handshake_result(name).peer)) {
    votes_.add_list(*list);
    has_peer_without_list_ |= list->is_applied && !list->is_complete;
    has_serving_peer_ |= list->is_applied;
    if (copies_overrides_) directory_.add_newer_overrides(*list);
    if (list->is_complete || list->is_applied)
      reports_.add_report(name, {.directory = list->directory, .supports_directory_listing = true});
  }
  client_.disconnect_node(name);
  if (++reply_count_ == peer_names_.size()) return finish_round();
  const bool is_overdue = read_clock() >= start_time_ + kMaxStartDelay;
  if (!is_ready_ && (is_overdue || (list != nullptr && has_majority(list->entries)))) apply_votes();
}

bool RevocationPoller::is_conclusive() const {
  return votes_.count_complete_lists() > 0 ||
         (asks_all_members_ && votes_.count_lists() == peer_names_.size() &&
          find_empty_list_problem().empty());
}

std::string_view RevocationPoller::find_empty_list_problem() const {
  if (node_name_.empty() || is_ready_ || directory_.has_saved_revocations()) return {};
  if (!directory_.has_revocation_list()) return "the directory is unavailable or invalid";
  if (!has_serving_peer_ && history_.has_only_unlisted_nodes(directory_.get_directory())) {
    return "no member has served before, but other nodes have, whose accounts would start empty; list those "
           "until they are drained, or delete credentials/nodes/*.started to create a new cluster";
  }
  return {};
}

bool RevocationPoller::may_be_new() const {
  return !directory_.has_damaged_file() && (history_.is_first_start_likely() || has_serving_peer_);
}

bool RevocationPoller::waits_for_earlier_release() const {
  return !may_ignore_earlier_release_ && !may_be_new() && count_running_peers(/*is_earlier=*/true) > 0;
}

std::size_t RevocationPoller::count_running_peers(bool is_earlier) const {
  return std::ranges::count_if(peer_names_, [&](const std::string& name) {
    const Connected handshake = client_.get_handshake_result(name);
    return !handshake.peer.key_fingerprint.empty() && is_earlier_release(handshake) == is_earlier &&
           !directory_.get_directory().is_certificate_revoked(handshake.peer);
  });
}

bool RevocationPoller::is_new_cluster() const {
  // The handshakes with all members of a large cluster can take longer than kMaxStartDelay.
  if (peer_names_.size() > kMaxRequestCount && reply_count_ < peer_names_.size()) return false;
  // A node that runs without answering may have a list, and not know this member yet.
  if (directory_.has_damaged_file() || count_running_peers(/*is_earlier=*/false) > votes_.count_lists())
    return false;
  if (waits_for_earlier_release() || !find_empty_list_problem().empty()) return false;
  // The absent nodes may have the list, and these empty disks may have replaced others.
  if (!may_be_new() && count_running_peers(/*is_earlier=*/true) == 0) return false;
  const std::size_t running_count =
      count_running_peers(/*is_earlier=*/true) + (asks_all_members_ ? votes_.count_lists() : 0);
  return 2 * (running_count + 1) > peer_names_.size() + 1;
}

void RevocationPoller::add_missing_placement(DirectoryChange& change) const {
  const DirectoryState& own_state = directory_.get_directory().get_state();
  const DirectoryState state = reports_.select_state({});
  for (const std::string& name : state.drain_marks) {
    if (!own_state.drain_marks.contains(name)) change.drain_marks[name] = true;
  }
  for (const auto& [account, gateway] : state.overrides) {
    const auto entry = own_state.overrides.find(account);
    if (directory_.get_local_changes().has_override_command(account)) continue;
    if (entry == own_state.overrides.end() || entry->second != gateway) change.overrides[account] = gateway;
  }
}

void RevocationPoller::update_readiness() {
  const bool was_complete = is_complete_;
  is_complete_ |= is_conclusive() && (!peer_names_.empty() || !directory_.has_damaged_file());
  if (is_ready_) {
    if (is_complete_ && !was_complete && !node_name_.empty()) directory_.confirm_revocations(is_complete_);
    return;
  }
  has_peer_without_list_ |= count_running_peers(/*is_earlier=*/true) > 0;
  is_ready_ = is_complete_ || directory_.has_saved_revocations() || node_name_.empty() || is_new_cluster();
  // The other members of a new, large cluster wait for this list.
  is_complete_ |=
      is_ready_ && peer_names_.size() > kMaxRequestCount && count_running_peers(/*is_earlier=*/true) == 0;
  if (is_ready_) loop_.cancel_timer(timer_);
  if (is_ready_ && !node_name_.empty() && !directory_.has_complete_revocations())
    directory_.confirm_revocations(is_complete_);
  // Refusing them from the start would delay the repair of every replaced disk.
  refuses_peers_ =
      !is_ready_ && (refuses_peers_ || (!may_be_new() && read_clock() >= creation_time_ + kListReplyTimeout));
  start_callback_(is_ready_);
}

bool RevocationPoller::has_majority(const std::vector<std::string>& entries) const {
  const bool has_own_vote =
      has_own_list() && std::ranges::equal(entries, directory_.get_directory().get_state().revocations);
  return 2 * (votes_.count_equal_lists(entries) + (has_own_vote ? 1 : 0)) >
         peer_names_.size() + (has_own_list() ? 1 : 0);
}

void RevocationPoller::copy_revocations() {
  const auto& own_entries = directory_.get_directory().get_state().revocations;
  std::map<std::string, RevocationCommand> commands = votes_.select_missed_commands(
      {.entries = {own_entries.begin(), own_entries.end()},
       .timestamps = directory_.get_local_changes().get_revocation_timestamps()},
      has_own_list(), peer_names_.size());
  std::erase_if(commands, [this](const auto& item) {
    const auto& [entry, command] = item;
    if (!command.is_revoked) return node_name_.empty() || !directory_.may_copy_unrevoke(entry);
    return (node_name_.empty() && !entry.starts_with(make_key_revocation(""))) ||
           unrevoke_times_.contains(entry);
  });
  if (commands.empty()) return;
  const std::size_t revoke_count =
      std::ranges::count_if(commands, [](const auto& item) { return item.second.is_revoked; });
  if (revoke_count > 0) log_info("revocations copied from other nodes", {{"entry_count", revoke_count}});
  if (revoke_count < commands.size())
    log_info("unrevoke commands copied from other nodes", {{"entry_count", commands.size() - revoke_count}});
  directory_.add_copied_commands(commands);
}

void RevocationPoller::apply_votes() {
  std::erase_if(unrevoke_times_,
                [this](const auto& entry) { return entry.second + kMaxUnrevokeDelay < start_time_; });
  if (copies_placement_ && !is_ready_) directory_.add_lifted_entries(votes_.select_lifted_entries());
  copy_revocations();
  DirectoryChange change;
  if (copies_placement_ && !is_ready_) add_missing_placement(change);
  if (change != DirectoryChange{}) directory_.apply_change(change);
  update_readiness();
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

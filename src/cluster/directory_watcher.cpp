#include "cluster/directory_watcher.h"

#include <algorithm>

#include "cluster/etcd_cache.h"
#include "cluster/etcd_store.h"
#include "cluster/file_store.h"
#include "cluster/operator_store.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/temporary_files.h"

namespace hst {
namespace {

constexpr Duration kExpiryRetryInterval = std::chrono::seconds{2};
// Beside the view file. While it exists, the other files are no evidence that the node knows the revocations.
constexpr const char* kUnknownRevocationsFile = "revocations-unknown";
// While it exists, the node serves with a list that may lack the entries of a node that it has never reached.
constexpr const char* kIncompleteRevocationsFile = "revocations-incomplete";

// The store's watcher logs an outage.
std::optional<DirectoryState> try_load_state(DirectoryStore& store) try {
  return store.load_state();
} catch (const std::exception&) {
  return std::nullopt;
}

// The store's watcher logs an invalid file.
std::optional<DirectoryState> load_directory_file_if_valid(const std::filesystem::path& path) try {
  return load_directory_file(path);
} catch (const std::exception&) {
  return std::nullopt;
}

// Returns the error message, which is empty on success.
std::string try_save(const std::function<void()>& save_files) try {
  save_files();
  return {};
} catch (const std::exception& error) {
  log_error("cannot save the drain marks and overrides for the next start", {{"error", error.what()}});
  return error.what();
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(EventLoop& loop, const ClusterConfig& cluster,
                                   std::filesystem::path view_file, std::function<void()> change_callback,
                                   const ClusterNode* node)
    : loop_(loop),
      directory_file_(cluster.etcd ? "" : cluster.directory_file),
      view_file_(std::move(view_file)),
      has_log_(cluster.settings.is_log_enabled),
      stored_state_{.members = cluster.nodes},
      store_(view_file_.empty() ? std::make_unique<OperatorStore>(cluster) : open_directory_store(cluster)),
      expiry_store_(open_directory_store(cluster)) {
  if (node != nullptr) remove_abandoned_temporary_files(view_file_.parent_path());
  if (!directory_file_.empty()) {
    std::optional<DirectoryState> state = load_directory_file_if_valid(directory_file_);
    restore_local_changes(state.value_or(DirectoryState{}));
    if (node != nullptr) {
      import_etcd_revocations();
      check_saved_revocations();
      discard_etcd_cache();
    }
    merge_directory_file(std::move(state));
  } else {
    // With etcd, earlier releases did not remove an unrevoked entry from the view file.
    if (node == nullptr || !is_etcd_cache_newer(view_file_)) restore_local_changes({});
    if (node != nullptr) {
      address_filter_.emplace(*node, cluster.nodes);
      restore_etcd_cache(*node);
      if (cluster.etcd && stored_state_.has_published_members)
        store_ =
            std::make_unique<EtcdStore>(*cluster.etcd, stored_state_.members, /*has_published_members=*/true);
      check_saved_revocations();
    }
    merge_etcd_state();
  }
  update_view();
  change_callback_ = std::move(change_callback);
  watcher_ = std::jthread([this](const std::stop_token& stop) {
    store_->watch_state(stop, [this](DirectoryState state) {
      post_to_loop([this, state = std::move(state)]() mutable { handle_stored_state(std::move(state)); });
    });
  });
}

void DirectoryWatcher::apply_change(const DirectoryChange& change, SaveCallback callback) {
  if (callback) save_callbacks_.push_back(std::move(callback));
  if (!directory_file_.empty()) {
    local_changes_.add_change(change);
    update_view();
    return reload_directory_file();
  }
  pending_changes_.add_change(change, read_clock());
  merge_etcd_state();
  update_etcd_cache();
  schedule_expiry({});
}

void DirectoryWatcher::restore_local_changes(const DirectoryState& stored) try {
  local_changes_ = saved_changes_ = LocalChanges::load_file(view_file_, directory_file_, stored);
} catch (const std::exception& error) {
  has_damaged_file_ = true;
  log_warning("ignoring the saved drain marks, overrides and revocations", {{"error", error.what()}});
}

// It must precede every other write to the directory.
void DirectoryWatcher::check_saved_revocations() {
  const std::filesystem::path directory = view_file_.parent_path();
  std::error_code error;  // An absent directory has no entries.
  if (exists(directory / kUnknownRevocationsFile, error)) return;
  // A new volume can have other files. A node without changes has only those of its log.
  const auto is_own_file = [this](const std::filesystem::path& path) {
    return path.filename() == view_file_.filename() || path.extension() == ".segment" ||
           path.filename().string().starts_with("owner-");
  };
  has_saved_revocations_ =
      !has_damaged_file_ &&
      (has_etcd_cache(directory) ||
       std::ranges::any_of(std::filesystem::directory_iterator{directory, error}, is_own_file));
  has_complete_revocations_ =
      has_saved_revocations_ && !exists(directory / kIncompleteRevocationsFile, error);
  if (has_saved_revocations_) return;
  try_save([&] {
    using std::filesystem::perms;
    // The log keeps the mode of a directory that exists.
    if (create_directories(directory))
      permissions(directory, perms::group_write | perms::others_all, std::filesystem::perm_options::remove);
    write_file_atomically(directory / kUnknownRevocationsFile, "");
  });
}

void DirectoryWatcher::confirm_revocations(bool is_complete) {
  worker_.post_task([path = view_file_, changes = local_changes_, has_log = has_log_, is_complete] {
    try_save([&] {
      changes.save_file(path, /*must_exist=*/!has_log);  // Otherwise the disk would look empty.
      if (is_complete) {
        remove(path.parent_path() / kIncompleteRevocationsFile);
      } else {
        write_file_atomically(path.parent_path() / kIncompleteRevocationsFile, "");
      }
      remove(path.parent_path() / kUnknownRevocationsFile);
    });
  });
}

bool DirectoryWatcher::may_copy_unrevoke(const std::string& entry) const {
  if (directory_file_.empty()) return false;
  return !directory_.get_state().revocations.contains(entry) ||
         (has_revocation_list_ && !stored_state_.revocations.contains(entry));
}

void DirectoryWatcher::add_copied_commands(const std::map<std::string, RevocationCommand>& commands) {
  DirectoryChange etcd_change;
  for (const auto& [entry, command] : commands) {
    if (directory_file_.empty()) {
      etcd_change.revocations[entry] = command.is_revoked;
    } else {
      local_changes_.add_copied_command(entry, command);
    }
  }
  apply_change(etcd_change);
}

void DirectoryWatcher::add_lifted_entries(const std::map<std::string, RevisionRange>& entries) {
  if (entries.empty()) return;
  for (const auto& [key, revisions] : entries) local_changes_.add_lifted_entry(key, revisions);
  local_changes_.reapply_lifts(stored_state_);
  apply_change({});
}

void DirectoryWatcher::add_newer_overrides(const RevocationList& list) {
  const std::size_t count = local_changes_.add_newer_overrides(list, directory_.get_state());
  if (count == 0) return;
  log_info("overrides copied from another node", {{"account_count", count}});
  apply_change({});
}

void DirectoryWatcher::merge_etcd_state() {
  DirectoryState kept;
  kept.apply_change(local_changes_.get_change());
  // A change that the stored state includes still lifts a kept revocation, but not one of that state.
  pending_changes_.apply_revocations(kept);
  pending_changes_.remove_reported_changes(stored_state_);
  kept.revocations.insert(stored_state_.revocations.begin(), stored_state_.revocations.end());
  pending_changes_.apply_changes(kept);
  local_changes_ = {};
  local_changes_.add_revocations(kept);
  update_view();
}

void DirectoryWatcher::schedule_expiry(TimePoint earliest_time) {
  const TimePoint expiry = pending_changes_.get_next_expiry();
  if (expiry == kNever || std::exchange(is_expiry_scheduled_, true)) return;
  expiry_timer_ = loop_.add_timer(std::max(expiry, earliest_time), [this] { check_expired_changes(); });
}

void DirectoryWatcher::check_expired_changes() {
  expiry_worker_.post_task([this, start_time = read_clock()] {
    post_to_loop([this, start_time, state = try_load_state(*expiry_store_)]() mutable {
      if (state) {  // Each store has its own default.
        state->members = stored_state_.members;
        state->has_published_members = stored_state_.has_published_members;
      }
      if (state == stored_state_) {
        pending_changes_.remove_expired_changes(start_time);
        merge_etcd_state();
        update_etcd_cache();
      }
      is_expiry_scheduled_ = false;
      schedule_expiry(read_clock() + kExpiryRetryInterval);
    });
  });
}

// With etcd, earlier releases saved the revocations only in the copy of etcd. It may be out of date, but
// the modification times cannot prove that, since a copy of the directory resets them.
void DirectoryWatcher::import_etcd_revocations() try {
  if (!has_etcd_cache(view_file_.parent_path())) return;
  for (const std::string& entry : load_cached_directory(view_file_.parent_path()).revocations)
    local_changes_.add_copied_command(entry, {.is_revoked = true});
} catch (const std::exception& error) {
  has_damaged_file_ = true;
  log_warning("ignoring the saved copy of the directory", {{"error", error.what()}});
}

// It would be out of date at a return to etcd. The view file gets the revocations first.
void DirectoryWatcher::discard_etcd_cache() {
  if (!has_etcd_cache(view_file_.parent_path())) return;
  try_save([this] {
    local_changes_.save_file(view_file_, /*must_exist=*/true);
    remove_etcd_cache(view_file_.parent_path());
  });
}

void DirectoryWatcher::restore_etcd_cache(const ClusterNode& node) try {
  std::optional<DirectoryState> state = load_etcd_cache(view_file_.parent_path());
  if (!state) return;
  const auto own_entry = std::ranges::find(state->members, node.name, &ClusterNode::name);
  if (own_entry == state->members.end()) {
    unlisted_node_ = node;  // It may have been published since.
  } else {
    // A Server keeps its first role, and the saved one precedes any change during the node's absence.
    own_entry->role = node.role;
  }
  set_stored_state(*std::move(state));
} catch (const std::exception& error) {
  has_damaged_file_ = true;
  log_warning("ignoring the saved copy of the directory", {{"error", error.what()}});
}

void DirectoryWatcher::update_etcd_cache() {
  if (view_file_.empty()) return;
  DirectoryState state = directory_.get_state();
  state.members = stored_state_.members;  // The filtered ones may lack addresses.
  state.has_published_members = stored_state_.has_published_members;
  // The view file carries the revocations from one kind of store to the other.
  start_save([path = view_file_, changes = local_changes_, state = std::move(state)] {
    changes.save_file(path);
    save_etcd_cache(path.parent_path(), state);
  });
}

void DirectoryWatcher::post_to_loop(std::function<void()> task) {
  loop_.post([lifetime = std::weak_ptr{lifetime_}, task = std::move(task)] {
    if (!lifetime.expired()) task();
  });
}

void DirectoryWatcher::handle_stored_state(DirectoryState state) {
  if (!directory_file_.empty()) {
    stored_state_.members = std::move(state.members);
    return reload_directory_file();
  }
  unlisted_node_.reset();
  set_stored_state(std::move(state));
  merge_etcd_state();
  update_etcd_cache();
}

void DirectoryWatcher::set_stored_state(DirectoryState state) {
  // The first list can be empty, and then changes nothing else in the view.
  if (!has_revocation_list_ && change_callback_) post_to_loop(change_callback_);
  stored_state_ = std::move(state);
  has_revocation_list_ = true;
}

// Only the worker's latest read counts, so no older content follows a newer one or a local change.
void DirectoryWatcher::reload_directory_file() {
  worker_.post_task([this, reload_number = ++reload_count_] {
    post_to_loop([this, reload_number, state = load_directory_file_if_valid(directory_file_)] {
      if (reload_number == reload_count_) merge_directory_file(state);
    });
  });
}

void DirectoryWatcher::merge_directory_file(std::optional<DirectoryState> state) {
  if (state) {
    state->members = std::move(stored_state_.members);
    set_stored_state(*std::move(state));
    local_changes_.reapply_lifts(stored_state_);
    local_changes_.add_revocations(stored_state_);
    local_changes_.remove_superseded(stored_state_);
  }
  update_view();
  if (local_changes_ != saved_changes_ || !save_callbacks_.empty()) save_local_changes();
}

void DirectoryWatcher::save_local_changes() {
  saved_changes_ = local_changes_;
  // The shared file has made them durable, so a full or failed disk must not fail the node's drain.
  if (local_changes_.is_redundant()) {
    for (SaveCallback& callback : save_callbacks_)
      callback = [callback](const std::string&) { callback({}); };
  }
  start_save([path = view_file_, changes = local_changes_] { changes.save_file(path); });
}

void DirectoryWatcher::start_save(std::function<void()> save_files) {
  worker_.post_task([this, save = std::move(save_files), callbacks = std::exchange(save_callbacks_, {})] {
    post_to_loop([callbacks, error = try_save(save)] {
      for (const SaveCallback& callback : callbacks) callback(error);
    });
  });
}

void DirectoryWatcher::update_view() {
  DirectoryState state{{}, stored_state_.drain_marks, stored_state_.overrides, stored_state_.revocations};
  state.apply_change(local_changes_.get_change());
  pending_changes_.apply_changes(state);
  // One change arrives several times, and a copy of a large cluster's members takes a millisecond.
  const auto& [members, drain_marks, overrides, revocations, revision, has_published_members] =
      directory_.get_state();
  const auto has_host_name = [](const ClusterNode& node) { return !node.named_addresses.empty(); };
  if (std::tie(drain_marks, overrides, revocations, members) ==
          std::tie(state.drain_marks, state.overrides, state.revocations, stored_state_.members) &&
      std::ranges::none_of(members, has_host_name)) {
    return;
  }
  state.members = stored_state_.members;
  if (address_filter_) address_filter_->filter_members(state.members);
  if (unlisted_node_) state.members.push_back(*unlisted_node_);
  addresses_.update_nodes(state.members);
  if (state == directory_.get_state()) return;
  // A drain needs its targets' current addresses, and a node that returns to service may have a new one.
  if (change_callback_ && state.drain_marks != directory_.get_state().drain_marks) refresh_addresses();
  directory_ = Directory{std::move(state)};
  if (change_callback_) change_callback_();
}

}  // namespace hst

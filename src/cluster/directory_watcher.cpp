#include "cluster/directory_watcher.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <bit>

#include "cluster/control_client.h"
#include "metadata/sqlite_database.h"
#include "metadata/threaded_store.h"
#include "support/command_line.h"
#include "support/errors.h"
#include "support/logging.h"
#include "support/temporary_files.h"

namespace hst {
namespace {

OwnedDescriptor lock_log_directory(const std::filesystem::path& path) {
  using std::filesystem::perms;
  // The log keeps the mode of a directory that exists.
  if (std::error_code error; create_directories(path, error))
    permissions(path, perms::group_write | perms::others_all, std::filesystem::perm_options::remove);
  else if (error)
    throw Error(ErrorKind::kStorage, fmt::format("cannot create {}: {}", path.string(), error.message()));
  OwnedDescriptor lock = open_descriptor(path / "view.lock", O_RDONLY | O_CREAT);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) throw_from_errno("cannot lock " + path.string());
  throw Error(ErrorKind::kStorage,
              fmt::format("log_directory {} is in use by a running node", path.string()));
}

std::vector<std::string> list_prefixes(const std::string& account) {
  std::vector<std::string> prefixes = controller::list_tool_prefixes();
  if (account.empty()) return prefixes;
  prefixes.push_back(controller::make_key(controller::kOverridePrefix, escape_account(account)));
  prefixes.push_back(controller::make_key(controller::kRevocationPrefix, make_account_revocation(account)));
  return prefixes;
}

// The records lack the settings that only the node itself uses.
void copy_local_settings(const ClusterNode& source, ClusterNode& member) {
  member.listen_address = source.listen_address;
  member.metrics_address = source.metrics_address;
  member.log_directory = source.log_directory;
  member.socket_type = source.socket_type;
  member.controller_link_address = source.controller_link_address;
}

// It blocks, so only a process that does not serve yet calls it.
void resolve_unknown_names(std::vector<ClusterNode>& members) {
  for (ClusterNode& member : members) {
    for (const auto& [kind, address] : member.named_addresses) {
      if (address.addresses.empty())
        member.set_named_address(kind, {address.text, try_resolve_addresses(address.text)});
    }
  }
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(EventLoop& loop, const ClusterConfig& cluster, Config config)
    : loop_(loop),
      config_(std::move(config)),
      controllers_(cluster.require_controllers()),
      published_members_(cluster.nodes),
      address_filter_(config_.node != nullptr ? MemberAddressFilter{*config_.node, cluster.nodes}
                                              : MemberAddressFilter{cluster.nodes}),
      endpoint_(controller::configure_endpoint({.credentials = config_.credentials}), read_clock()),
      driver_(loop, endpoint_,
              config_.node != nullptr && config_.node->controller_link_address
                  ? SocketConfig{.bind_address = *config_.node->controller_link_address}
                  : make_client_socket_config(controllers_),
              [this](const Event& event) { run_task([&] { client_->handle_event(event); }); }) {
  member_addresses_.update_nodes(published_members_);  // The cluster file's names are resolved already.
  controller_addresses_.update_nodes(controllers_);
  std::vector<controller::ControllerAddress> addresses;
  for (const ClusterNode& node : controllers_) addresses.push_back({node.name, node.control_address});
  config_.node == nullptr ? start_tool_client(std::move(addresses)) : start_node_client(std::move(addresses));
}

void DirectoryWatcher::start_tool_client(std::vector<controller::ControllerAddress> addresses) {
  controller::ControllerClientConfig config{
      .controllers = std::move(addresses),
      .subscription = {.prefixes = list_prefixes(config_.account), .cursor = config_.cursor},
      .update_callback =
          [this](const controller::RecordMap& changes) {
            apply_changes(changes);
            if (config_.record_callback) config_.record_callback(changes);
          },
      .status_callback = config_.status_callback};
  std::ranges::copy(config_.extra_prefixes, std::back_inserter(config.subscription.prefixes));
  run_task([&] { client_ = &tool_client_.emplace(std::move(config), endpoint_, timers_); });
}

void DirectoryWatcher::start_node_client(std::vector<controller::ControllerAddress> addresses) {
  controller::NodeClientConfig config{
      .controllers = std::move(addresses),
      .name = config_.node->name,
      .program_version = std::string{get_program_version()},
      .saved = open_view(),
      .apply_callback = std::bind_front(&DirectoryWatcher::apply_changes, this),
      .wake_callback = [this] { post_to_loop([] {}); }};
  if (config.saved.view.records.empty() && config_.read_released_directory)
    config.released_view = config_.read_released_directory();
  run_task([&] {
    client_ = &node_client_.emplace(std::move(config), endpoint_, *view_store_, timers_).get_client();
  });
  log_records_ = std::make_shared<controller::NodeLogRecords>(*node_client_);
  span_records_ = std::make_shared<controller::NodeSpanRecords>(*node_client_);
}

// The controller has everything that an unreadable view had, unless its own store is lost too.
controller::SavedView DirectoryWatcher::open_view() {
  view_lock_ = lock_log_directory(config_.node->log_directory);
  remove_abandoned_temporary_files(config_.node->log_directory);
  const std::filesystem::path path = config_.node->log_directory / controller::kViewFileName;
  std::array<std::uint8_t, sizeof(std::uint64_t)> incarnation{};
  fill_random(incarnation);
  const auto open_file = [&] {
    std::unique_ptr<MetadataDatabase> database = open_sqlite_database(path);
    controller::SavedView saved =
        controller::open_saved_view(*database, std::bit_cast<std::uint64_t>(incarnation));
    controller::DirectoryDecoder decoder;
    DirectoryChange change = decoder.decode_changes(saved.view.records);
    decoder_ = std::move(decoder);
    if (change.members) published_members_ = *std::exchange(change.members, std::nullopt);
    directory_.apply_change(change);
    view_store_ = std::make_unique<ThreadedStore>(std::move(database),
                                                  std::bind_front(&DirectoryWatcher::post_to_loop, this));
    return saved;
  };
  controller::SavedView saved;
  try {
    saved = open_file();
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kSystem) throw;
    log_warning("setting the saved directory aside", {{"path", path.string()}, {"error", error.what()}});
    for (const char* suffix : {"-journal", ""}) {
      std::error_code absence;
      std::filesystem::rename(path.string() + suffix, path.string() + ".damaged" + suffix, absence);
    }
    saved = open_file();
  }
  return saved;
}

void DirectoryWatcher::post_to_loop(std::function<void()> task) {
  loop_.post(
      [this, lifetime = std::weak_ptr{lifetime_}, task = std::move(task)] {
        if (!lifetime.expired()) run_task(task);
      },
      "directory");
}

void DirectoryWatcher::run_task(const std::function<void()>& task) {
  endpoint_.advance_time(read_clock());
  task();
  loop_.cancel_timer(timer_);
  timer_ = loop_.add_timer(
      timers_.get_next_deadline(), [this] { run_task([this] { timers_.run_due_timers(); }); }, "directory");
}

void DirectoryWatcher::send_command(controller::Command command, Duration timeout,
                                    controller::ControllerClient::ResultCallback callback) {
  run_task([&] { client_->send_command(std::move(command), timeout, std::move(callback)); });
}

void DirectoryWatcher::close_links() {
  run_task([this] { client_->close_links(); });
}

void DirectoryWatcher::refresh_addresses() {
  member_addresses_.request_refresh();
  controller_addresses_.request_refresh();
}

bool DirectoryWatcher::apply_changes(const controller::RecordMap& changes) {
  DirectoryChange change = decoder_.decode_changes(changes);
  if (change.members) published_members_ = *std::move(change.members);
  if (change.members || !is_fresh_) change.members = resolve_members();
  // A drain needs its targets' current addresses, and a node that returns to service may have a new one.
  if (is_fresh_ && !change.drain_marks.empty()) member_addresses_.request_refresh();
  is_fresh_ = true;
  directory_.apply_change(change);
  return config_.change_callback && config_.change_callback(change);
}

std::vector<ClusterNode> DirectoryWatcher::resolve_members() {
  std::vector<ClusterNode> members = published_members_;
  address_filter_.filter_members(members);
  member_addresses_.update_nodes(members);
  if (!is_fresh_) {
    resolve_unknown_names(members);
    member_addresses_.update_nodes(members);
  }
  for (ClusterNode& member : members) {
    if (config_.node != nullptr && member.name == config_.node->name)
      copy_local_settings(*config_.node, member);
  }
  return members;
}

void DirectoryWatcher::update_member_addresses() {
  if (!is_fresh_) return;
  const DirectoryChange change{.members = resolve_members()};
  if (change.members == directory_.get_state().members) return;
  directory_.apply_change(change);
  if (config_.change_callback) config_.change_callback(change);
}

void DirectoryWatcher::update_controller_addresses() {
  controller_addresses_.update_nodes(controllers_);
  for (std::size_t index = 0; index < controllers_.size(); ++index)
    client_->set_address(index, controllers_[index].control_address);
}

}  // namespace hst

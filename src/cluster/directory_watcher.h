#pragma once

#include "cluster/member_address_filter.h"
#include "controller/node_log_records.h"
#include "controller/node_span_records.h"
#include "hst/address_watcher.h"
#include "hst/cluster_file.h"
#include "hst/event_loop.h"
#include "support/files.h"

namespace hst {

// Follows the controller's directory on an event loop, for a node or a tool. It has a socket of its own,
// because a node binds its port only once it has the directory.
class DirectoryWatcher {
 public:
  struct Config {
    std::shared_ptr<const Credentials> credentials;
    // For a node, its entry in the cluster file. Its view is then saved in its log_directory.
    const ClusterNode* node = nullptr;
    // Runs if that view is empty. See controller::Subscribe::released_digest.
    std::function<ImportedEntries()> read_released_directory;
    // A tool gets the members, their drain marks, the revoked keys, and the entries of this account.
    std::string account;
    // Runs on the loop after each change of get_directory(), from the first fresh read on. Returns whether
    // an override in it concerns an account with sessions in this process.
    std::function<bool(const DirectoryChange&)> change_callback;
    // A tool also gets the private records with these prefixes, such as controller::kLogPrefix.
    std::vector<std::string> extra_prefixes;
    controller::CursorSummary cursor;  // For a consumer.
    // Runs for a tool after each update, with all changed records. An empty value is a deletion.
    std::function<void(const controller::RecordMap&)> record_callback;
    std::function<void(const controller::StatusAnswer&)> status_callback;  // For an operator.
  };

  // For a node, it waits for the disk. Throws Error, also if `cluster` has no controller.
  DirectoryWatcher(EventLoop& loop, const ClusterConfig& cluster, Config config);
  ~DirectoryWatcher() { loop_.cancel_timer(timer_); }
  DirectoryWatcher(const DirectoryWatcher&) = delete;
  DirectoryWatcher& operator=(const DirectoryWatcher&) = delete;

  // Whether get_directory() has been current at some time since the construction.
  bool is_fresh() const { return is_fresh_; }
  // Valid until the next change: keep node names across callbacks, not pointers.
  const Directory& get_directory() const { return directory_; }
  bool is_removed_node(std::string_view name) const { return decoder_.is_removed(name); }
  const controller::ControllerClient& get_client() const { return *client_; }
  std::vector<std::uint64_t> take_passed_logs() { return client_->take_passed_logs(); }
  // These three are only for a node.
  controller::NodeClient& get_node_client() { return *node_client_; }
  std::shared_ptr<LogRecordStore> get_log_records() { return log_records_; }
  std::shared_ptr<SpanRecordStore> get_span_records() { return span_records_; }

  // As in ControllerClient. Only the records of such a read list every log that can have committed.
  void request_verified_read(std::function<void()> callback) {
    run_task([&] { client_->request_verified_read(std::move(callback)); });
  }
  void send_message(const controller::Message& message) {
    run_task([&] { client_->send_message(message); });
  }
  void send_command(controller::Command command, Duration timeout,
                    controller::ControllerClient::ResultCallback callback);
  // Run one more iteration of the loop, so that the controllers learn of it.
  void close_links();
  void set_credentials(std::shared_ptr<const Credentials> credentials) {
    endpoint_.set_credentials(std::move(credentials));
  }
  // Resolves the host names now, in the background.
  void refresh_addresses();

 private:
  void start_tool_client(std::vector<controller::ControllerAddress> addresses);
  void start_node_client(std::vector<controller::ControllerAddress> addresses);
  controller::SavedView open_view();
  // Thread-safe. `task` does not run after this object's destruction.
  void post_to_loop(std::function<void()> task);
  // Gives the endpoint the time before `task`, and schedules `timers_` after it.
  void run_task(const std::function<void()>& task);
  bool apply_changes(const controller::RecordMap& changes);
  // `published_members_` with their current addresses.
  std::vector<ClusterNode> resolve_members();
  void update_member_addresses();
  void update_controller_addresses();

  EventLoop& loop_;
  const Config config_;
  std::vector<ClusterNode> controllers_;
  std::vector<ClusterNode> published_members_;
  MemberAddressFilter address_filter_;
  controller::DirectoryDecoder decoder_;
  Directory directory_{{}};
  bool is_fresh_ = false;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  server::TimerQueue timers_{read_clock};
  TimerId timer_;
  Endpoint endpoint_;
  UdpDriver driver_;
  // Only a node has the next four.
  OwnedDescriptor view_lock_;
  std::unique_ptr<MetadataStore> view_store_;
  std::optional<controller::NodeClient> node_client_;
  std::shared_ptr<controller::NodeLogRecords> log_records_;
  std::shared_ptr<controller::NodeSpanRecords> span_records_;
  std::optional<controller::ControllerClient> tool_client_;
  controller::ControllerClient* client_ = nullptr;  // The node's or the tool's.
  AddressWatcher member_addresses_{[this] { post_to_loop([this] { update_member_addresses(); }); }};
  AddressWatcher controller_addresses_{[this] { post_to_loop([this] { update_controller_addresses(); }); }};
};

}  // namespace hst

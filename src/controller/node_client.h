#pragma once

#include "controller/controller_client.h"
#include "controller/view_saver.h"

namespace hst::controller {

struct NodeClientConfig {
  std::vector<ControllerAddress> controllers;
  std::string name;
  std::string program_version;
  SavedView saved;
  ImportedEntries released_view;  // See Subscribe::released_digest.
  // As in ViewSaver::Config. The first call follows a fresh read.
  std::function<bool(const RecordMap& changes)> apply_callback;
  // Runs when a call from outside the driver's events and timers has sent a message or set a timer.
  std::function<void()> wake_callback = [] {};
};

// A node's side of the controller, without I/O: it registers the process, saves the view, and repeats the
// node's requests.
class NodeClient {
 public:
  using RecordListener = std::function<void(const RecordMap& records)>;

  // `store` has the saved view. The requirements are those of ControllerClient and ViewSaver.
  NodeClient(NodeClientConfig config, Endpoint& endpoint, MetadataStore& store, server::TimerQueue& timers);

  ControllerClient& get_client() { return client_; }
  const ControllerClient& get_client() const { return client_; }
  server::TimerQueue& get_timers() const { return timers_; }
  const std::string& get_name() const { return name_; }
  // The private records that are on the disk. A node votes, takes entries and releases copies only by these.
  const View& get_saved_view() const { return saved_view_; }
  // Whether get_saved_view() includes this process's fresh read.
  bool is_saved_view_fresh() const { return is_saved_view_fresh_; }
  // `listener` runs after each update of get_saved_view(), with the private records that have changed. It
  // must stay valid as long as this object gets events.
  void add_save_listener(RecordListener listener) { save_listeners_.push_back(std::move(listener)); }
  // Likewise, with all changed records, when the node acts on an update, which may be unsaved.
  void add_apply_listener(RecordListener listener) { apply_listeners_.push_back(std::move(listener)); }
  // Of that update. The default precedes this process's fresh read.
  const Version& get_applied_version() const { return applied_version_; }
  // Likewise, for each update of the client's view, with all changed records.
  void add_update_listener(RecordListener listener) { update_listeners_.push_back(std::move(listener)); }
  // Likewise, for the answers to LookUpRecords.
  void add_lookup_listener(RecordListener listener) { lookup_listeners_.push_back(std::move(listener)); }

  // Call it after a direct use of get_client() or get_timers(), except in a listener or a timer.
  void wake_driver() const { wake_callback_(); }
  // Sends `request` now, in each later subscription and every second, until it is cancelled or another one
  // has the same `key`.
  void submit_request(const std::string& key, Request request);
  void cancel_request(const std::string& key) { requests_.erase(key); }
  // Null if none is pending.
  const Request* find_request(const std::string& key) const;

 private:
  void handle_update(RecordMap changes);
  void handle_save(const RecordMap& changes, const Version& version);
  void send_requests();

  const std::string name_;
  const std::function<void()> wake_callback_;
  server::TimerQueue& timers_;
  View saved_view_;
  bool is_saved_view_fresh_ = false;
  std::vector<RecordListener> save_listeners_;
  Version applied_version_;
  std::vector<RecordListener> apply_listeners_;
  std::vector<RecordListener> update_listeners_;
  std::vector<RecordListener> lookup_listeners_;
  std::map<std::string, Request> requests_;
  std::uint64_t subscription_id_ = 0;  // Of the last update.
  server::Timer repeat_timer_{timers_, [this] { send_requests(); }};
  ViewSaver saver_;
  ControllerClient client_;
};

}  // namespace hst::controller

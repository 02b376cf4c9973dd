#pragma once

#include <list>

#include "controller/cluster_state.h"
#include "controller/message_channel.h"
#include "server/timer.h"

namespace hst::controller {

// A controller's side of a link.
struct ClientLink {
  enum class ViewTrust : std::uint8_t { kByTags, kRejected, kByOperator };

  MessageChannel channel;
  PeerIdentity identity;
  Subscribe subscription;       // Its `id` is zero without one.
  bool is_view_merged = false;  // The store has the records of the view with `subscription.version`.
  ViewTrust view_trust = ViewTrust::kByTags;  // A rejected view is no witness, and gets no answer.
  std::string announced_delay;
  // With its arrival time. It counts while this is the node's newest subscription.
  std::optional<std::pair<HolderReport, TimePoint>> holder_report;

  // Empty unless a node has subscribed.
  const std::string& get_node_name() const { return subscription.process.name; }
};

// Sends the committed records of one term to its subscribers, and tells commands when the nodes have them.
class Publisher {
 public:
  // Both must outlive the publisher.
  Publisher(const ClusterState& state, server::TimerQueue& timers) : state_(state), timers_(timers) {}
  ~Publisher();
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;

  // `link` has had its fresh read. It must exist until remove_link().
  void add_subscriber(ClientLink& link);
  // Ends its subscription and its commands.
  void remove_link(const ClientLink& link);
  void handle_page_request(const ClientLink& link);
  void handle_confirmation(const ClientLink& link, const ConfirmVersion& confirmation);
  // The answer follows in send_updates(). It replaces an unanswered request.
  void handle_lookup(const ClientLink& link, std::vector<std::string> keys);
  // The next update of each subscriber says so.
  void mark_verified();
  bool is_verified() const { return is_verified_; }
  // The link of the node's newest subscription that has had its fresh read, or null.
  ClientLink* find_node_link(const std::string& name) const;
  // Whether that subscription has applied the commit `number`.
  bool has_node_confirmed(const std::string& name, std::uint64_t number) const;
  // Sends every pending update. The whole state must have committed.
  void send_updates();
  // The node of `link` has lost it, because the last commit has revoked its certificate.
  void exclude_revoked_node(const ClientLink& link) { revoked_nodes_.insert(link.get_node_name()); }
  // Sends both results of `command`, which has committed. `link` must exist until remove_link().
  void report_commit(ClientLink& link, const Command& command);

 private:
  struct Subscriber {
    ClientLink* link = nullptr;
    std::pair<std::uint64_t, std::string> next_position;  // In ClusterState::CommitOrder.
    bool owes_last_page = true;                           // Even an empty one.
    bool awaits_page_request = false;
    bool has_first_update = false;
    ConfirmVersion confirmation;
    std::vector<std::string> lookup_keys;
  };
  struct PendingCommand {
    ClientLink* link = nullptr;
    CommandResult result;
    std::uint64_t commit_number = 0;
    bool needs_every_node = false;
    std::set<std::string, std::less<>> awaited_nodes;
    server::TimerQueue::Key timer;
  };
  using CommandIterator = std::list<PendingCommand>::iterator;

  const ClusterState::CommitOrder& get_private_order(const ClientLink& link) const;
  // Adds the record in the form that the subscriber gets, if it gets it.
  void add_record(const Subscriber& subscriber, std::string_view key, RecordMap& records) const;
  // For the key of a log or of its floor: that log, if the subscriber needs only its ID.
  std::optional<Incarnation> find_passed_log(const Subscriber& subscriber, std::string_view key) const;
  void send_page(Subscriber& subscriber) const;
  void answer_lookup(Subscriber& subscriber) const;
  const Subscriber* find_node(const std::string& name) const;
  bool has_confirmed(const std::string& name, const PendingCommand& command) const;
  // Finishes the commands that have waited only for `name`.
  void update_commands(const std::string& name);
  void finish_command(CommandIterator command);

  const ClusterState& state_;
  server::TimerQueue& timers_;
  std::map<ConnectionHandle, Subscriber> subscribers_;
  // In the order of their subscriptions. Only the last counts, since the others are usually dead processes.
  // The tools have the empty name.
  std::map<std::string, std::vector<ConnectionHandle>, std::less<>> node_handles_;
  std::set<ConnectionHandle> due_handles_;
  std::uint64_t published_number_ = state_.get_view().version.number;
  bool is_verified_ = false;
  std::set<std::string> revoked_nodes_;
  std::list<PendingCommand> commands_;
};

}  // namespace hst::controller

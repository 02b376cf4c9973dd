#pragma once

#include "controller/message_channel.h"
#include "server/timer.h"

namespace hst::controller {

struct ControllerAddress {
  std::string name;
  SocketAddress address;
};

struct ControllerClientConfig {
  std::vector<ControllerAddress> controllers;
  Subscribe subscription;  // The client sets `id` and what describes its view.
  View view;               // The one that a node has saved.
  // Runs when the view has advanced, with the changed records. The first call follows a fresh read.
  std::function<void(RecordMap changes)> update_callback;
  ImportedEntries released_view;                                  // See Subscribe::released_digest.
  std::function<void(const RecordMap& records)> lookup_callback;  // Gets each answer to LookUpRecords.
  std::function<void(const StatusAnswer&)> status_callback;
};

// Keeps a view current and issues commands, without I/O. It has a link to every controller, so a takeover
// needs no handshake, and subscribes at the one with the latest term.
class ControllerClient {
 public:
  using ResultCallback = std::function<void(const CommandResult&)>;

  // `endpoint` has the result of configure_endpoint(). It and `timers` must outlive the client.
  ControllerClient(ControllerClientConfig config, Endpoint& endpoint, server::TimerQueue& timers);
  ~ControllerClient();
  ControllerClient(const ControllerClient&) = delete;
  ControllerClient& operator=(const ControllerClient&) = delete;

  // Call it for each of the endpoint's events.
  void handle_event(const Event& event);
  // For the next connection to the controller with that index.
  void set_address(std::size_t index, const SocketAddress& address) {
    links_.at(index).target.address = address;
  }
  // For a node: gives `node_endpoint` the keys of its peer links. It must exist as long as this object gets
  // events.
  void request_link_keys(Endpoint& node_endpoint);
  // For a node: `source` returns each StatusAnswer::reply. Without one, the node ignores the queries.
  void set_status_source(std::function<std::string()> source) { status_source_ = std::move(source); }
  // Aborts the links for good.
  void close_links();

  // That of a tool lacks the private records, which only its update_callback gets.
  const View& get_view() const { return view_; }
  // Whether it has had a fresh read in the current term of a connected controller.
  bool is_subscribed() const { return subscription_.is_fresh; }
  // Whether that term has proved that its store lacks no private record.
  bool is_verified() const { return subscription_.is_verified; }
  // Empty unless is_subscribed().
  std::string get_controller_name() const { return is_subscribed() ? subscription_.link->target.name : ""; }
  // Differs for each subscription.
  std::uint64_t get_subscription_id() const { return request_.id; }
  // The last one that a controller has sent to this node.
  const SpanStatus& get_span_status() const { return span_status_; }
  void set_shed_callback(std::function<void(const ShedLoad&)> callback) {
    shed_callback_ = std::move(callback);
  }
  // The RecordPage::passed_logs of the first update. Call it in that update's callback.
  std::vector<std::uint64_t> take_passed_logs() { return std::exchange(subscription_.passed_logs, {}); }
  // Why no controller answers, as far as that is known.
  std::string describe_delay() const;
  // Why the last link that was closed for this client's identity or view was closed. Empty if none was.
  const std::string& get_rejection() const { return rejection_; }

  // Discards `message` unless is_subscribed().
  void send_message(const Message& message);
  // Runs `callback` after the first update from a verified term that includes every commit before this call.
  void request_verified_read(std::function<void()> callback);
  // Repeats `command` in each term until its last result, and sets its ID. `callback` runs for each result.
  // The last has an error if no controller has committed it within `timeout`; one may still do so.
  void send_command(Command command, Duration timeout, ResultCallback callback);
  bool has_pending_commands() const { return !commands_.empty(); }

 private:
  struct Link {
    ControllerAddress target;
    std::optional<MessageChannel> channel;
    PeerIdentity identity;
    std::uint64_t term = 0;
    Duration retry_delay{};
    server::TimerQueue::Key retry_timer;
    std::string close_reason;
  };
  struct Subscription {
    Link* link = nullptr;
    std::uint64_t term = 0;
    bool is_fresh = false;
    bool is_verified = false;
    bool has_link_secret = false;
    RecordMap received_records;  // Of an incomplete update.
    std::vector<std::uint64_t> passed_logs;
    std::string next_upload_key;
    std::string delay;
  };
  struct PendingCommand {
    Command command;
    ResultCallback callback;
    bool is_sent = false;  // In the current subscription.
    server::TimerQueue::Key timer;
  };

  void open_link(Link& link);
  void handle_close(Link& link, const Closed& closed);
  void abort_link_if_revoked(const Link& link);
  void update_subscription();
  void handle_message(Link& link, Message message);
  void handle_page(RecordPage page);
  void upload_page(bool omits_shared_records);
  void present_link_secret();
  void send_commands();
  void set_command_timeout(PendingCommand& pending, Duration timeout);
  void deliver_result(const CommandResult& result);

  Endpoint& endpoint_;
  Endpoint* node_endpoint_ = nullptr;
  server::TimerQueue& timers_;
  Subscribe request_;
  View view_;
  ImportedEntries released_view_;
  const std::function<void(RecordMap)> update_callback_;
  const std::function<void(const RecordMap&)> lookup_callback_;
  const std::function<void(const StatusAnswer&)> status_callback_;
  std::function<std::string()> status_source_;
  std::vector<std::function<void()>> read_callbacks_;
  std::vector<Link> links_;
  Subscription subscription_;
  std::map<std::uint64_t, PendingCommand> commands_;
  std::uint64_t last_command_id_ = 0;
  std::string rejection_;
  SpanStatus span_status_;
  std::function<void(const ShedLoad&)> shed_callback_;
};

}  // namespace hst::controller

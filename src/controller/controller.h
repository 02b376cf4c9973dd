// The controller without I/O. docs/internals/controller.md describes it.
#pragma once

#include "controller/link_key_issuer.h"
#include "controller/load_monitor.h"
#include "controller/publisher.h"
#include "controller/released_views.h"
#include "controller/span_keeper.h"
#include "controller/term_keeper.h"
#include "controller/witnesses.h"
#include "hst/server.h"

namespace hst::controller {

struct ControllerConfig {
  std::size_t controller_index = 0;
  std::size_t controller_count = 1;
  std::vector<ClusterNode> initial_nodes;  // The members of a cluster that has no records yet.
  // If set, it runs before those records are written. It may block, and its exceptions propagate.
  std::function<ImportedStore()> read_released_store;
  ServerSettings settings;  // For the names of the operators and consumers.
  EndpointConfig endpoint;
  Secret record_secret{};            // The same for all controllers of a cluster, for good.
  std::function<TimePoint()> clock;  // As in ServerConfig.
};

// One thread drives it like a Server. It is deterministic, given its clock, random source and store.
class Controller {
 public:
  // `store` must run no callback after the controller's destruction.
  Controller(ControllerConfig config, MetadataStore& store);

  Endpoint& get_endpoint() { return endpoint_; }
  void handle_event(const Event& event);
  // Call it after the events and the store's callbacks of each iteration.
  void run_due_work();
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }
  // For later handshakes.
  void set_credentials(std::shared_ptr<const Credentials> credentials);
  // Aborts the links whose certificates have expired by `wall_time`. Call it periodically.
  void close_expired_links(std::chrono::sys_seconds wall_time);
  // Before an exit, so that the clients need no timeout to notice it.
  void close_links();
  // Whether it has a term, and enough nodes have presented their versions.
  bool is_active() const { return term_ && term_->is_active; }
  // Whether enough nodes have subscribed in this term to prove that no private record is lost.
  bool is_verified() const { return term_ && term_->publisher.is_verified(); }
  void collect_metrics(MetricWriter& writer) const;
  // All records, if the term is verified. Otherwise null.
  const View* find_verified_view() const { return is_verified() ? &term_->state.get_view() : nullptr; }

 private:
  struct QueuedCommand {
    ConnectionHandle handle;
    Command command;
  };
  // What one commit, or one read of the head, answers.
  struct Batch {
    std::vector<std::pair<ConnectionHandle, std::uint64_t>> subscriptions;  // With their IDs.
    std::vector<std::pair<QueuedCommand, std::optional<Refusal>>> commands;
    bool has_revocations = false;
  };
  // A node's view, which has commits that the store has lost.
  struct Upload {
    ConnectionHandle handle;
    View view;
    bool omits_shared_records = false;
    bool is_complete = false;
  };
  // Everything that ends with a term.
  struct Term {
    Term(const ClusterState& cluster_state, server::TimerQueue& timers, const ServerSettings& settings)
        : state(cluster_state),
          publisher(cluster_state, timers),
          spans(cluster_state, timers.get_time()),
          link_keys(timers),
          loads(cluster_state, publisher, timers, settings.eject_slow_gateways, [this](Request request) {
            node_requests.push_back(std::move(request));
            has_new_input = true;
          }) {}

    const ClusterState& state;
    Publisher publisher;
    SpanKeeper spans;
    LinkKeyIssuer link_keys;
    LoadMonitor loads;
    bool is_active = false;
    bool has_verified_marks = false;
    std::set<ConnectionHandle> waiting_handles;  // Their subscriptions await a batch.
    bool has_new_input = false;                  // Since the last attempt to start a batch.
    std::vector<QueuedCommand> commands;
    std::vector<Request> node_requests;
    // The nodes whose views the store has included in this term, with their Subscribe::was_verified.
    std::map<std::string, bool> subscribed_nodes;
    std::map<std::string, ConnectionHandle> registered_handles;  // The newest link of each node.
    std::optional<Upload> upload;
    std::vector<std::string> lost_nodes;
    ReleasedViews released_views;
  };

  std::uint64_t generate_id();
  void handle_term_change();
  void accept_link(ConnectionHandle handle, const PeerIdentity& identity);
  // Ends everything that the link has asked for in this term.
  void reset_link(ClientLink& link);
  // Closes a link with a revoked certificate, or with a view of another cluster.
  void close_link_if_rejected(ClientLink& link);

  void handle_message(ClientLink& link, Message message);
  void handle_subscription(ClientLink& link, Subscribe subscription);
  void handle_page(ClientLink& link, RecordPage page);
  void reject_view(ClientLink& link);
  void trust_waiting_views();
  void handle_submission(const ClientLink& link, Request request);
  void handle_command(ClientLink& link, Command command);
  void forward_query(const ClientLink& link, StatusQuery query);
  void forward_answer(const ClientLink& link, StatusAnswer answer);

  std::vector<ClusterNode> list_members() const;
  bool is_trusted_node(const ClientLink& link) const;
  // The waiting nodes that are trusted.
  Witnesses list_witnesses() const;
  std::vector<std::string> list_absent_witnesses() const;
  void announce_delays();
  // Returns whether a waiting node has commits that the store lacks. Its upload then is in progress.
  bool detect_rollback();
  void merge_upload();
  // Returns whether the released view of each witness is present.
  bool request_released_views();
  void create_cluster();
  void stage_cluster_id();
  // For a cluster that was created without some nodes.
  void continue_creation(Batch& batch);
  std::optional<Refusal> stage_request(const Request& request);
  // Returns whether the subscription may be answered.
  bool register_process(const ClientLink& link);
  void update_verification();
  std::optional<Refusal> check_removed_copies(const PublishNodes& request) const;
  void forward_report(const ClientLink& link);
  // Both return whether they have staged changes.
  bool stage_verified_marks(const Batch& batch);
  bool plan_spans();
  void start_batch();
  void finish_batch(const Batch& batch);

  ControllerConfig config_;
  PeerIdentity identity_ = config_.endpoint.credentials->get_identity();
  server::TimerQueue timers_{config_.clock};
  Endpoint endpoint_;
  std::map<ConnectionHandle, ClientLink> links_;
  std::size_t server_link_count_ = 0;
  TermKeeper term_keeper_;
  std::optional<Term> term_;
  server::Timer span_timer_{timers_, [] {}};  // Only wakes the caller of run_due_work().
  std::uint64_t merged_view_count_ = 0;
  std::uint64_t rejected_view_count_ = 0;
  std::string logged_delay_;
  server::Timer delay_timer_{timers_, [this] { announce_delays(); }};
};

}  // namespace hst::controller

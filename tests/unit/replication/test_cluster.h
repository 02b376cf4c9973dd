// ReplicatedLogs on MemoryDisks and a fake PeerNetwork, in virtual time.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "hst/replicated_log.h"
#include "sim/simulator/embedded_control_plane.h"

namespace hst::replication_test {

using namespace std::chrono_literals;

class TestCluster;

// Only the program in tests/unit/scaling advances it, for each basic block of the code under test.
inline std::uint64_t executed_block_count = 0;

struct Process final : PeerNetwork {
  Process(TestCluster& test_cluster, std::size_t index, std::shared_ptr<sim::MemoryDisk> memory_disk)
      : cluster(test_cluster), node_index(index), disk(std::move(memory_disk)) {}

  PeerLinkId open_link(const std::string& name, const SocketAddress& peer_address) override;
  void close_link(PeerLinkId link) override;
  void send_message(PeerLinkId link, ByteView message) override;
  std::size_t get_backlog_size(PeerLinkId link) const override;
  void send_background_message(PeerLinkId link, Bytes message) override;
  std::size_t get_background_backlog_size(PeerLinkId link) const override { return get_backlog_size(link); }
  Duration get_silence(PeerLinkId link, Duration request_age) const override;

  bool is_running() const { return log && !is_paused && node->is_fresh(); }

  TestCluster& cluster;
  std::size_t node_index;
  std::shared_ptr<sim::MemoryDisk> disk;
  std::unique_ptr<ReplicatedLog> log;  // Null once the process has ended.
  sim::EmbeddedNode* node = nullptr;   // It ends with `log`.
  Incarnation incarnation;
  bool is_paused = false;
  std::uint64_t committed_position = 0;
  std::size_t opened_link_count = 0;
  std::size_t sent_message_count = 0;
  std::size_t sent_size = 0;
  std::uint64_t block_count = 0;           // Of its polls and of the messages that it has handled.
  std::uint64_t max_call_block_count = 0;  // Of one of those.
};

struct ClusterOptions {
  std::size_t node_count = 3;
  std::size_t replica_count = 3;
  std::uint64_t seed = 1;
  Duration max_extra_delay{};  // Of one message in ten, as after a retransmission.
  Duration byte_duration{};    // If set, links transfer one byte at a time, and must not be cut or paused.
  Duration answer_retention = 5min;
  std::uint64_t segment_size = DeliveryLogConfig{}.segment_size;
  // One character for each node. By default each node has a domain of its own.
  std::string failure_domains{};
  std::uint64_t retention_size = DeliveryLogConfig{}.retention_size;
  Duration resume_timeout = ReplicatedLogConfig{}.resume_timeout;
  std::uint64_t entry_cache_size = ReplicatedLogConfig{}.entry_cache_size;
};

class TestCluster {
 public:
  explicit TestCluster(const ClusterOptions& options);

  static std::string get_node_name(std::size_t node_index) { return std::to_string(node_index); }
  static std::size_t get_node_index(const std::string& name) { return std::stoul(name); }
  std::size_t get_node_count() const { return nodes_.size(); }
  const std::vector<LogNode>& get_directory() const { return directory_; }
  sim::EmbeddedControlPlane& get_control_plane() { return control_plane_; }
  TimePoint get_time() const { return now_; }
  // Uniform in [0, limit).
  std::uint64_t generate_random(std::uint64_t limit) { return random_() % limit; }
  // The process that has the node's address.
  Process& get_process(std::size_t node_index) { return *nodes_[node_index].process; }
  ReplicatedLog& get_log(std::size_t node_index) { return *get_process(node_index).log; }
  sim::MemoryDisk& get_disk(std::size_t node_index) { return *get_process(node_index).disk; }
  // The nodes of the group of that node's log, which is the first.
  std::vector<std::size_t> list_members(std::size_t node_index);
  bool is_fully_replicated();
  std::string describe_statuses();

  void kill_node(std::size_t node_index) { get_process(node_index).log.reset(); }
  void restart_node(std::size_t node_index);
  // Starts a process on a copy of the disk, which takes the address. Returns the original.
  Process& clone_node(std::size_t node_index);
  void return_address(Process& original);
  void set_link_cut(std::size_t first_index, std::size_t second_index, bool is_cut);
  void set_node_isolated(std::size_t node_index, bool is_isolated);
  // The messages in flight to and from the node are lost.
  void fail_links(std::size_t node_index);
  void set_sync_delay(std::size_t node_index, Duration delay) { nodes_[node_index].sync_delay = delay; }
  // As ClusterOptions::byte_duration, for the messages to that node.
  void set_ingress_byte_duration(std::size_t node_index, Duration duration) {
    nodes_[node_index].byte_duration = duration;
  }
  // For the processes that start from now on.
  void set_replica_count(std::size_t count) { options_.replica_count = count; }
  void set_drain_mark(std::size_t node_index, bool is_draining);
  void set_failure_domain(std::size_t node_index, const std::string& domain);
  // Returns the removed entry.
  LogNode remove_from_directory(std::size_t node_index);
  void add_to_directory(const LogNode& node);

  // Does what an Endpoint does after each input. It restarts a process that needs that.
  void poll_process(Process& process);
  void run_for(Duration duration);
  // Returns whether `condition` held within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 10s);

  std::function<void(Process&, const OwnershipNotice&)> notice_callback;
  std::function<void(Process&)> commit_callback;
  std::function<void(const std::string& text)> event_callback;
  bool drops_session_queries = false;
  bool drops_disk_reports = false;

 private:
  friend struct Process;

  struct Node {
    Process* process = nullptr;
    Duration sync_delay = 200us;
    Duration byte_duration{};
  };
  struct LinkEnd {
    Process* process = nullptr;  // Null at the target until the handshake, and after the failure is reported.
    std::deque<std::pair<TimePoint, Bytes>> output;  // With the arrival times.
    std::size_t backlog_size = 0;
    Duration byte_duration{};  // Of the last message.
  };
  struct Link {
    std::array<LinkEnd, 2> ends;
    std::array<std::size_t, 2> node_indexes{};
    TimePoint failure_time;  // Postponed while both processes run and reach each other.
    bool has_failed = false;

    LinkEnd& get_end(const Process& process) { return ends[ends[0].process == &process ? 0 : 1]; }
  };

  void start_process(std::size_t node_index, const std::shared_ptr<sim::MemoryDisk>& disk);
  std::shared_ptr<sim::MemoryDisk> create_disk(std::size_t node_index);
  void publish_directory();
  const Node& get_remote_node(PeerLinkId link, std::size_t local_index) const;
  bool is_reachable(const Link& link) const { return !cuts_.contains(link.node_indexes); }
  std::size_t get_untransferred_size(const LinkEnd& sender) const;
  bool can_deliver(const Link& link, std::size_t sender_side) const;
  void update_link_state(Link& link);
  void deliver_messages(PeerLinkId id, Link& link);
  void run_step();
  TimePoint get_next_deadline() const;

  ClusterOptions options_;
  std::mt19937_64 random_;
  TimePoint now_{1h};
  sim::EmbeddedControlPlane control_plane_{[this] { return now_; }};
  std::vector<LogNode> directory_;
  std::vector<Node> nodes_;
  std::list<Process> processes_;
  std::map<PeerLinkId, Link> links_;
  std::uint64_t link_count_ = 0;
  std::set<std::array<std::size_t, 2>> cuts_;
};

}  // namespace hst::replication_test

// The real controller, ChunkKeepers and ChunkStores in virtual time. A script stands for the log groups, and
// gives their members committed entries.
#pragma once

#include <deque>

#include "log_repair/chunk_keeper.h"
#include "sim/simulator/embedded_control_plane.h"
#include "sim/simulator/random.h"

namespace hst::sim {

// A node's name is one letter, from "a" on. A string of them lists nodes.
using NodeLetters = std::string_view;

struct SpanClusterConfig {
  std::string failure_domains = "abcde";  // One character for each node.
  std::uint64_t seed = 1;
  storage::ChunkKeeperConfig settings{.repair_delay = std::chrono::seconds{60}};
};

class SpanCluster {
 public:
  // That of a disk with a correct clock is far from zero, so that a wrong one can be behind.
  static constexpr Duration kClockOffset = std::chrono::days{1000};

  struct Node final : storage::ChunkHost {
    Node(SpanCluster& parent, char letter);

    void send_transfer_message(const std::string& node_name, ByteView message) override;
    void send_background_message(const std::string& node_name, ByteView message) override;
    std::size_t get_background_backlog_size(const std::string& node_name) const override;
    std::optional<OpenGeneration> find_open_generation(Incarnation log) const override;
    std::vector<std::string> list_log_members(Incarnation) const override { return {}; }
    std::uint64_t get_journal_size() const override { return 0; }
    bool is_disk_failed() const override { return has_failed_disk; }

    bool is_running() const { return keeper && link->is_fresh(); }

    SpanCluster& cluster;
    const std::string name;
    MemoryDisk disk;
    bool has_failed_disk = false;
    std::map<Incarnation, storage::IndexSet> stored_indexes;  // On the disk, after the last step.
    // These belong to its process.
    Incarnation own_log;
    std::map<Incarnation, OpenGeneration> open_generations;
    ReplicatedLogConfig link_owner;
    EmbeddedNode* link = nullptr;
    std::optional<storage::ChunkStore> store;
    std::optional<storage::ChunkKeeper> keeper;
    bool has_progress = false;
    TimePoint tick_time;
  };

  explicit SpanCluster(SpanClusterConfig cluster_config = {});

  Node& get_node(char letter) { return nodes_.at(letter - 'a'); }
  std::deque<Node>& get_nodes() { return nodes_; }
  EmbeddedControlPlane& get_control_plane() { return control_plane_; }
  TimePoint get_time() const { return now_; }
  const std::vector<LogNode>& get_members() const { return members_; }

  // The first of `members` is the owner. A running one gets each entry that is appended later. This ends an
  // earlier generation.
  void start_generation(Incarnation log, NodeLetters members);
  // Appends entries with `payload_size` bytes, the last of which ends a chunk. Returns the log's end index.
  std::uint64_t append_chunk(Incarnation log, std::uint64_t entry_count, std::size_t payload_size = 100);
  void seal_log(Incarnation log);
  // Writes one chunk, as the converter of an earlier release's directory does. The node must not run.
  void write_converted_chunk(char letter, Incarnation log, storage::IndexRange range);

  void kill_node(char letter);
  void start_node(char letter);
  // Kills the node. The default snapshot is an empty disk.
  void replace_disk(char letter, const MemoryDisk::Snapshot& snapshot = {});
  void set_drain_marks(NodeLetters letters, bool is_draining);
  void remove_members(NodeLetters letters);
  void add_member(char letter);

  void run_for(Duration duration);
  // Returns whether `condition` held within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  // The nodes whose disks have all of `range`.
  std::string list_holders(const LogRange& range);
  // The running nodes that pass `predicate`.
  std::string list_running_nodes(const std::function<bool(Node&)>& predicate);
  std::vector<SpanRecord> read_spans() const;

  SpanClusterConfig config;
  double loss_rate = 0;      // Of the messages between nodes.
  Duration byte_duration{};  // Of the background messages on each link.
  std::uint64_t sent_size = 0;
  // Runs when a node has unlinked the last chunks with these entries.
  std::function<void(Node&, const LogRange&)> removal_callback;
  std::function<void(Node&)> step_callback;

 private:
  struct Log {
    std::uint64_t generation = 0;
    std::uint64_t end_index = 0;
    std::string members;
  };
  struct Message {
    Node* source = nullptr;
    Node* target = nullptr;
    Bytes bytes;
    bool is_background = false;
  };
  struct Link {
    std::size_t backlog_size = 0;
    TimePoint idle_time;
  };

  LogNode make_member(char letter) const;
  void send_message(Message message);
  void read_disk(Node& node);
  void run_node(Node& node);
  void run_step(TimePoint end_time);

  TimePoint now_{std::chrono::hours{1}};
  Random random_{config.seed};
  EmbeddedControlPlane control_plane_{[this] { return now_; }};
  std::vector<LogNode> members_;
  std::deque<Node> nodes_;
  std::map<Incarnation, Log> logs_;
  std::multimap<TimePoint, Message> messages_;
  std::map<std::pair<std::string, std::string>, Link> links_;
};

}  // namespace hst::sim

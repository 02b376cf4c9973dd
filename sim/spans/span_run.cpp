#include "sim/spans/span_run.h"

#include <algorithm>

#include "controller/node_client.h"
#include "controller/span_records.h"
#include "sim/simulator/violation.h"
#include "sim/spans/span_cluster.h"

namespace hst::sim {
namespace {

using namespace std::chrono_literals;
using Node = SpanCluster::Node;

class SpanRun {
 public:
  SpanRun(std::uint64_t seed, bool is_tracing, Coverage& coverage)
      : random_(seed), is_tracing_(is_tracing), coverage_(coverage), cluster_(draw_config()) {
    cluster_.get_control_plane().set_delay(random_.draw_duration(20ms));
    cluster_.removal_callback = std::bind_front(&SpanRun::check_removal, this);
    cluster_.step_callback = [this](Node& node) {
      SIM_REQUIRE(node.link_owner.span_records->get_status().lost_ranges.empty(),
                  "false loss: the controller has told {} that entries are lost", node.name);
      check_drain(node);
    };
  }

  // P6 allows one bad machine until the cluster has repaired it, so each round has one.
  void run_rounds() {
    if (random_.draw_bool(0.3)) convert_log();
    for (int round = 0; round < 3; ++round) {
      has_faults_ = false;
      const bool are_faults_allowed = random_.draw_bool(0.8);
      for (int step = 0; step < 25; ++step) {
        are_faults_allowed&& random_.draw_bool(0.4) ? inject_fault() : run_operation();
        cluster_.run_for(random_.draw_duration(random_.draw_bool(0.7) ? 30ms : 3s));
      }
      require_convergence();
    }
  }

 private:
  struct Chunk {
    LogRange range;
    TimePoint write_time;
  };

  SpanClusterConfig draw_config() {
    constexpr std::array kDomains{"abc", "abcd", "abcde", "aabbc", "aabb", "abcdef"};
    SpanClusterConfig config{kDomains.at(random_.draw_index(kDomains.size())), random_.draw_bits()};
    config.settings.replica_count = random_.draw_bool(0.7) ? 3 : 2;
    config.settings.repair_delay = random_.draw_bool(0.5) ? 2s : 20s;
    if (random_.draw_bool(0.4)) config.settings.retention_age = 15s;
    return config;
  }

  const storage::ChunkKeeperConfig& get_settings() const { return cluster_.config.settings; }

  void trace_event(const std::string& name, std::string_view details = {}) {
    ++coverage_["spans: " + name];
    if (is_tracing_) fmt::print("{} ms: {} {}\n", (cluster_.get_time() - TimePoint{1h}) / 1ms, name, details);
  }

  char draw_member() {
    return cluster_.get_members().at(random_.draw_index(cluster_.get_members().size())).name.front();
  }

  const LogNode* find_member(const Node& node) const {
    const auto member = std::ranges::find(cluster_.get_members(), node.name, &LogNode::name);
    return member == cluster_.get_members().end() ? nullptr : &*member;
  }

  bool is_staying(const Node& node) const { return find_member(node) && !find_member(node)->is_draining; }

  std::size_t count_staying_nodes() {
    return std::ranges::count_if(cluster_.get_nodes(), [this](const Node& node) { return is_staying(node); });
  }

  // --- Invariants ---

  bool may_have_expired(Incarnation log, std::uint64_t index) const {
    return std::ranges::any_of(chunks_, [&](const Chunk& chunk) {
      return chunk.range.overlaps_range({log, index, index + 1}) &&
             cluster_.get_time() - chunk.write_time >= get_settings().retention_age - 200ms;
    });
  }

  void check_removal(Node& node, const LogRange& range) {
    for (std::uint64_t index = range.begin_index; index < range.end_index; ++index) {
      const bool is_expired = may_have_expired(range.log, index);
      const std::string holders = cluster_.list_holders({range.log, index, index + 1});
      SIM_REQUIRE(is_expired || holders.size() + (has_bad_disk_ ? 1 : 0) >= get_settings().replica_count,
                  "copies: {} has unlinked entry {} of log {:x}, which only {:?} have", node.name, index,
                  range.log.get_value(), holders);
      if (index == range.begin_index) trace_event(is_expired ? "expired_removal" : "removal", node.name);
    }
  }

  // A drain tolerates one absent holder.
  void check_drain(Node& node) {
    const std::string_view record =
        node.link->get_client().get_saved_view().version == controller::Version{}
            ? ""
            : node.link->get_client().get_client().get_view().get_value("nodes/" + node.name);
    if (node.name != draining_name_ || is_drained_ || !record.starts_with("draining") ||
        !node.keeper->are_copies_replaced())
      return;
    is_drained_ = true;
    trace_event("drained", node.name);
    const std::size_t expected_count = std::min(get_settings().replica_count, count_staying_nodes());
    for (const auto& [log, indexes] : node.stored_indexes) {
      for (const auto& range : indexes) {
        for (std::uint64_t index = range.begin; index < range.end; ++index) {
          const std::size_t count = cluster_.list_holders({log, index, index + 1}).size() - 1;
          SIM_REQUIRE(may_have_expired(log, index) ||
                          count + (has_faults_ ? 1 : 0) + (has_bad_disk_ ? 1 : 0) >= expected_count,
                      "drain: {} is drained, but only {} other nodes have entry {} of log {:x}", node.name,
                      count, index, log.get_value());
        }
      }
    }
  }

  // Empty if every entry has its copies, and no more.
  std::string describe_divergence() {
    for (Node& node : cluster_.get_nodes()) {
      if (!find_member(node)) continue;
      if (!node.is_running() || !node.link_owner.span_records->is_verified() ||
          !node.keeper->list_under_replicated_logs().empty())
        return node.name + " reports under-replicated logs";
    }
    if (!draining_name_.empty() && !is_drained_) return draining_name_ + " is not drained";
    std::set<std::string> all_domains;
    for (const LogNode& member : cluster_.get_members()) {
      if (!member.is_draining) all_domains.insert(member.failure_domain);
    }
    const std::size_t replica_count = get_settings().replica_count;
    const std::vector<SpanRecord> spans = cluster_.read_spans();
    for (const Chunk& chunk : chunks_) {
      const auto& [log, index, end_index] = chunk.range;
      std::string holders = cluster_.list_holders({log, index, index + 1});
      std::erase_if(holders, [this](char letter) { return !find_member(cluster_.get_node(letter)); });
      if (cluster_.get_time() - chunk.write_time >= get_settings().retention_age - 200ms) continue;
      std::erase_if(holders, [this](char letter) { return !is_staying(cluster_.get_node(letter)); });
      std::set<char> domains;
      for (const char letter : holders) domains.insert(cluster_.config.failure_domains.at(letter - 'a'));
      // A chunk may belong to several spans after a conversion or a rollback.
      const bool may_have_surplus =
          log == kConvertedLog || std::ranges::count_if(spans, [&](const SpanRecord& span) {
                                    return span.range.overlaps_range(chunk.range);
                                  }) > 1;
      if (holders.size() < std::min(replica_count, count_staying_nodes()) ||
          (holders.size() > replica_count && !may_have_surplus) ||
          domains.size() < std::min(replica_count, all_domains.size()))
        return fmt::format("entry {} of log {:x} is on {:?}", index, log.get_value(), holders);
    }
    return {};
  }

  void require_convergence() {
    EmbeddedControlPlane& control_plane = cluster_.get_control_plane();
    control_plane.start_controller();
    cluster_.loss_rate = 0;
    for (Node& node : cluster_.get_nodes()) {
      control_plane.set_link_cut(node.name, false);
      if (find_member(node) && !node.keeper) cluster_.start_node(node.name.front());
    }
    for (const auto& [log, owner] : std::exchange(open_logs_, {})) cluster_.seal_log(log);
    // The controller notices a dead process after 6 s.
    cluster_.run_for(8s);
    for (int second = 0; second < 60 && !describe_divergence().empty(); ++second) cluster_.run_for(1s);
    if (is_tracing_) {
      for (const SpanRecord& span : cluster_.read_spans())
        fmt::print("{} {}\n", controller::make_span_key(span.range), controller::encode_span(span));
    }
    SIM_REQUIRE(describe_divergence().empty(), "progress: {}", describe_divergence());
    has_bad_disk_ = false;
    if (draining_name_.empty()) return;
    const char letter = std::exchange(draining_name_, {}).front();
    is_drained_ = false;
    if (random_.draw_bool(0.5) || cluster_.get_members().size() <= get_settings().replica_count) {
      trace_event("undrain");
      cluster_.set_drain_marks({&letter, 1}, false);
    } else {
      trace_event("replace_machine");
      cluster_.remove_members({&letter, 1});
      cluster_.replace_disk(letter);
      cluster_.run_for(1s);
      cluster_.add_member(letter);
    }
    require_convergence();
  }

  // --- Operations and faults ---

  void convert_log() {
    trace_event("conversion");
    constexpr std::uint64_t kEntryCount = 30;
    for (std::size_t count = 0; count < get_settings().replica_count; ++count) {
      const char letter = static_cast<char>('a' + count);
      cluster_.kill_node(letter);
      const std::uint64_t end_index = count == 0 ? kEntryCount : 15 + random_.draw_index(15);
      for (std::uint64_t index = count == 0 ? 0 : random_.draw_index(10); index < end_index;) {
        const std::uint64_t begin_index =
            std::exchange(index, std::min(end_index, index + 1 + random_.draw_index(9)));
        cluster_.write_converted_chunk(letter, kConvertedLog, {begin_index, index});
      }
    }
    for (std::uint64_t index = 0; index < kEntryCount; ++index)
      chunks_.push_back({{kConvertedLog, index, index + 1}, cluster_.get_time()});
    require_convergence();
  }

  // A group commits only while its members run, and has as many failure domains as it can.
  void append_chunk() {
    Node& owner = cluster_.get_node(draw_member());
    const std::string usable = cluster_.list_running_nodes([this](Node& node) { return is_staying(node); });
    if (usable.find(owner.name) == std::string::npos) return;
    std::string& members = open_logs_[owner.own_log];
    const auto is_member = [&](char letter) {
      return cluster_.get_node(letter).open_generations.contains(owner.own_log);
    };
    if (members.empty() || !std::ranges::all_of(members, is_member) || random_.draw_bool(0.3)) {
      std::string candidates = usable;
      std::erase(candidates, owner.name.front());
      for (members = owner.name; members.size() < get_settings().replica_count && !candidates.empty();) {
        members += candidates[random_.draw_index(candidates.size())];
        std::erase(candidates, members.back());
      }
      if (members.size() < get_settings().replica_count) return members.clear();
      cluster_.start_generation(owner.own_log, members);
    }
    const std::uint64_t entry_count = 2 + random_.draw_index(3);
    const std::uint64_t end_index = cluster_.append_chunk(owner.own_log, entry_count);
    chunks_.push_back({{owner.own_log, end_index - entry_count, end_index}, cluster_.get_time()});
    trace_event("append", fmt::format("{:x} to {} on {}", owner.own_log.get_value(), end_index, members));
    // Until then the entries would be in the journals, which this run lacks.
    cluster_.run_for(10ms);
  }

  void run_operation() {
    const char letter = draw_member();
    if (random_.draw_bool(0.7)) return append_chunk();
    if (random_.draw_bool(0.5) || !draining_name_.empty()) {
      trace_event("snapshot");
      cluster_.get_control_plane().take_snapshot();
      for (Node& node : cluster_.get_nodes()) snapshots_[node.name] = node.disk.take_snapshot();
      return;
    }
    trace_event("drain", {&letter, 1});
    draining_name_ = letter;
    cluster_.set_drain_marks(draining_name_, true);
    for (auto& [log, members] : open_logs_) {
      if (members.find(letter) == std::string::npos) continue;
      cluster_.seal_log(log);
      members.clear();
    }
  }

  void inject_bad_machine(Node& node) {
    has_bad_disk_ = true;
    if (random_.draw_bool(0.8)) {
      const bool is_old = random_.draw_bool(0.6);
      trace_event(is_old ? "old_disk" : "empty_disk", node.name);
      cluster_.replace_disk(node.name.front(), is_old ? snapshots_[node.name] : MemoryDisk::Snapshot{});
    }
    if (!random_.draw_bool(0.6)) return;
    const bool is_old = random_.draw_bool(0.8);
    trace_event(is_old ? "old_store" : "empty_store");
    cluster_.get_control_plane().damage_store(is_old ? StoreDamage::kStale : StoreDamage::kErased);
  }

  void inject_fault() {
    has_faults_ = true;
    EmbeddedControlPlane& control_plane = cluster_.get_control_plane();
    Node& node = cluster_.get_node(draw_member());
    const std::size_t choice = random_.draw_index(10);
    if (choice < 2) {
      trace_event("crash", node.name);
      cluster_.kill_node(node.name.front());
      if (random_.draw_bool(0.5)) node.disk.lose_power();
    } else if (choice < 5) {
      trace_event("restart");
      control_plane.start_controller();
      for (Node& other : cluster_.get_nodes()) {
        control_plane.set_link_cut(other.name, false);
        if (find_member(other) && !other.keeper && random_.draw_bool(0.7))
          cluster_.start_node(other.name.front());
      }
    } else if (choice == 5) {
      trace_event("cut", node.name);
      control_plane.set_link_cut(node.name, true);
    } else if (choice == 6) {
      trace_event("controller_crash");
      control_plane.kill_controller();
      cluster_.loss_rate = random_.draw_bool(0.5) ? 0.1 : 0;
    } else if (choice == 7) {
      trace_event("clock_step");
      const Duration step = std::chrono::days{8} * (static_cast<int>(random_.draw_index(3)) - 1);
      cluster_.get_node('a').disk.set_clock_offset(SpanCluster::kClockOffset + step);
    } else if (!has_bad_disk_) {
      inject_bad_machine(node);
    }
  }

  static constexpr Incarnation kConvertedLog{1};

  Random random_;
  const bool is_tracing_;
  Coverage& coverage_;
  SpanCluster cluster_;
  std::vector<Chunk> chunks_;
  std::map<Incarnation, std::string> open_logs_;  // With their members.
  std::map<std::string, MemoryDisk::Snapshot> snapshots_;
  std::string draining_name_;
  bool is_drained_ = false;
  bool has_faults_ = false;
  bool has_bad_disk_ = false;
};

}  // namespace

void run_spans_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage) {
  SpanRun{seed, is_tracing, coverage}.run_rounds();
}

}  // namespace hst::sim

#include "sim/spans/span_cluster.h"

#include "controller/span_records.h"
#include "wire/message_buffer.h"

namespace hst::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNodeLinkDelay = 1ms;
constexpr Duration kNodeTickInterval = 250ms;

storage::Entry make_order_entry(std::uint64_t index, std::size_t payload_size, SystemTime time) {
  const Bytes payload(payload_size, static_cast<std::uint8_t>(index));
  storage::Entry entry{.term = 1, .position = index, .time = time};
  storage::encode_record(DeliveryRecord{.end_offset = StreamOffset{payload_size}, .payload = payload},
                         entry.data);
  return entry;
}

}  // namespace

SpanCluster::Node::Node(SpanCluster& parent, char letter)
    : cluster(parent), name(1, letter), disk(parent.random_.draw_bits(), [&parent] { return parent.now_; }) {
  disk.set_clock_offset(kClockOffset);
  disk.set_sync_delay([] { return Duration{1ms}; });
}

void SpanCluster::Node::send_transfer_message(const std::string& node_name, ByteView message) {
  cluster.send_message({this, &cluster.get_node(node_name.front()), {message.begin(), message.end()}});
}

void SpanCluster::Node::send_background_message(const std::string& node_name, ByteView message) {
  cluster.send_message({this, &cluster.get_node(node_name.front()), {message.begin(), message.end()}, true});
}

std::size_t SpanCluster::Node::get_background_backlog_size(const std::string& node_name) const {
  return cluster.links_[{name, node_name}].backlog_size;
}

std::optional<storage::ChunkHost::OpenGeneration> SpanCluster::Node::find_open_generation(
    Incarnation log) const {
  const auto entry = open_generations.find(log);
  return entry == open_generations.end() ? std::nullopt : std::optional{entry->second};
}

SpanCluster::SpanCluster(SpanClusterConfig cluster_config) : config(std::move(cluster_config)) {
  for (std::size_t index = 0; index < config.failure_domains.size(); ++index)
    members_.push_back(make_member(nodes_.emplace_back(*this, static_cast<char>('a' + index)).name.front()));
  control_plane_.set_nodes(members_);
  for (const Node& node : nodes_) start_node(node.name.front());
  run_for(1s);
}

LogNode SpanCluster::make_member(char letter) const {
  const SocketAddress address{.ip = {0xfd}, .port = static_cast<std::uint16_t>(letter)};
  return {std::string(1, letter), address, address, config.failure_domains.substr(letter - 'a', 1)};
}

// --- Log groups ---

void SpanCluster::start_generation(Incarnation id, NodeLetters members) {
  seal_log(id);
  Log& log = logs_[id];
  ++log.generation;
  log.members = members;
  std::vector<std::string> names;
  for (const char letter : members) names.emplace_back(1, letter);
  for (const char letter : members) {
    Node& node = get_node(letter);
    if (!node.is_running()) continue;
    node.open_generations[id] = {log.end_index, log.end_index};
    node.keeper->set_members({id, log.generation}, names);
  }
}

std::uint64_t SpanCluster::append_chunk(Incarnation id, std::uint64_t entry_count, std::size_t payload_size) {
  Log& log = logs_.at(id);
  const SystemTime time = get_node(log.members.front()).disk.get_time();
  for (std::uint64_t count = 1; count <= entry_count; ++count, ++log.end_index) {
    storage::Entry entry = make_order_entry(log.end_index, payload_size, time);
    if (count == entry_count) {
      entry.kind = storage::kCommandEntryKind;
      entry.data.clear();
      core::append_tagged_message(entry.data, storage::MarkCommand{});
    }
    for (Node& node : nodes_) {
      const auto open = node.open_generations.find(id);
      if (open == node.open_generations.end()) continue;
      node.store->append_entry({id, log.generation}, log.members.substr(0, 1), log.end_index,
                               view_entry(entry));
      open->second.applied_end_index = log.end_index + 1;
    }
  }
  return log.end_index;
}

void SpanCluster::seal_log(Incarnation log) {
  for (Node& node : nodes_) node.open_generations.erase(log);
}

void SpanCluster::write_converted_chunk(char letter, Incarnation log, storage::IndexRange range) {
  Node& node = get_node(letter);
  storage::ChunkWriter writer{{log, 1}, "", range.begin};
  for (std::uint64_t index = range.begin; index < range.end; ++index)
    writer.append_entry(view_entry(make_order_entry(index, 100, SystemTime{kClockOffset})));
  writer.finish_chunk();
  write_chunk_file(node.disk, writer);
  node.disk.sync_directory();
  read_disk(node);
}

// --- Faults and commands ---

void SpanCluster::kill_node(char letter) {
  Node& node = get_node(letter);
  node.keeper.reset();
  node.store.reset();
  node.link_owner = {};
  node.open_generations.clear();
  std::erase_if(messages_, [&](const auto& entry) { return entry.second.source == &node; });
  std::erase_if(links_, [&](const auto& entry) { return entry.first.first == node.name; });
}

void SpanCluster::start_node(char letter) {
  kill_node(letter);
  Node& node = get_node(letter);
  node.link_owner = {.node_name = node.name};
  node.link = &control_plane_.start_node(node.link_owner, node.disk);
  node.own_log = Incarnation{node.disk.generate_random()};
  node.store.emplace(node.disk, storage::ChunkLimits{}, [&node] { node.has_progress = true; });
  storage::ChunkKeeperConfig settings = config.settings;
  settings.node_name = node.name;
  settings.own_log = node.own_log;
  node.keeper.emplace(settings, node.disk, *node.store, *node.link_owner.span_records, node);
  for (Node& other : nodes_) {
    if (other.keeper) other.keeper->handle_reconnection(node.name);
  }
  read_disk(node);
}

void SpanCluster::replace_disk(char letter, const MemoryDisk::Snapshot& snapshot) {
  kill_node(letter);
  Node& node = get_node(letter);
  node.disk.restore_snapshot(snapshot);
  node.stored_indexes.clear();
  read_disk(node);
}

void SpanCluster::set_drain_marks(NodeLetters letters, bool is_draining) {
  for (LogNode& member : members_) {
    if (letters.find(member.name) != NodeLetters::npos) member.is_draining = is_draining;
  }
  control_plane_.set_nodes(members_);
}

void SpanCluster::remove_members(NodeLetters letters) {
  for (const char letter : letters) kill_node(letter);
  std::erase_if(members_,
                [&](const LogNode& member) { return letters.find(member.name) != NodeLetters::npos; });
  control_plane_.set_nodes(members_);
}

void SpanCluster::add_member(char letter) {
  members_.push_back(make_member(letter));
  control_plane_.set_nodes(members_);
  start_node(letter);
}

// --- Time ---

void SpanCluster::send_message(Message message) {
  sent_size += message.bytes.size();
  TimePoint time = now_;
  if (message.is_background) {
    Link& link = links_[{message.source->name, message.target->name}];
    link.backlog_size += message.bytes.size();
    time = link.idle_time = std::max(link.idle_time, now_) + byte_duration * message.bytes.size();
  }
  messages_.emplace(time + kNodeLinkDelay, std::move(message));
}

void SpanCluster::read_disk(Node& node) {
  const storage::ChunkCatalog catalog = storage::parse_chunk_files(node.disk.list_files()).intact;
  const auto previous = std::exchange(node.stored_indexes, {});
  for (const Incarnation log : catalog.list_logs()) node.stored_indexes[log] = catalog.get_indexes(log);
  for (const auto& [log, indexes] : previous) {
    for (const auto& range : storage::subtract_indexes(indexes, catalog.get_indexes(log))) {
      if (removal_callback) removal_callback(node, {log, range.begin, range.end});
    }
  }
}

void SpanCluster::run_node(Node& node) {
  if (node.disk.get_next_deadline() <= now_) {
    node.disk.run_due_workers();
    read_disk(node);
  }
  const bool is_tick = node.tick_time <= now_;
  if (is_tick) node.tick_time = now_ + kNodeTickInterval;
  node.has_progress = false;
  node.store->poll_results();
  node.keeper->advance_time(now_, is_tick);
  if (step_callback) step_callback(node);
}

void SpanCluster::run_step(TimePoint end_time) {
  control_plane_.run_due_work();
  while (!messages_.empty() && messages_.begin()->first <= now_) {
    const Message message = std::move(messages_.extract(messages_.begin()).mapped());
    if (message.is_background)
      links_[{message.source->name, message.target->name}].backlog_size -= message.bytes.size();
    if (message.target->is_running() && !random_.draw_bool(loss_rate))
      message.target->keeper->handle_message(message.source->name, message.bytes, now_);
  }
  for (Node& node : nodes_) {
    if (node.is_running()) run_node(node);
  }
  TimePoint deadline = std::min(end_time, control_plane_.get_next_deadline());
  if (!messages_.empty()) deadline = std::min(deadline, messages_.begin()->first);
  for (const Node& node : nodes_) {
    if (!node.is_running()) continue;
    deadline = std::min({deadline, node.has_progress ? now_ : node.tick_time, node.disk.get_next_deadline(),
                         node.keeper->get_next_deadline()});
  }
  now_ = std::max(now_, deadline);
}

bool SpanCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint end_time = now_ + timeout;
  while (!condition()) {
    if (now_ >= end_time) return false;
    run_step(end_time);
  }
  return true;
}

void SpanCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

// --- Observations ---

std::string SpanCluster::list_holders(const LogRange& range) {
  std::string letters;
  for (const Node& node : nodes_) {
    const auto entry = node.stored_indexes.find(range.log);
    if (entry != node.stored_indexes.end() &&
        entry->second.contains_range({range.begin_index, range.end_index}))
      letters += node.name;
  }
  return letters;
}

std::string SpanCluster::list_running_nodes(const std::function<bool(Node&)>& predicate) {
  std::string letters;
  for (Node& node : nodes_) letters += node.is_running() && predicate(node) ? node.name : "";
  return letters;
}

std::vector<SpanRecord> SpanCluster::read_spans() const {
  SpanUpdate update;
  controller::add_span_changes(control_plane_.read_store().records, update);
  return update.spans;
}

}  // namespace hst::sim

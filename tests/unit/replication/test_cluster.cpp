#include "test_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "consensus/messages.h"
#include "hst/error.h"

namespace hst::replication_test {
namespace {

constexpr Duration kLivenessTimeout = 30s;
constexpr Duration kOneWayDelay = 150us;

auto count_blocks_in_scope(Process& process) {
  return absl::Cleanup([&process, start_count = executed_block_count] {
    process.block_count += executed_block_count - start_count;
    process.max_call_block_count = std::max(process.max_call_block_count, executed_block_count - start_count);
  });
}

}  // namespace

PeerLinkId Process::open_link(const std::string& name, const SocketAddress&) {
  const PeerLinkId id{++cluster.link_count_};
  TestCluster::Link& link = cluster.links_[id];
  link.ends[0].process = this;
  link.node_indexes = {node_index, TestCluster::get_node_index(name)};
  link.failure_time = cluster.now_ + kLivenessTimeout;
  ++opened_link_count;
  return id;
}

void Process::close_link(PeerLinkId link) { cluster.links_.at(link).has_failed = true; }

void Process::send_message(PeerLinkId link, ByteView message) {
  EXPECT_LE(message.size(), kMaxMessageSize);
  send_background_message(link, Bytes(message.begin(), message.end()));
  EXPECT_LE(cluster.links_.at(link).get_end(*this).backlog_size, kMaxBacklogSize);
}

// This network has one queue. The simulator's links let other messages overtake these.
void Process::send_background_message(PeerLinkId link, Bytes message) {
  if (cluster.drops_session_queries &&
      std::holds_alternative<replication::SessionQuery>(replication::decode_message(message).value()))
    return;
  if (cluster.drops_disk_reports &&
      std::holds_alternative<replication::DiskReport>(replication::decode_message(message).value()))
    return;
  TestCluster::LinkEnd& end = cluster.links_.at(link).get_end(*this);
  end.byte_duration = cluster.get_remote_node(link, node_index).byte_duration;
  Duration delay = kOneWayDelay;
  if (cluster.generate_random(10) == 0)
    delay += cluster.options_.max_extra_delay * cluster.generate_random(101) / 100;
  delay += end.byte_duration * (cluster.get_untransferred_size(end) + message.size());
  end.backlog_size += message.size();
  ++sent_message_count;
  sent_size += message.size();
  end.output.emplace_back(cluster.now_ + delay, std::move(message));
}

std::size_t Process::get_backlog_size(PeerLinkId link) const {
  return cluster.get_untransferred_size(cluster.links_.at(link).get_end(*this));
}

// A link that is transferring bytes carries packets in both directions.
Duration Process::get_silence(PeerLinkId link, Duration request_age) const {
  const auto is_transferring = [&](const TestCluster::LinkEnd& end) {
    return end.byte_duration > 0s && !end.output.empty();
  };
  return std::ranges::any_of(cluster.links_.at(link).ends, is_transferring) ? 0s : request_age;
}

const TestCluster::Node& TestCluster::get_remote_node(PeerLinkId link, std::size_t local_index) const {
  const auto& node_indexes = links_.at(link).node_indexes;
  return nodes_[node_indexes[node_indexes[0] == local_index ? 1 : 0]];
}

std::size_t TestCluster::get_untransferred_size(const LinkEnd& sender) const {
  if (sender.byte_duration == 0s || sender.output.empty()) return sender.backlog_size;
  const Duration remaining_time = std::max<Duration>(sender.output.back().first - now_, 0s);
  return std::min<std::size_t>(sender.backlog_size, remaining_time / sender.byte_duration);
}

TestCluster::TestCluster(const ClusterOptions& options)
    : options_(options),
      random_(options.seed),
      nodes_(options.node_count, Node{.byte_duration = options.byte_duration}) {
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const SocketAddress address{.port = static_cast<std::uint16_t>(index + 1)};
    directory_.push_back({get_node_name(index), address, address, get_node_name(index)});
    if (!options.failure_domains.empty())
      directory_.back().failure_domain = options.failure_domains.at(index);
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) start_process(index, create_disk(index));
}

std::shared_ptr<sim::MemoryDisk> TestCluster::create_disk(std::size_t node_index) {
  auto disk = std::make_shared<sim::MemoryDisk>(random_(), [this] { return now_; });
  disk->set_sync_delay([this, node_index] { return nodes_[node_index].sync_delay; });
  return disk;
}

void TestCluster::start_process(std::size_t node_index, const std::shared_ptr<sim::MemoryDisk>& disk) {
  Process& process = processes_.emplace_back(*this, node_index, disk);
  nodes_[node_index].process = &process;
  ReplicatedLogConfig config{
      .node_name = get_node_name(node_index),
      .nodes = directory_,
      .replica_count = options_.replica_count,
      .answer_retention = options_.answer_retention,
      .resume_timeout = options_.resume_timeout,
      .entry_cache_size = options_.entry_cache_size,
      .storage = {.segment_size = options_.segment_size, .retention_size = options_.retention_size}};
  config.event_callback = [this, node_index](Incarnation log, const std::string& text) {
    if (event_callback) event_callback(text);
    if (std::getenv("HST_TEST_TRACE") == nullptr) return;
    fmt::print("{} ms, node {}, log {:x}: {}\n", (now_ - TimePoint{1h}) / 1ms, node_index, log.get_value(),
               text);
  };
  process.node = &control_plane_.start_node(config, *process.disk);
  process.log = std::make_unique<ReplicatedLog>(*process.disk, std::move(config));
  process.node->check_log(*process.log);
  process.incarnation = process.log->get_incarnation();
  process.log->attach_endpoint(process, Secret{static_cast<std::uint8_t>(node_index)}, now_);
  control_plane_.run_due_work();
}

void TestCluster::restart_node(std::size_t node_index) {
  kill_node(node_index);
  get_disk(node_index).clear_faults();
  start_process(node_index, get_process(node_index).disk);
}

Process& TestCluster::clone_node(std::size_t node_index) {
  Process& original = get_process(node_index);
  const std::shared_ptr<sim::MemoryDisk> disk = create_disk(node_index);
  disk->restore_snapshot(original.disk->take_snapshot(), sim::MemoryDisk::RestoreMode::kBlockLevel);
  start_process(node_index, disk);
  return original;
}

void TestCluster::return_address(Process& original) {
  kill_node(original.node_index);
  nodes_[original.node_index].process = &original;
}

void TestCluster::set_link_cut(std::size_t first_index, std::size_t second_index, bool is_cut) {
  for (const auto& pair : {std::array{first_index, second_index}, std::array{second_index, first_index}}) {
    if (is_cut) {
      cuts_.insert(pair);
    } else {
      cuts_.erase(pair);
    }
  }
}

void TestCluster::set_node_isolated(std::size_t node_index, bool is_isolated) {
  for (std::size_t index = 0; index < nodes_.size(); ++index) set_link_cut(node_index, index, is_isolated);
}

void TestCluster::fail_links(std::size_t node_index) {
  for (auto& [id, link] : links_) link.has_failed |= std::ranges::count(link.node_indexes, node_index) > 0;
}

void TestCluster::set_drain_mark(std::size_t node_index, bool is_draining) {
  std::ranges::find(directory_, get_node_name(node_index), &LogNode::name)->is_draining = is_draining;
  publish_directory();
}

void TestCluster::set_failure_domain(std::size_t node_index, const std::string& domain) {
  std::ranges::find(directory_, get_node_name(node_index), &LogNode::name)->failure_domain = domain;
  publish_directory();
}

LogNode TestCluster::remove_from_directory(std::size_t node_index) {
  const auto entry = std::ranges::find(directory_, get_node_name(node_index), &LogNode::name);
  LogNode node = *entry;
  directory_.erase(entry);
  publish_directory();
  return node;
}

void TestCluster::add_to_directory(const LogNode& node) {
  directory_.push_back(node);
  publish_directory();
}

void TestCluster::publish_directory() {
  control_plane_.set_nodes(directory_);
  for (Process& process : processes_) {
    if (process.log) process.log->set_nodes(directory_);
  }
}

std::vector<std::size_t> TestCluster::list_members(std::size_t node_index) {
  std::vector<std::size_t> members;
  for (const LogMember& member :
       get_log(node_index).find_group(get_process(node_index).incarnation)->members) {
    members.push_back(get_node_index(member.name));
  }
  return members;
}

bool TestCluster::is_fully_replicated() {
  return std::ranges::all_of(nodes_, [](const Node& node) {
    const Process& process = *node.process;
    return !process.log || process.is_paused ||
           (process.log->can_commit() && process.log->get_status().under_replicated_logs.empty());
  });
}

std::string TestCluster::describe_statuses() {
  std::string text;
  const auto describe_log = [&](Incarnation log, const std::vector<LogMemberStatus>& members) {
    text += fmt::format("\nlog {:x}:", log.get_value());
    for (const LogMemberStatus& member : members)
      text += fmt::format(" {}={}", member.name, to_string(member.state));
  };
  for (const Node& node : nodes_) {
    const ReplicationStatus status = node.process->log->get_status();
    describe_log(status.log, status.members);
    for (const Incarnation log : status.under_replicated_logs)
      text += fmt::format(" under_replicated={:x}", log.get_value());
    for (const OrphanedLogStatus& orphan : status.orphaned_logs) describe_log(orphan.log, orphan.members);
  }
  return text;
}

void TestCluster::poll_process(Process& process) {
  const auto counter = count_blocks_in_scope(process);
  process.log->advance_time(now_);
  try {
    const std::uint64_t position = process.log->poll_committed_position();
    EXPECT_GE(position, process.committed_position);
    process.committed_position = position;
  } catch (const Error& error) {
    EXPECT_TRUE(process.log->needs_restart()) << error.what();
    process.node->check_log(*process.log);
    process.log.reset();
    if (&get_process(process.node_index) == &process) restart_node(process.node_index);
    return;
  }
  process.node->check_log(*process.log);
  while (const std::optional<OwnershipNotice> notice = process.log->poll_notice()) {
    if (notice_callback) notice_callback(process, *notice);
  }
  if (commit_callback) commit_callback(process);
}

bool TestCluster::can_deliver(const Link& link, std::size_t sender_side) const {
  const Process* receiver = link.ends[1 - sender_side].process;
  return !link.ends[sender_side].output.empty() && !link.has_failed && receiver && receiver->is_running() &&
         is_reachable(link);
}

void TestCluster::update_link_state(Link& link) {
  link.has_failed = link.has_failed || now_ >= link.failure_time;
  if (link.has_failed || !is_reachable(link)) return;
  Process& target = get_process(link.node_indexes[1]);
  if (!link.ends[1].process && target.is_running() && link.ends[0].process->is_running()) {
    link.ends[1].process = &target;
  }
  if (!link.ends[1].process) return;
  if (link.ends[0].process->is_running() && link.ends[1].process->is_running()) {
    link.failure_time = now_ + kLivenessTimeout;
  }
  // The process that has taken an ended one's address answers a retransmission.
  for (std::size_t side = 0; side < 2; ++side) {
    if (!link.ends[side].process->log && get_process(link.node_indexes[side]).is_running() &&
        !link.ends[1 - side].output.empty()) {
      link.has_failed = true;
    }
  }
}

void TestCluster::deliver_messages(PeerLinkId id, Link& link) {
  for (std::size_t side = 0; side < 2; ++side) {
    LinkEnd& end = link.ends[side];
    while (can_deliver(link, side) && end.output.front().first <= now_) {
      const Bytes message = std::move(end.output.front().second);
      end.output.pop_front();
      end.backlog_size -= message.size();
      Process& receiver = *link.ends[1 - side].process;
      {
        const auto counter = count_blocks_in_scope(receiver);
        receiver.log->advance_time(now_);
        receiver.log->handle_message(id, get_node_name(link.node_indexes[side]), message);
      }
      poll_process(receiver);
    }
    if (!link.has_failed || !end.process || (end.process->log && end.process->is_paused)) continue;
    if (end.process->log) end.process->log->handle_link_failure(id);
    end.process = nullptr;
  }
}

void TestCluster::run_step() {
  for (Process& process : processes_) {
    if (process.log) process.node->set_paused(process.is_paused);
  }
  control_plane_.run_due_work();
  for (Process& process : processes_) {
    if (!process.is_running() ||
        std::min(process.disk->get_next_deadline(), process.log->get_next_deadline()) > now_) {
      continue;
    }
    process.disk->run_due_workers();
    poll_process(process);
  }
  for (auto& [id, link] : links_) {
    update_link_state(link);
    deliver_messages(id, link);
  }
  std::erase_if(links_, [](const auto& entry) {
    return !entry.second.ends[0].process && !entry.second.ends[1].process;
  });
}

TimePoint TestCluster::get_next_deadline() const {
  TimePoint deadline = control_plane_.get_next_deadline();
  for (const Process& process : processes_) {
    if (!process.is_running()) continue;
    deadline = std::min({deadline, process.disk->get_next_deadline(), process.log->get_next_deadline()});
  }
  for (const auto& [id, link] : links_) {
    for (std::size_t side = 0; side < 2; ++side) {
      if (can_deliver(link, side)) deadline = std::min(deadline, link.ends[side].output.front().first);
    }
  }
  return deadline;
}

void TestCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  constexpr int kMaxStepsWithoutDelay = 1000;
  const TimePoint end_time = now_ + timeout;
  for (int step_count = 0; step_count < kMaxStepsWithoutDelay; ++step_count) {
    run_step();
    if (condition()) return true;
    if (now_ >= end_time) return false;
    const TimePoint next_time = std::clamp(get_next_deadline(), now_, end_time);
    if (std::exchange(now_, next_time) != next_time) step_count = 0;
  }
  ADD_FAILURE() << "a deadline does not advance";
  return false;
}

}  // namespace hst::replication_test

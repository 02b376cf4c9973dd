// Nodes with chunks on memory disks, the controller's records and a consumer, connected without a transport.
#pragma once

#include <gmock/gmock.h>

#include <random>

#include "consensus/commands.h"
#include "feed/feed_reader.h"
#include "feed/feed_session.h"
#include "hst/log_payload.h"
#include "sim/disk/memory_disk.h"

namespace hst {

inline constexpr Incarnation kLog{7};  // No node writes it.

struct FeedHarness {
  struct Node {
    Node(std::string node_name, std::uint64_t seed)
        : name(std::move(node_name)), disk(seed, [this] { return now; }) {}

    // A converted log is never the one that a process writes.
    void start_process(bool is_converted) {
      session.reset();
      chunks.emplace(disk, storage::ChunkLimits{}, [] {});
      log = Incarnation{disk.generate_random()};
      source.emplace(LogSource{disk, is_converted ? Incarnation{disk.generate_random()} : log, *chunks,
                               [this] { return open_copies; }});
    }
    void advance_time(Duration duration) {
      now += duration;
      chunks->poll_results();
    }

    std::string name;
    Incarnation log;  // It gets the node's orders.
    TimePoint now;
    sim::MemoryDisk disk;
    std::optional<storage::ChunkStore> chunks;
    storage::OpenCopies open_copies;
    std::optional<LogSource> source;
    std::deque<std::pair<Incarnation, std::uint64_t>> retained_entries;  // Of its own logs.
    bool is_paused = false;
    feed::ConsumerTable consumers;
    std::optional<feed::FeedSession> session;
  };
  struct Stream {
    Epoch epoch;
    std::string text;
    LogPosition position;  // After its last record.
  };

  // Three nodes. Without replication each holds only its own logs, which have no links, as after the
  // conversion of a cluster with one copy.
  explicit FeedHarness(bool has_replication, std::uint64_t seed = 1)
      : is_replicated(has_replication), random(seed) {
    for (const std::string& name : names) {
      Node& node = nodes.try_emplace(name, name, random()).first->second;
      node.now += std::chrono::seconds(random() % 1000);  // Their clocks differ.
      node.start_process(!is_replicated);
    }
  }

  Incarnation get_log(const std::string& name) const { return nodes.at(name).log; }

  // Seals and finishes the node's log, if that has a record.
  void seal_log(const std::string& name, bool may_lack_entries = false) {
    const Incarnation log = get_log(name);
    if (!records.contains(log) || records.at(log).end_index > 0) return;
    commit_entry(name,
                 {.position = end_positions[log],
                  .kind = replication::kCommandEntryKind,
                  .data = replication::encode_command(replication::SealCommand{may_lack_entries})},
                 /*is_copied=*/copied_logs.contains(log));
    for (auto& [member_name, member] : nodes) member.open_copies.erase(log);
    LogRecord& record = change_record(name);
    record.state = LogState::kFinished;
    record.end_index = end_indexes[log];
    record.end_position = end_positions[log];
    record.may_lack_entries = may_lack_entries;
  }

  void restart_node(const std::string& name) {
    seal_log(name);
    disconnect_node(name);
    nodes.at(name).start_process(!is_replicated);
  }

  // Registers the node's log if necessary.
  LogRecord& change_record(const std::string& name) {
    const Incarnation log = get_log(name);
    changed_logs.insert(log);
    return records.try_emplace(log, LogRecord{.log = log, .serial = records.size() + 1, .members = {{name}}})
        .first->second;
  }

  void raise_floor(Incarnation log, std::uint64_t index) {
    floors[log] = index;
    changed_logs.insert(log);
    for (auto& [name, node] : nodes) node.chunks->set_floor(log, index);
  }

  // Each node keeps the last 20 entries of its own logs.
  void limit_retention() { max_retained_count = 20; }

  void disconnect_node(const std::string& name) {
    nodes.at(name).session.reset();
    if (reader) reader->open_channel(name);
  }

  // The node takes over the account's connection, and commits one record for each byte in one batch.
  void commit_orders(const std::string& name, const std::string& account, std::string_view text,
                     bool is_copied = true) {
    Stream& stream = streams[account];
    const Incarnation log = get_log(name);
    const ConnectionId connection{storage::compute_checksum(to_bytes(account))};
    storage::Entry entry{.position = ++end_positions[log]};
    if (stream.position.incarnation != log) {
      stream.epoch = Epoch{stream.epoch.get_value() + 1};
      if (is_replicated)
        storage::encode_record({connection, stream.epoch, ActivationRecord{.predecessor = stream.position}},
                               entry.data);
    }
    const bool is_start = stream.position.incarnation == Incarnation{};
    stream.position = {log, entry.position};
    for (const char& byte : text) {
      Bytes payload;
      append_log_payload(payload, {account, to_bytes({&byte, 1})});
      const StreamOffset offset{stream.text.size()};
      const DeliveryRecord record{connection, stream.epoch, offset, offset + 1, payload};
      storage::encode_record(record, entry.data);
      stream.text += byte;
    }
    if (is_start && is_replicated)
      storage::encode_record({connection, stream.epoch, SessionRecord{SessionRecord::Kind::kStart, account}},
                             entry.data);
    commit_entry(name, std::move(entry), is_copied);
  }

  // The node takes over the account's state, and commits `text` as the only record of a new connection.
  void commit_account_session(const std::string& name, const std::string& account, std::string_view text) {
    Stream& stream = streams[account];
    const Incarnation log = get_log(name);
    storage::Entry entry{.position = ++end_positions[log]};
    if (stream.position.incarnation != log) {
      stream.epoch = Epoch{stream.epoch.get_value() + 200};
      storage::encode_record(
          {replication::kAccountConnection, stream.epoch, ActivationRecord{.predecessor = stream.position}},
          entry.data);
    }
    stream.position = {log, entry.position};
    stream.text += text;
    Bytes payload;
    append_log_payload(payload, {account, to_bytes(text), stream.epoch});
    storage::encode_record(
        DeliveryRecord{ConnectionId{random()}, Epoch{1}, {}, StreamOffset{text.size()}, payload}, entry.data);
    commit_entry(name, std::move(entry), /*is_copied=*/false);
  }

  // The first entry of a generation repeats the position of the previous entry.
  void commit_snapshot(const std::string& name, bool is_copied) {
    const Incarnation log = get_log(name);
    commit_entry(name, {.position = end_positions[log], .kind = replication::kBeginEntryKind}, is_copied);
  }

  void commit_entry(const std::string& name, storage::Entry entry, bool is_copied) {
    const Incarnation log = get_log(name);
    const std::uint64_t index = end_indexes[log]++;
    entry.time = SystemTime{now.time_since_epoch() + commit_clock_offset};
    if (!records.contains(log)) change_record(name);
    if (is_copied && is_replicated) copied_logs.insert(log);
    for (auto& [member_name, member] : nodes) {
      if (member_name != name && !(is_copied && is_replicated)) continue;
      // Each entry is a chunk, so that retention can remove it.
      member.chunks->append_entry({log, is_replicated ? 1U : 0U}, name, index, view_entry(entry));
      member.chunks->close_log(log);
      member.chunks->poll_results();
      member.open_copies[log] = {
          .generation = 1, .voter_count = 3, .is_original = true, .end_index = index + 1};
    }
    auto& retained_entries = nodes.at(name).retained_entries;
    retained_entries.emplace_back(log, index);
    for (; retained_entries.size() > max_retained_count; retained_entries.pop_front())
      raise_floor(retained_entries.front().first, retained_entries.front().second + 1);
  }

  void start_consumer(const FeedOptions& options = {}) {
    for (auto& [name, node] : nodes) node.session.reset();
    reader.emplace(options, [this](const FeedRecord& record) {
      received[std::string(record.account)] += to_text(record.data);
      if (record_observer) record_observer(record);
      if (record_callback) record_callback();
    });
    initial_cursor = options.cursor;
    reader->set_nodes({names.begin(), names.end()}, now);
    for (const auto& [log, record] : records) changed_logs.insert(log);
  }
  void restart_consumer(FeedOptions options = {}) {
    options.cursor = parse_feed_cursor(format_feed_cursor(reader->get_cursor()));
    start_consumer(options);
  }

  void run_for(Duration duration) {
    for (constexpr Duration kStep = std::chrono::milliseconds{5}; duration > Duration::zero();
         duration -= kStep) {
      now += kStep;
      if (is_controller_running) publish_records();
      reader->advance_time(now);
      for (auto& [name, node] : nodes) {
        node.advance_time(kStep);
        if (!node.is_paused) exchange_bytes(node);
      }
    }
  }

  void publish_records() {
    FeedLogUpdate update{.is_verified = is_verified};
    for (const Incarnation log : std::exchange(changed_logs, {})) {
      if (records.at(log).state == LogState::kFinished &&
          records.at(log).serial <= initial_cursor.finished_serial &&
          !initial_cursor.positions.contains(log)) {
        update.passed_logs.push_back(log);
        continue;
      }
      update.records.push_back(records.at(log));
      if (floors.contains(log)) update.floors[log] = floors.at(log);
    }
    initial_cursor = {};
    reader->update_logs(update);
  }

  void exchange_bytes(Node& node) {
    const auto transfer_output = [this](feed::FrameChannel& source, feed::FrameChannel& target) {
      const std::size_t size = std::min(source.get_output().size(), max_transfer_size);
      target.append_input(source.get_output().first(size));
      source.consume_output(size);
      return size;
    };
    feed::FrameChannel& channel = reader->get_channel(node.name);
    if (!node.session) {
      node.session.emplace(*node.source, node.consumers);
      channel.consume_output(sizeof(feed::kPreface));
    }
    transfer_output(channel, node.session->get_channel());
    ASSERT_TRUE(node.session->serve_requests(now));
    received_size += transfer_output(node.session->get_channel(), channel);
    if (channel.get_input_size() == 0) return;
    ASSERT_TRUE(reader->read_replies(node.name, now));
  }

  std::map<std::string, std::string> get_committed_texts() const {
    std::map<std::string, std::string> texts;
    for (const auto& [account, stream] : streams) {
      if (!stream.text.empty()) texts[account] = stream.text;
    }
    return texts;
  }

  const bool is_replicated;
  const std::vector<std::string> names = {"a", "b", "c"};
  std::mt19937_64 random;
  TimePoint now;
  Duration commit_clock_offset{};
  std::size_t max_transfer_size = SIZE_MAX;  // For each node, direction and step.
  std::size_t received_size = 0;
  std::map<std::string, Node> nodes;
  std::map<Incarnation, std::uint64_t> end_indexes;
  std::map<Incarnation, std::uint64_t> end_positions;
  std::set<Incarnation> copied_logs;
  std::size_t max_retained_count = SIZE_MAX;
  std::map<Incarnation, LogRecord> records;
  std::map<Incarnation, std::uint64_t> floors;
  std::set<Incarnation> changed_logs;  // Since the consumer's last update.
  FeedCursor initial_cursor;           // Until the consumer's first update.
  bool is_controller_running = true;
  bool is_verified = true;
  std::map<std::string, Stream> streams;  // By account.
  std::optional<feed::FeedReader> reader;
  FeedCallback record_observer;
  std::function<void()> record_callback;
  std::map<std::string, std::string> received;  // By account.
};

}  // namespace hst

// Nodes on memory disks and a consumer, connected without a transport.
#pragma once

#include <random>

#include "consensus/commands.h"
#include "feed/feed_reader.h"
#include "feed/feed_session.h"
#include "hst/log_payload.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {

struct FeedHarness {
  struct Node : GroupHarness {
    using GroupHarness::GroupHarness;
    bool is_paused = false;
    feed::ConsumerTable consumers;
    std::optional<feed::FeedSession> session;
  };
  struct Stream {
    Epoch epoch;
    std::string text;
    LogPosition position;  // After its last record.
  };

  // Three nodes, which all hold every log or only their own.
  explicit FeedHarness(bool has_replication, std::uint64_t seed = 1)
      : is_replicated(has_replication), random(seed) {
    for (const std::string& name : names) {
      Node& node = nodes.try_emplace(name, name, random()).first->second;
      node.now += std::chrono::seconds(random() % 1000);  // Their clocks differ.
      restart_node(name);
    }
  }

  void restart_node(const std::string& name) {
    Node& node = nodes.at(name);
    disconnect_node(name);
    if (!is_replicated) {
      node.restart_log();
      return;
    }
    const Incarnation previous = node.group ? node.group->get_incarnation() : Incarnation{};
    node.restart_storage();
    if (previous == Incarnation{}) node.group->save_peer_history({.confirmed_names = names});
    if (!end_indexes.contains(previous)) return;
    for (auto& [member_name, member] : nodes) member.group->mark_sealed(previous, end_indexes[previous]);
  }

  void limit_retention() {
    for (auto& [name, node] : nodes) {
      node.config.retention_size = 4 * node.config.segment_size;
      restart_node(name);
    }
  }

  void disconnect_node(const std::string& name) {
    nodes.at(name).session.reset();
    if (reader) reader->open_channel(name);
  }

  // The node takes over the account's connection, and commits one record for each byte in one batch.
  void commit_orders(const std::string& name, const std::string& account, std::string_view text,
                     bool is_copied = true) {
    Node& node = nodes.at(name);
    Stream& stream = streams[account];
    const Incarnation log = node.get_source().get_incarnation();
    const ConnectionId connection{storage::compute_checksum(to_bytes(account))};
    storage::Entry entry{.position = ++end_positions[log]};
    if (stream.position.incarnation != log) {
      stream.epoch = Epoch{stream.epoch.get_value() + 1};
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
      is_replicated ? storage::encode_record(record, entry.data) : node.log->append_record(record);
      stream.text += byte;
    }
    if (!is_replicated) return node.log->flush_records();
    if (is_start)
      storage::encode_record({connection, stream.epoch, SessionRecord{SessionRecord::Kind::kStart, account}},
                             entry.data);
    commit_entry(name, std::move(entry), is_copied);
  }

  // The node takes over the account's state, and commits `text` as the only record of a new connection.
  void commit_account_session(const std::string& name, const std::string& account, std::string_view text) {
    Stream& stream = streams[account];
    const Incarnation log = nodes.at(name).get_source().get_incarnation();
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

  // A snapshot repeats the position of the previous entry.
  void commit_snapshot(const std::string& name, bool is_copied) {
    const Incarnation log = nodes.at(name).get_source().get_incarnation();
    commit_entry(name, {.position = end_positions[log], .kind = replication::kBeginEntryKind}, is_copied);
  }

  void commit_entry(const std::string& name, storage::Entry entry, bool is_copied) {
    const Incarnation log = nodes.at(name).get_source().get_incarnation();
    const std::uint64_t index = end_indexes[log]++;
    entry.time = SystemTime{now.time_since_epoch() + commit_clock_offset};
    // Each entry is a generation, so that retention can remove it.
    const storage::GenerationId id{log, index + 1};
    for (auto& [member_name, member] : nodes) {
      if (!is_copied && member_name != name) continue;
      member.group->open_generation(id, index, {name});
      member.group->append_entry(id, index, view_entry(entry));
      member.group->mark_committed(id, index + 1);
      member.group->release_generation(id);
      member.group->flush_changes();
    }
  }

  void start_consumer(const FeedOptions& options = {}) {
    for (auto& [name, node] : nodes) node.session.reset();
    reader.emplace(options, is_replicated ? 3 : 1, [this](const FeedRecord& record) {
      received[std::string(record.account)] += to_text(record.data);
      if (record_observer) record_observer(record);
      if (record_callback) record_callback();
    });
    reader->set_nodes({{"a"}, {"b"}, {"c"}}, now);
  }
  void restart_consumer(FeedOptions options = {}) {
    options.cursor = parse_feed_cursor(format_feed_cursor(reader->get_cursor()));
    start_consumer(options);
  }

  void run_for(Duration duration) {
    for (constexpr Duration kStep = std::chrono::milliseconds{5}; duration > Duration::zero();
         duration -= kStep) {
      now += kStep;
      reader->advance_time(now);
      for (auto& [name, node] : nodes) {
        node.advance_time(kStep);
        if (!node.is_paused) exchange_bytes(node);
      }
    }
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
      node.session.emplace(node.get_source(), node.consumers);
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
  std::map<std::string, Stream> streams;  // By account.
  std::optional<feed::FeedReader> reader;
  FeedCallback record_observer;
  std::function<void()> record_callback;
  std::map<std::string, std::string> received;  // By account.
};

}  // namespace hst

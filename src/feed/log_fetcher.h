#pragma once

#include <deque>

#include "feed/log_table.h"

namespace hst::feed {

struct FetchedEntry : SelectedEntry {
  std::uint64_t next_round = 0;  // The first round that starts after the entry was committed.
  bool follows_loss = false;     // See ReadReply::ends_with_loss.
};

// Keeps the next entries of one log buffered, from whichever node has them.
class LogFetcher {
 public:
  LogFetcher(Incarnation log, std::uint64_t index) : log_(log), index_(index) {}

  void request_entries(const LogTable& table, NodeChannels& nodes, TimePoint now);
  // Whether `reply` continues the buffer. Otherwise it is late, or its node failed to read.
  bool is_expected(const ReadReply& reply) const {
    return reply.begin_index == index_ && !reply.entries.empty();
  }
  void add_reply(const std::string& node_name, ReadReply reply, std::uint64_t next_round, TimePoint now);
  // Continues behind `reply` without buffering its entries.
  void skip_reply(const std::string& node_name, const ReadReply& reply, TimePoint now);
  void handle_reconnection(const std::string& node_name);
  // It keeps the buffered entries.
  void skip_to(std::uint64_t index);
  void clear_entries();

  // Null if the buffer is empty.
  const FetchedEntry* get_first_entry() const { return entries_.empty() ? nullptr : &entries_.front(); }
  const std::deque<FetchedEntry>& get_entries() const { return entries_; }
  void pop_entry();
  bool is_full() const;
  std::uint64_t get_end_index() const { return index_; }

 private:
  // How long a node may withhold an entry before another is asked as well. An early retry costs one duplicate
  // reply.
  static constexpr Duration kMinReadTimeout = std::chrono::milliseconds{100};
  static constexpr Duration kMaxReadTimeout = std::chrono::seconds{4};

  void send_request(NodeChannels& nodes, const std::string& node_name);

  Incarnation log_;
  std::uint64_t index_;
  std::deque<FetchedEntry> entries_;
  std::size_t buffered_size_ = 0;
  std::string node_name_;  // Of the last request or reply.
  bool has_request_ = false;
  std::optional<TimePoint> retry_time_;          // Set once the requested entry is known to be held.
  std::optional<TimePoint> first_request_time_;  // Likewise, but a retry keeps it.
  Duration read_timeout_ = kMinReadTimeout;      // It follows the last reply's delay, and doubles per retry.
};

}  // namespace hst::feed

#pragma once

#include <deque>

#include "feed/cluster_view.h"

namespace hst::feed {

struct FetchedEntry : SelectedEntry {
  std::uint64_t next_round = 0;  // The first round that starts after the entry was committed.
  bool is_lossy_seal = false;
};

// Keeps the next entries of one log buffered, from whichever node has them.
class LogFetcher {
 public:
  LogFetcher(Incarnation log, std::uint64_t index) : log_(log), index_(index) {}

  void request_entries(ClusterView& cluster, TimePoint now);
  // Whether `reply` continues the buffer. Otherwise it is late, or its node failed to read.
  bool is_expected(const ReadReply& reply) const {
    return reply.begin_index == index_ && !reply.entries.empty();
  }
  void add_reply(const std::string& node_name, ReadReply reply, std::uint64_t next_round);
  void handle_reconnection(const std::string& node_name);
  void skip_to(std::uint64_t index);

  // Null if the buffer is empty.
  const FetchedEntry* get_first_entry() const { return entries_.empty() ? nullptr : &entries_.front(); }
  void pop_entry();
  bool is_full() const;
  std::uint64_t get_end_index() const { return index_; }

 private:
  void send_request(ClusterView& cluster, const std::string& node_name);

  Incarnation log_;
  std::uint64_t index_;
  std::deque<FetchedEntry> entries_;
  std::size_t buffered_size_ = 0;
  std::string node_name_;  // Of the last request or reply.
  bool has_request_ = false;
  std::optional<TimePoint> retry_time_;  // Set once the requested entry is known to be held.
};

}  // namespace hst::feed

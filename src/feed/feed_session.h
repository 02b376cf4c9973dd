#pragma once

#include <map>

#include "feed/consumer_table.h"
#include "feed/feed_protocol.h"
#include "feed/frame_channel.h"
#include "storage/log_source.h"

namespace hst::feed {

// A node's side of one consumer's connection.
class FeedSession {
 public:
  FeedSession(LogSource& source, ConsumerTable& consumers, FeedService::MemberLister list_members = {})
      : source_(source), consumers_(consumers), list_members_(std::move(list_members)) {}
  ~FeedSession();
  FeedSession(const FeedSession&) = delete;
  FeedSession& operator=(const FeedSession&) = delete;

  // Its input starts after the preface.
  FrameChannel& get_channel() { return channel_; }
  // Handles the input, and writes the replies that are ready. Returns false if the input is invalid.
  bool serve_requests(TimePoint now);
  void announce_last_record();
  TimePoint get_next_deadline() const { return has_output_capacity() ? inventory_deadline_ : kNever; }

 private:
  struct Read {
    std::uint64_t index = 0;
    std::optional<storage::EntryRead> entries;
  };

  bool has_output_capacity() const;
  bool read_requests(TimePoint now);
  void handle_request(const Subscription& subscription, TimePoint now);
  void handle_request(const InventoryRequest& request, TimePoint now);
  void handle_request(const ReadRequest& request, TimePoint now);
  void send_inventory(bool is_complete);
  NodeReport make_node_report();
  void serve_reads();
  // Sends the reply if the entries have been read.
  bool finish_read(Incarnation log);
  SelectedEntry select_records(std::uint64_t index, const storage::Entry& entry) const;

  LogSource& source_;
  ConsumerTable& consumers_;
  const FeedService::MemberLister list_members_;
  std::vector<std::string> reported_confirmed_names_;
  std::vector<std::string> reported_members_;
  bool has_last_record_ = false;
  std::optional<ConsumerTable::ConnectionKey> connection_key_;  // Set while the table counts this connection.
  FrameChannel channel_;
  Subscription subscription_;
  std::uint64_t round_ = 0;
  std::uint64_t answered_round_ = 0;
  std::map<Incarnation, storage::LogDescription> reported_logs_;
  std::set<Incarnation> open_logs_;  // Those of `reported_logs_` that had an open generation.
  TimePoint inventory_deadline_ = kNever;
  std::map<Incarnation, Read> reads_;
  Incarnation last_started_log_;  // The next turn starts behind it.
};

}  // namespace hst::feed

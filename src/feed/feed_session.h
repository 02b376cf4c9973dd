#pragma once

#include <map>

#include "feed/consumer_table.h"
#include "feed/feed_protocol.h"
#include "feed/frame_channel.h"

namespace hst::feed {

// A node's side of one consumer's connection.
class FeedSession {
 public:
  FeedSession(LogSource& source, ConsumerTable& consumers) : source_(source), consumers_(consumers) {}
  ~FeedSession();
  FeedSession(const FeedSession&) = delete;
  FeedSession& operator=(const FeedSession&) = delete;

  // Its input starts after the preface.
  FrameChannel& get_channel() { return channel_; }
  // Handles the input, and writes the replies that are ready. Returns false if the input is invalid.
  bool serve_requests(TimePoint now);
  TimePoint get_next_deadline() const { return has_output_capacity() ? inventory_deadline_ : kNever; }

 private:
  struct Read {
    std::uint64_t index = 0;
    std::optional<std::future<Bytes>> frame;  // Of the ReadReply.
  };

  bool has_output_capacity() const;
  bool read_requests(TimePoint now);
  void handle_request(const Subscription& subscription, TimePoint now);
  void handle_request(const InventoryRequest& request, TimePoint now);
  void handle_request(const ReadRequest& request, TimePoint now);
  void send_inventory();
  void serve_reads();
  // Sends the reply if it is ready.
  bool finish_read(Incarnation log);

  LogSource& source_;
  ConsumerTable& consumers_;
  std::optional<ConsumerTable::ConnectionKey> connection_key_;  // Set while the table counts this connection.
  FrameChannel channel_;
  // Running reads share it.
  std::shared_ptr<const Subscription> subscription_ = std::make_shared<Subscription>();
  std::uint64_t round_ = 0;
  std::uint64_t answered_round_ = 0;
  std::uint64_t chunk_version_ = 0;                  // For ChunkStore::list_changed_logs().
  std::map<Incarnation, LogDescription> open_logs_;  // As last reported. They change without a new version.
  TimePoint inventory_deadline_ = kNever;
  std::map<Incarnation, Read> reads_;
  Incarnation last_started_log_;  // The next turn starts behind it.
};

}  // namespace hst::feed

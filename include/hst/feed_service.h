// A node's side of the feed, without I/O. See docs/guides/feed.md.
#pragma once

#include <memory>

#include "hst/endpoint.h"

namespace hst {

class LogSource;

struct FeedConsumerStatus {
  std::string name;
  bool is_connected = false;
  Duration lag{};  // The consumer has read all records that are older.
};

// It checks no identity, so only the events of connections that may read every record are passed to it.
class FeedService {
 public:
  // Both must outlive the service.
  FeedService(Endpoint& endpoint, LogSource& source);
  ~FeedService();

  // Returns whether the connection belongs to the feed, which its first byte decides; the caller then ignores
  // the event. It returns false for Closed.
  bool handle_event(const Event& event);
  // Call it once per iteration, after the events. It is cheap without a consumer.
  void serve_consumers(TimePoint now);
  TimePoint get_next_deadline() const;
  // The connected consumers, and the named ones that this node has served.
  std::vector<FeedConsumerStatus> list_consumers() const;
  // The age of the newest record that this process has removed, or zero if it has removed none.
  Duration get_retained_duration() const;

 private:
  struct Sessions;

  Endpoint& endpoint_;
  LogSource& source_;
  std::unique_ptr<Sessions> sessions_;
};

}  // namespace hst

// A node's side of the feed, without I/O. See docs/guides/feed.md.
#pragma once

#include <functional>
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
  using MemberLister = std::function<std::vector<std::string>()>;

  // Both must outlive the service.
  // `list_members` returns the names of the cluster's nodes, from which a consumer learns that it lacks one.
  FeedService(Endpoint& endpoint, LogSource& source, MemberLister list_members = {});
  ~FeedService();

  // Returns whether the connection belongs to the feed, which its first byte decides; the caller then ignores
  // the event. It returns false for Closed.
  bool handle_event(const Event& event);
  // Call it once per iteration, after the events. It is cheap without a consumer.
  void serve_consumers(TimePoint now);
  // Tells the consumers that this process will append no further record. Call it before closing their
  // connections.
  void announce_last_record();
  TimePoint get_next_deadline() const;
  // The connected consumers, and the named ones that this node has served.
  std::vector<FeedConsumerStatus> list_consumers() const;
  // The age of the newest record that this process has removed, or zero if it has removed none.
  Duration get_retained_duration() const;

 private:
  struct Sessions;

  Endpoint& endpoint_;
  LogSource& source_;
  const MemberLister list_members_;
  std::unique_ptr<Sessions> sessions_;
};

}  // namespace hst

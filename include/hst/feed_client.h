// A consumer's side of the feed, without I/O. Most programs use hst/feed.h instead.
#pragma once

#include <memory>

#include "hst/endpoint.h"
#include "hst/feed_types.h"

namespace hst {

struct FeedNode {
  std::string name;
  SocketAddress address;
  // As in LogNode. Without it, the consumer assumes that the node can share a log group with any other.
  std::string failure_domain;
  bool has_drain_mark = false;
  bool keeps_logs = false;  // Its drain copies no log to other nodes.
};

class FeedClient {
 public:
  // `endpoint` has an operator's or a consumer's credentials, and must outlive the client. `replica_count` is
  // the cluster's. Throws Error if `options` are invalid.
  FeedClient(Endpoint& endpoint, const FeedOptions& options, std::size_t replica_count,
             FeedCallback callback);
  ~FeedClient();

  // All nodes of the cluster.
  void set_nodes(const std::vector<FeedNode>& nodes, TimePoint now);
  void set_nodes(const std::map<std::string, SocketAddress>& addresses, TimePoint now);
  // Ignores the events of other connections.
  void handle_event(const Event& event, TimePoint now);
  // Runs the callback for each record that is ready. Returns whether the cursor has moved.
  bool advance_time(TimePoint now);
  // handle_event() can change it.
  TimePoint get_next_deadline() const;

  const FeedCursor& get_cursor() const;
  // It visits every node and log.
  FeedStatus get_status() const;
  bool is_caught_up() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst

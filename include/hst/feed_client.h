// A consumer's side of the feed, without I/O. Most programs use hst/feed.h instead.
#pragma once

#include <memory>

#include "hst/endpoint.h"
#include "hst/feed_types.h"
#include "hst/log_record.h"

namespace hst {

// The changes of the controller's `logs/` and `floors/` records. The first update has all of them.
struct FeedLogUpdate {
  std::vector<LogRecord> records;
  std::map<Incarnation, std::uint64_t> floors;  // The entries of that log below this index have expired.
  // The records list every log that had a commit when the client was created.
  bool is_verified = false;
  // Only in the first update, instead of their records and floors: finished logs that have no position in the
  // initial cursor, and at most its `finished_serial`.
  std::vector<Incarnation> passed_logs;
};

class FeedClient {
 public:
  // `endpoint` has an operator's or a consumer's credentials, and must outlive the client.
  // Throws Error if `options` are invalid.
  FeedClient(Endpoint& endpoint, const FeedOptions& options, FeedCallback callback);
  ~FeedClient();

  // All nodes of the cluster.
  void set_nodes(const std::map<std::string, SocketAddress>& addresses, TimePoint now);
  // The client reads only the logs that have a record.
  void update_logs(const FeedLogUpdate& update, TimePoint now);
  // While false, new logs may be unknown, so the reported lag grows unless every node is reachable.
  void set_controller_reachable(bool is_reachable);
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

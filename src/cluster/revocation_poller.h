#pragma once

#include "cluster/control_client.h"
#include "cluster/directory_watcher.h"
#include "cluster/revocation_votes.h"

namespace hst {

// Copies the revocations that a node has lost or missed from other nodes, at its start and then periodically.
// It never lifts one.
class RevocationPoller {
 public:
  // `directory` and `credentials`, which are the node's current ones, must outlive this object.
  // `round_callback` runs after each round of requests, with the number of lists that it has received.
  RevocationPoller(EventLoop& loop, const ClusterConfig& cluster, std::string node_name,
                   DirectoryWatcher& directory, const std::shared_ptr<const Credentials>& credentials,
                   bool has_saved_list, std::function<void(std::size_t list_count)> round_callback);
  ~RevocationPoller() { loop_.cancel_timer(timer_); }

  // See RevocationList::is_complete.
  bool is_complete() const { return is_complete_; }
  // Call it for each change of an operator, which other nodes may receive later.
  void handle_change(const DirectoryChange& change);

 private:
  void start_round();
  void handle_reply(const std::string& name, const ControlReply::Body& reply);
  void finish_round();

  EventLoop& loop_;
  const std::string node_name_;
  DirectoryWatcher& directory_;
  const std::shared_ptr<const Credentials>& credentials_;
  const std::function<void(std::size_t)> round_callback_;
  ControlClient client_;
  TimerId timer_;
  Duration retry_interval_;
  bool is_complete_;
  std::map<std::string, TimePoint> unrevoke_times_;
  // Of the current round.
  TimePoint start_time_;
  std::size_t request_count_ = 0;
  std::size_t reply_count_ = 0;  // Failures included.
  RevocationVotes votes_;
};

}  // namespace hst

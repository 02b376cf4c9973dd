#pragma once

#include "cluster/control_client.h"
#include "cluster/directory_watcher.h"
#include "cluster/revocation_votes.h"

namespace hst {

// Copies the revocations that a node has lost or missed from other nodes, at its start and then periodically.
// It never lifts one. A consumer, whose `node_name` is empty, copies only those of keys.
class RevocationPoller {
 public:
  // `directory` and `credentials`, which are the current ones, must outlive this object. `start_callback`
  // runs after each result in `directory`, until its argument says that the node may serve clients.
  RevocationPoller(EventLoop& loop, const ClusterConfig& cluster, std::string node_name,
                   DirectoryWatcher& directory, const std::shared_ptr<const Credentials>& credentials,
                   std::function<void(bool is_ready)> start_callback);
  ~RevocationPoller() { loop_.cancel_timer(timer_); }

  // See RevocationList::is_complete.
  bool is_complete() const { return is_complete_; }
  // Call it for each change of an operator, which other nodes may receive later.
  void handle_change(const DirectoryChange& change);

 private:
  void start_round();
  void handle_reply(const std::string& name, const ControlReply::Body& reply);
  bool has_own_list() const { return is_complete_ && !node_name_.empty(); }
  // Whether most voters have `entries`, so that the missing replies cannot change the result.
  bool has_majority(const std::vector<std::string>& entries) const;
  bool is_conclusive() const {
    return votes_.count_complete_lists() > 0 || votes_.count_lists() == request_count_;
  }
  void apply_votes();
  void finish_round();

  EventLoop& loop_;
  const std::string node_name_;
  DirectoryWatcher& directory_;
  const std::shared_ptr<const Credentials>& credentials_;
  const std::function<void(bool)> start_callback_;
  ControlClient client_;
  TimerId timer_;
  Duration retry_interval_;
  bool is_complete_;
  bool is_ready_ = false;
  std::map<std::string, TimePoint> unrevoke_times_;
  // Of the current round.
  TimePoint start_time_;
  std::size_t request_count_ = 0;
  std::size_t reply_count_ = 0;            // Failures included.
  std::size_t earlier_release_count_ = 0;  // The running nodes that cannot list their revocations.
  RevocationVotes votes_;
};

}  // namespace hst

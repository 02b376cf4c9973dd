// The unfinished logs whose records name this node as a member, although it has no copy.
#pragma once

#include <map>
#include <set>

#include "log_group/group_context.h"
#include "log_group/inquiry_timer.h"

namespace hst::replication {

// It asks the other members, which then send their copy. If none has one, the log is lost. That changes no
// record, because a node may have started without its disk, and return with it.
class MissingLogs {
 public:
  explicit MissingLogs(GroupContext& context) : context_(context) {}

  // It starts again for a log that it has.
  void add_log(Incarnation log) { ask_members(log, logs_[log] = {}); }
  void remove_log(Incarnation log) { logs_.erase(log); }
  void handle_reply(const Peer& sender, const PollReply& reply);
  void run_tick();
  bool is_lost(Incarnation log) const { return logs_.contains(log) && logs_.at(log).is_lost; }
  // Of the lost logs whose records need this node.
  std::size_t count_lost_duties() const;

 private:
  struct Search {
    InquiryTimer timer;
    std::set<std::string> lacking_names;  // Of the nodes that have answered so since the last question.
    bool is_lost = false;
  };

  // The members and the proposed ones, except this node and those that have left the cluster.
  std::set<std::string> list_possible_holders(const LogRecord& record) const;
  void ask_members(Incarnation log, Search& search);

  GroupContext& context_;
  std::map<Incarnation, Search> logs_;
};

}  // namespace hst::replication

// Keeps a sealed log on all its running members until it expires. Such a log may have neither a leader nor a
// quorum, so every holder asks the others, and relays its copy to one that lacks it.
#pragma once

#include "consensus/consensus.h"
#include "log_group/group_context.h"

namespace hst::replication {

class SealMonitor {
 public:
  explicit SealMonitor(GroupContext& context) : context_(context) {}

  // Whether the log has been sealed for answer_retention.
  bool has_expired() const { return get_age() >= context_.config.answer_retention; }
  // Whether a member could hold the log, and has not confirmed its copy since its last reconnection.
  bool is_under_replicated(const Group& group) const;

  void handle_query(const SealQuery& query);
  void handle_reply(std::size_t slot, const SealReply& reply);
  void handle_reconnection(std::size_t slot) { copies_[slot] = {}; }
  void handle_new_generation() { copies_ = {}; }
  void run_update(Consensus& consensus);

 private:
  struct MemberCopy {
    bool is_confirmed = false;
    TimePoint query_time = TimePoint::min();
    std::optional<Progress> progress;  // Set from a reply until the relay.
  };

  Duration get_age() const {
    return context_.schedule.get_time() - std::min(seal_time_, context_.schedule.get_time());
  }
  bool is_confirmation_due(const Group& group, std::size_t slot) const;

  GroupContext& context_;
  TimePoint seal_time_ = kNever;  // The first update sets it, because recovery precedes the schedule's start.
  std::array<MemberCopy, kMaxMemberCount> copies_;
};

}  // namespace hst::replication

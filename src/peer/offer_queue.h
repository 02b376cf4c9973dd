#pragma once

#include <list>
#include <map>

#include "base/timers.h"
#include "crypto/erasing.h"
#include "wire/peer_messages.h"

namespace hst::core {

// The offers that wait for credit at a target. The links take turns, so a drain does not delay logons.
class OfferQueue {
 public:
  struct Entry {
    ConnectionHandle link;
    ConnectionEpoch attempt;
    Erasing<OfferMessage> offer;
  };

  std::size_t get_size() const { return positions_.size(); }
  bool is_empty() const { return positions_.empty(); }

  // Ignores an attempt that is already queued.
  void push_offer(const Entry& entry);
  // Requires !is_empty().
  Entry pop_offer();
  void remove_offer(const ConnectionEpoch& attempt);
  void remove_link(ConnectionHandle link);

 private:
  std::map<ConnectionHandle, std::list<Entry>> entries_by_link_;  // No list is empty.
  std::map<ConnectionEpoch, std::list<Entry>::iterator> positions_;
  ConnectionHandle last_served_link_;
};

// Keeps a backlog of offers moving at a minimum rate, even without credit (protocol.md, "Credit"). Most of an
// overload comes from other traffic, so a lower rate would hardly shorten it, while the offers would miss P5.
class BacklogTimer {
 public:
  // The first offer has started to wait.
  void start(TimePoint now) { deadline_ = now + kMaxCreditWait; }
  // When the next offer is due.
  TimePoint get_deadline() const { return deadline_; }
  void handle_accepted_offer(TimePoint now) {
    if (now >= deadline_) deadline_ = std::max(deadline_, now - kMaxLateness) + kOfferInterval;
  }

 private:
  // Credit alone paces a shorter backlog. This is an eighth of P5's 2 s.
  static constexpr Duration kMaxCreditWait = 250ms;
  // A tenth of a core, at the 100 us that a handoff costs its target.
  static constexpr Duration kOfferInterval = 1ms;
  // A process that waits longer for a core does not catch up, so its rate falls with its share of the CPU.
  static constexpr Duration kMaxLateness = 20ms;

  TimePoint deadline_ = kNever;
};

}  // namespace hst::core

#pragma once

#include <list>
#include <map>

#include "wire/peer_messages.h"

namespace hst::core {

// The offers that wait for credit at a target. The links take turns, so a drain does not delay logons.
class OfferQueue {
 public:
  struct Entry {
    ConnectionHandle link;
    ConnectionEpoch attempt;
    OfferMessage offer;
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

}  // namespace hst::core

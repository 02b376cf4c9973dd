#include "peer/offer_queue.h"

namespace hst::core {

void OfferQueue::push_offer(const Entry& entry) {
  if (positions_.contains(entry.attempt)) return;
  std::list<Entry>& entries = entries_by_link_[entry.link];
  positions_[entry.attempt] = entries.insert(entries.end(), entry);
}

OfferQueue::Entry OfferQueue::pop_offer() {
  auto link = entries_by_link_.upper_bound(last_served_link_);
  if (link == entries_by_link_.end()) link = entries_by_link_.begin();
  const Entry entry = link->second.front();
  last_served_link_ = entry.link;
  remove_offer(entry.attempt);
  return entry;
}

void OfferQueue::remove_offer(const ConnectionEpoch& attempt) {
  const auto position = positions_.extract(attempt);
  if (!position) return;
  const auto link = entries_by_link_.find(position.mapped()->link);
  link->second.erase(position.mapped());
  if (link->second.empty()) entries_by_link_.erase(link);
}

void OfferQueue::remove_link(ConnectionHandle link) {
  if (const auto entries = entries_by_link_.extract(link)) {
    for (const Entry& entry : entries.mapped()) positions_.erase(entry.attempt);
  }
}

}  // namespace hst::core

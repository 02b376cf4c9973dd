#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "stream/offset_buffer.h"

namespace hst::core {

// The connections that wait for a send capacity which only other connections can free.
class CapacityWaiters {
 public:
  using Waiter = std::pair<std::size_t, ConnectionHandle>;  // The first is the free size that it awaits.

  void add_waiter(const BufferQuota& quota, const Waiter& waiter) {
    auto queue = std::ranges::find(queues_, &quota, &Queue::quota);
    if (queue == queues_.end()) queue = queues_.insert(queue, Queue{&quota});
    queue->waiters.insert(waiter);
  }
  void remove_waiter(const Waiter& waiter) {
    for (Queue& queue : queues_) queue.waiters.erase(waiter);
    std::erase_if(queues_, [](const Queue& queue) { return queue.waiters.empty(); });
  }
  std::optional<ConnectionHandle> find_due_waiter() const {
    for (const auto& [quota, waiters] : queues_) {
      if (waiters.begin()->first <= quota->get_free_size()) return waiters.begin()->second;
    }
    return std::nullopt;
  }

 private:
  struct Queue {
    const BufferQuota* quota;
    absl::btree_set<Waiter> waiters;
  };

  std::vector<Queue> queues_;  // Only a nearly full quota has one, so they are few.
};

}  // namespace hst::core

#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "hst/events.h"

namespace hst::runtime {

// Delays the events of new terminals, operators and consumers while the node does not know the revocations.
class ClientGate {
 public:
  explicit ClientGate(std::function<void(const Event&)> handler) : handler_(std::move(handler)) {}

  bool is_open() const { return is_open_; }

  void handle_event(const Event& event) {
    if (is_open_) return handler_(event);
    const auto* accepted = std::get_if<Accepted>(&event.details);
    if (accepted != nullptr && accepted->peer.role != PeerRole::kServer)
      delayed_events_.try_emplace(event.handle);
    const auto entry = delayed_events_.find(event.handle);
    if (entry == delayed_events_.end()) return handler_(event);
    entry->second.push_back(event);
    if (std::holds_alternative<Closed>(event.details)) delayed_events_.erase(entry);
  }

  void release_events() {
    is_open_ = true;
    for (const auto& [handle, events] : std::exchange(delayed_events_, {})) {
      for (const Event& event : events) handler_(event);
    }
  }

 private:
  bool is_open_ = false;
  std::function<void(const Event&)> handler_;
  std::map<ConnectionHandle, std::vector<Event>> delayed_events_;
};

}  // namespace hst::runtime

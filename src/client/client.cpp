#include "hst/client.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace hst {
namespace {

bool is_last_event(const Event& event) {
  const auto* closed = std::get_if<Closed>(&event.details);
  return closed != nullptr ? closed->cause == CloseCause::kCompleted
                           : std::holds_alternative<FinalOffsetResolved>(event.details);
}

}  // namespace

void Client::advance_time(TimePoint now) {
  now_ = std::max(now_, now);
  if (get_next_deadline() > now_) return;
  dispatch_events([this] {
    while (!timers_.empty() && timers_.begin()->first.first <= now_) {
      Connector& connector = *timers_.begin()->second;
      set_timer(connector, kNever);
      connector.handle_timer();
    }
  });
}

bool Client::handle_event(Event& event) {
  const auto route = routes_.find(event.handle);
  if (route == routes_.end()) return false;
  Connector* connector = route->second;
  if (is_last_event(event)) routes_.erase(route);
  if (connector != nullptr) dispatch_events([&] { connector->handle_event(event); });
  return true;
}

TimePoint Client::get_next_deadline() const {
  if (!events_.empty()) return now_;
  return timers_.empty() ? kNever : timers_.begin()->first.first;
}

void Client::abandon_connection(ConnectionHandle handle) {
  const auto route = routes_.find(handle);
  if (route == routes_.end()) return;
  route->second = nullptr;
  endpoint_.abort(handle, "the client no longer needs the connection");
}

void Client::set_timer(Connector& connector, TimePoint deadline) {
  timers_.erase({std::exchange(connector.timer_deadline_, deadline), connector.get_id()});
  if (deadline == kNever) return;
  timers_[{deadline, connector.get_id()}] = &connector;
  if (wakeup_callback_) wakeup_callback_();
}

void Client::queue_event(Connector& connector, ConnectorEvent event) {
  events_.emplace_back(&connector, std::move(event));
  if (!is_dispatching_ && wakeup_callback_) wakeup_callback_();
}

void Client::discard_events(const Connector& connector) {
  for (std::size_t index = next_event_index_; index < events_.size(); ++index) {
    if (events_[index].first == &connector) events_[index].first = nullptr;
  }
}

void Client::dispatch_events(const std::function<void()>& produce_events) {
  is_dispatching_ = true;
  const absl::Cleanup end_dispatch = [this] {
    is_dispatching_ = false;
    if (!events_.empty() && wakeup_callback_) wakeup_callback_();  // A handler has thrown.
  };
  produce_events();
  while (next_event_index_ < events_.size()) {
    const auto [connector, event] = std::move(events_[next_event_index_++]);
    if (connector == nullptr) continue;
    const Connector::EventHandler handler = connector->handler_;  // The copy outlives the Connector.
    handler(event);
  }
  events_.clear();
  next_event_index_ = 0;
}

}  // namespace hst

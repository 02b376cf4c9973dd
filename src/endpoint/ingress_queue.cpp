#include "endpoint/ingress_queue.h"

#include "endpoint/retry_schedule.h"

namespace hst::core {
namespace {

struct FifoLimits {
  Duration max_wait;
  std::size_t max_count;
};

constexpr std::array<FifoLimits, kQueuedClasses.size()> kFifoLimits{{
    {50ms, 4096},                    // A client with a failover_timeout of 100 ms has repeated its query.
    {},                              // Established connections have no FIFO queue.
    {2 * kMaxRepeatInterval, 4096},  // Every message of this class has been repeated.
    {250ms, 500},                    // One core completes these handshakes in that time.
}};

// The server slows down as it admits clients, so deferred ones return too early. Refused again, they would
// join the end of the schedule.
constexpr FifoLimits kDeferredHandshakeLimits{2s, 4096};

// Decrypting this many bytes costs as much as a connection's event, reply and system calls.
constexpr std::size_t kTurnSize = 12'000;
// This many turns take longer than a cache miss.
constexpr std::size_t kFlowPrefetchDistance = 8;

constexpr std::size_t kMaxFlowSize = std::size_t{8} << 20;
constexpr std::size_t kMaxSize = std::size_t{64} << 20;
// An empty queue keeps the memory for about one round of orders.
constexpr std::size_t kMaxRetainedSize = 128 << 10;

std::size_t get_memory_size(const IngressQueue::Datagram& datagram) {
  return sizeof datagram + datagram.bytes.size();
}

FifoLimits get_fifo_limits(const IngressQueue::Classification& classification) {
  const bool was_deferred = classification.traffic_class == TrafficClass::kNewHandshake &&
                            classification.handshake_age >= RetrySchedule::kMinDelay;
  return was_deferred ? kDeferredHandshakeLimits
                      : kFifoLimits[static_cast<std::size_t>(classification.traffic_class)];
}

}  // namespace

bool IngressQueue::push(const ReceivedDatagram& received, const Classification& classification,
                        TimePoint arrival_time, TimePoint now) {
  Datagram datagram{received.source,
                    {received.payload.begin(), received.payload.end(), &memory_},
                    arrival_time,
                    now,
                    classification};
  const std::size_t size = get_memory_size(datagram);
  if (size_ >= kMaxSize) return false;
  if (classification.traffic_class == TrafficClass::kEstablished) {
    Flow& flow = flows_.try_emplace(classification.route, &memory_).first->second;
    if (flow.size >= kMaxFlowSize) return false;
    if (flow.size == 0) turns_.push_back(classification.route);
    flow.size += size;
    flow.datagrams.push_back(std::move(datagram));
  } else {
    const auto index = static_cast<std::size_t>(classification.traffic_class);
    if (fifos_[index].size() >= get_fifo_limits(classification).max_count) return false;
    if (classification.traffic_class == TrafficClass::kNewHandshake)
      queued_tokens_.insert(*classification.first_flight);
    fifos_[index].push_back(std::move(datagram));
  }
  size_ += size;
  has_excess_memory_ |= size_ > kMaxRetainedSize;
  return true;
}

IngressQueue::Datagram IngressQueue::pop_front(auto& queue) {
  Datagram datagram = std::move(queue.front());
  queue.pop_front();
  size_ -= get_memory_size(datagram);
  if (datagram.classification.traffic_class == TrafficClass::kNewHandshake)
    queued_tokens_.erase(*datagram.classification.first_flight);
  return datagram;
}

IngressQueue::Datagram IngressQueue::pop(TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kEstablished) return pop_established();
  return pop_front(fifos_[static_cast<std::size_t>(traffic_class)]);
}

IngressQueue::Datagram IngressQueue::pop_established() {
  const Route route = turns_.front();
  if (turns_.size() > kFlowPrefetchDistance) flows_.prefetch(turns_[kFlowPrefetchDistance]);
  Flow& flow = flows_.at(route);
  // Probes and acknowledgements that have been repeated since would only keep the queue long.
  const TimePoint newest_time = flow.datagrams.back().push_time;
  while (newest_time - flow.datagrams.front().push_time > kMaxRepeatInterval &&
         !has_segment(flow.datagrams.front().bytes))
    flow.size -= get_memory_size(pop_front(flow.datagrams));
  Datagram datagram = pop_front(flow.datagrams);
  flow.size -= get_memory_size(datagram);
  turn_size_ += datagram.bytes.size();
  if (flow.size == 0 || turn_size_ >= kTurnSize) {
    turn_size_ = 0;
    turns_.pop_front();
    if (flow.size > 0) turns_.push_back(route);
  }
  if (flow.size == 0) flows_.erase(route);
  return datagram;
}

std::optional<IngressQueue::Datagram> IngressQueue::pop_expired(TimePoint now) {
  for (std::deque<Datagram>& fifo : fifos_) {
    if (!fifo.empty() && now - fifo.front().push_time > get_fifo_limits(fifo.front().classification).max_wait)
      return pop_front(fifo);
  }
  return std::nullopt;
}

void IngressQueue::release_memory() {
  if (!is_empty() || !std::exchange(has_excess_memory_, false)) return;
  memory_.release();
  flows_.rehash(0);
}

bool IngressQueue::has_flow_backlog(Route route) const {
  const auto flow = flows_.find(route);
  return flow != flows_.end() && flow->second.size >= kTurnSize;
}

}  // namespace hst::core

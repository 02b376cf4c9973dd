#include "endpoint/ingress_queue.h"

namespace hst::core {
namespace {

// Rounded from the roofline in performance.md. Only their ratios matter.
constexpr Duration kTurnWork = 12us;  // A connection's event, reply and system calls.
constexpr Duration kByteWork = 1ns;
constexpr Duration kTlsWork = 500us;
// Bounds how long a vote or a commit waits for other work.
constexpr Duration kSliceWork = 3ms;
// The bytes of a full turn cost as much as the turn itself.
constexpr std::size_t kTurnSize = kTurnWork / kByteWork;

// A wait of up to two slices is an ordinary burst.
constexpr Duration kMinReportedDelay = 2 * kSliceWork;
// The reported delay falls by 1 ms in this many, so that senders do not all speed up at once.
constexpr int kDelayFadeDivisor = 4;
// A member can queue the handshakes of 500 resuming clients.
constexpr Duration kMaxHandshakeWait = 500 * kTlsWork;
// Every message of this class has been repeated by then.
constexpr Duration kMaxInProgressWait = 2 * kMaxRepeatInterval;

constexpr std::size_t kMaxFlowSize = std::size_t{8} << 20;
constexpr std::size_t kMaxSize = std::size_t{64} << 20;
constexpr std::size_t kMaxLowerClassCount = 4096;

std::size_t get_memory_size(const IngressQueue::Datagram& datagram) {
  return sizeof datagram + datagram.bytes.size();
}

}  // namespace

bool IngressQueue::try_admit(const Classification& classification, std::size_t size) {
  if (classification.traffic_class == TrafficClass::kControl) return true;
  // A handshake waits until the datagrams behind it have been classified.
  const bool is_overtaking =
      !turns_.empty() || classification.runs_tls ||
      (classification.traffic_class != TrafficClass::kEstablished && !in_progress_.empty());
  if (is_overtaking || slice_.work >= kSliceWork) return false;
  count_work(classification, size);
  return true;
}

bool IngressQueue::push(Datagram datagram) {
  const std::size_t size = get_memory_size(datagram);
  if (size_ >= kMaxSize) return false;
  const Classification classification = datagram.classification;
  if (classification.traffic_class == TrafficClass::kEstablished) {
    Flow& flow = flows_[classification.route];
    if (flow.size >= kMaxFlowSize) return false;
    if (flow.size == 0) turns_.push_back(classification.route);
    flow.size += size;
    flow.datagrams.push_back(std::move(datagram));
  } else {
    auto& queue = classification.traffic_class == TrafficClass::kInProgress ? in_progress_ : handshakes_;
    if (queue.size() >= kMaxLowerClassCount) return false;
    queue.push_back(std::move(datagram));
  }
  size_ += size;
  return true;
}

IngressQueue::Datagram IngressQueue::pop_front(auto& queue) {
  Datagram datagram = std::move(queue.front());
  queue.pop_front();
  size_ -= get_memory_size(datagram);
  return datagram;
}

std::optional<IngressQueue::Datagram> IngressQueue::pop_expired(TimePoint now) {
  if (!handshakes_.empty() && now - handshakes_.front().arrival_time > kMaxHandshakeWait)
    return pop_front(handshakes_);
  if (!in_progress_.empty() && now - in_progress_.front().arrival_time > kMaxInProgressWait)
    return pop_front(in_progress_);
  return std::nullopt;
}

std::optional<IngressQueue::Datagram> IngressQueue::pop_next(TimePoint now) {
  const bool has_time = slice_.work < kSliceWork;
  std::optional<Datagram> datagram;
  if (has_time && !turns_.empty()) {
    datagram = pop_established(now);
  } else if (!in_progress_.empty() && (!std::exchange(slice_.has_served_in_progress, true) || has_time)) {
    datagram = pop_front(in_progress_);
  } else if (!handshakes_.empty() && (!std::exchange(slice_.has_served_handshake, true) || has_time)) {
    datagram = pop_front(handshakes_);
  }
  if (datagram) count_work(datagram->classification, datagram->bytes.size());
  return datagram;
}

IngressQueue::Datagram IngressQueue::pop_established(TimePoint now) {
  const Route route = turns_.front();
  Flow& flow = flows_.at(route);
  Datagram datagram = pop_front(flow.datagrams);
  flow.size -= get_memory_size(datagram);
  turn_size_ += datagram.bytes.size();
  if (flow.size == 0 || turn_size_ >= kTurnSize) {
    turn_size_ = 0;
    turns_.pop_front();
    if (flow.size > 0) turns_.push_back(route);
  }
  // A connection that sends more than its turn delays only itself.
  const Duration wait = now - datagram.arrival_time;
  if (flow.size < kTurnSize && wait > get_delay(now)) {
    peak_delay_ = wait;
    peak_time_ = now;
  }
  if (flow.size == 0) flows_.erase(route);
  return datagram;
}

void IngressQueue::count_work(const Classification& classification, std::size_t size) {
  slice_.work += static_cast<Duration::rep>(size) * kByteWork + (classification.runs_tls ? kTlsWork : 0s);
  if (std::exchange(slice_.last_route, classification.route) != classification.route)
    slice_.work += kTurnWork;
}

Duration IngressQueue::get_delay(TimePoint now) const {
  if (peak_delay_ < kMinReportedDelay) return 0s;
  const Duration delay = peak_delay_ - (now - peak_time_) / kDelayFadeDivisor;
  return delay < kMinReportedDelay ? 0s : delay;
}

}  // namespace hst::core

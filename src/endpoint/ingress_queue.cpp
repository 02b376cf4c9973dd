#include "endpoint/ingress_queue.h"

namespace hst::core {
namespace {

// Rounded from the roofline in performance.md. Only their ratios matter.
constexpr Duration kTurnWork = 12us;  // A connection's event, reply and system calls.
constexpr Duration kDatagramWork = 1us;
constexpr Duration kByteWork = 1ns;
constexpr Duration kTlsWork = 500us;
// The bytes of a full turn cost as much as the turn itself.
constexpr std::size_t kTurnSize = kTurnWork / kByteWork;

// Reading, the slice and the application's handlers get a third each.
constexpr Duration kMaxIterationTime = 3 * IngressQueue::kSliceWork;

// The reported delay fades over a multiple of itself, so that senders do not all speed up at once. They batch
// for at most half of kMaxFadeTime.
constexpr int kFadeFactor = 4;
constexpr Duration kMaxFadeTime = 500ms;
// A client with a failover_timeout of 100 ms has repeated its query twice by then.
constexpr Duration kMaxQueryWait = 50ms;
constexpr Duration kMaxQueryHold = 1s;  // The longest probe timeout.
// A member can queue the handshakes of 500 resuming clients.
constexpr Duration kMaxHandshakeWait = 500 * kTlsWork;
// Every message of this class has been repeated by then.
constexpr Duration kMaxInProgressWait = 2 * kMaxRepeatInterval;
// During a drain at 30% loss, a seventh of a target's turns are those of arriving clients.
constexpr int kInProgressDivisor = 4;

// This many turns take longer than a cache miss.
constexpr std::size_t kFlowPrefetchDistance = 8;

constexpr std::size_t kMaxFlowSize = std::size_t{8} << 20;
constexpr std::size_t kMaxSize = std::size_t{64} << 20;
constexpr std::size_t kMaxLowerClassCount = 4096;
// An empty queue keeps the memory for about two slices of orders.
constexpr std::size_t kMaxRetainedSize = 128 << 10;

std::size_t get_memory_size(const IngressQueue::Datagram& datagram) {
  return sizeof datagram + datagram.bytes.size();
}

}  // namespace

bool IngressQueue::try_admit(const Classification& classification, std::size_t size) {
  if (classification.traffic_class == TrafficClass::kControl) return true;
  // A query or a handshake waits until the datagrams behind it have been classified.
  if (classification.traffic_class == TrafficClass::kQuery || classification.first_flight) return false;
  const bool is_overtaking = !turns_.empty() || (classification.traffic_class != TrafficClass::kEstablished &&
                                                 !in_progress_.empty());
  if (is_overtaking || !has_time()) return false;
  count_work(classification, size);
  return true;
}

bool IngressQueue::push(const ReceivedDatagram& received, TimePoint arrival_time,
                        const Classification& classification) {
  Datagram datagram{received.source,
                    {received.payload.begin(), received.payload.end(), &memory_},
                    arrival_time,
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
    std::deque<Datagram>& queue = get_queue(classification.traffic_class);
    if (queue.size() >= kMaxLowerClassCount) return false;
    if (&queue == &handshakes_) {
      // An early refusal saves the copies that the client would send while it waits.
      if (std::ssize(queue) * kTlsWork >= kMaxHandshakeWait) return false;
      queued_tokens_.insert(*classification.first_flight);
    }
    queue.push_back(std::move(datagram));
  }
  size_ += size;
  has_excess_memory_ |= size_ > kMaxRetainedSize;
  return true;
}

bool IngressQueue::has_handshake_backlog() const {
  return std::ssize(handshakes_) * kTlsWork >= kMaxIterationTime + extra_slice_work_;
}

// Larger slices share their commits and wake-ups, which pays for the refusals. A logon takes about eight
// iterations, so they add 3% to its wait.
void IngressQueue::set_retry_backlog_time(Duration backlog_time) { extra_slice_work_ = backlog_time / 256; }

void IngressQueue::start_slice() {
  slice_ = {};
  if (!is_empty() || !std::exchange(has_excess_memory_, false)) return;
  memory_.release();
  flows_.rehash(0);
}

std::deque<IngressQueue::Datagram>& IngressQueue::get_queue(TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kQuery) return queries_;
  return traffic_class == TrafficClass::kInProgress ? in_progress_ : handshakes_;
}

IngressQueue::Datagram IngressQueue::pop_front(auto& queue) {
  Datagram datagram = std::move(queue.front());
  queue.pop_front();
  size_ -= get_memory_size(datagram);
  if (datagram.classification.traffic_class == TrafficClass::kNewHandshake)
    queued_tokens_.erase(*datagram.classification.first_flight);
  if (is_empty()) last_slice_time_.reset();
  return datagram;
}

// The backlog may have delayed or dropped an owner's packets, and has lengthened its probe timeout as much.
void IngressQueue::observe_socket(TimePoint now, bool is_backlogged) {
  backlog_start_time_ = is_backlogged ? std::min(backlog_start_time_, now) : kNever;
  if (is_backlogged)
    query_hold_time_ = std::max(query_hold_time_, now + std::min(now - backlog_start_time_, kMaxQueryHold));
}

TimePoint IngressQueue::get_deadline(TimePoint now) const {
  if (is_empty()) return kNever;
  if (!turns_.empty() || !in_progress_.empty() || !handshakes_.empty()) return now;
  return std::max(now, std::min(query_hold_time_, queries_.front().arrival_time + kMaxQueryWait) + 1ns);
}

std::optional<IngressQueue::Datagram> IngressQueue::pop_expired(TimePoint now) {
  if (!handshakes_.empty() && now - handshakes_.front().arrival_time > kMaxHandshakeWait)
    return pop_front(handshakes_);
  if (!queries_.empty() && now - queries_.front().arrival_time > kMaxQueryWait) return pop_front(queries_);
  if (!in_progress_.empty() && now - in_progress_.front().arrival_time > kMaxInProgressWait)
    return pop_front(in_progress_);
  return std::nullopt;
}

std::optional<IngressQueue::Datagram> IngressQueue::pop_next(TimePoint now) {
  std::optional<Datagram> datagram;
  if (now > query_hold_time_ && !queries_.empty() && has_time_for_queries()) {
    datagram = pop_front(queries_);
  } else if (has_time() && !turns_.empty()) {
    datagram = pop_established(now);
  } else if (!in_progress_.empty() &&
             (slice_.in_progress_work < get_slice_work() / kInProgressDivisor || has_time())) {
    datagram = pop_front(in_progress_);
  } else if (!handshakes_.empty() && (!std::exchange(slice_.has_served_handshake, true) || has_time())) {
    datagram = pop_front(handshakes_);
  }
  if (datagram) {
    count_work(datagram->classification, datagram->bytes.size());
  } else if (!is_empty() && !std::exchange(slice_.is_measured, true)) {
    adapt_slice_size(now);
  }
  return datagram;
}

// The clients of an overloaded owner all query its members, on whose commits that owner depends.
bool IngressQueue::has_time_for_queries() const { return slice_.query_work < max_slice_work_ / 4; }

// The driver has not waited since the last slice, so the interval is the real cost of an iteration: reading,
// the slice, the application and the transmission. A slow or shared CPU gets smaller slices.
void IngressQueue::adapt_slice_size(TimePoint now) {
  const std::optional<TimePoint> last_time = std::exchange(last_slice_time_, now);
  if (!last_time) return;
  const bool is_too_slow = now - *last_time > kMaxIterationTime;
  max_slice_work_ =
      std::clamp(is_too_slow ? max_slice_work_ / 2 : max_slice_work_ * 9 / 8, kMinSliceWork, kSliceWork);
}

IngressQueue::Datagram IngressQueue::pop_established(TimePoint now) {
  const Route route = turns_.front();
  if (turns_.size() > kFlowPrefetchDistance) flows_.prefetch(turns_[kFlowPrefetchDistance]);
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
  if (classification.traffic_class == TrafficClass::kQuery) {
    slice_.query_work += kTurnWork;
    return;
  }
  Duration work = kDatagramWork + static_cast<Duration::rep>(size) * kByteWork +
                  (classification.first_flight ? kTlsWork : 0s);
  if (std::exchange(slice_.last_route, classification.route) != classification.route) work += kTurnWork;
  slice_.work += work;
  if (classification.traffic_class == TrafficClass::kInProgress) slice_.in_progress_work += work;
}

Duration IngressQueue::get_delay(TimePoint now) const {
  if (peak_delay_ < kMinReportedDelay) return 0s;
  const Duration fade_time = std::min(kFadeFactor * peak_delay_, kMaxFadeTime);
  const double remaining_share = std::max(0.0, 1 - 1.0 * (now - peak_time_) / fade_time);
  const auto delay = std::chrono::duration_cast<Duration>(remaining_share * peak_delay_);
  return delay < kMinReportedDelay ? 0s : delay;
}

}  // namespace hst::core

#include "edge/edge.h"

#include <algorithm>
#include <bit>

#include "edge/session.h"

namespace hst::edge {
namespace {

// Sessions have no timers. Each is checked twice in a failover_timeout, in slices of a fraction of 1 ms.
constexpr std::size_t kSliceCount = 50;
// An isolated edge checks this many slices at a time, so that its terminals leave together.
constexpr std::size_t kIsolatedSliceCount = 10;
constexpr Duration kMaxSweepInterval = std::chrono::milliseconds{500};
// 1,000 each second, and each costs the next edge three handshakes.
constexpr std::size_t kMaxSliceDrainCount = 10;
// A load balancer then tries this edge again, because nothing else would make it contact the cluster.
constexpr Duration kUnreadinessLifetime = std::chrono::seconds{10};

}  // namespace

EndpointConfig apply_window_size(EndpointConfig endpoint, const EdgeConfig& config) {
  endpoint.send_buffer_size = config.window_size + kMaxLogonRequestSize;
  endpoint.receive_buffer_size = config.window_size;
  return endpoint;
}

Edge::Edge(Client& client, EdgeConfig config, std::vector<Secret> token_keys,
           std::function<TimePoint()> clock)
    : client_(client),
      config_(std::move(config)),
      sealer_(std::move(token_keys), config_.random_source),
      clock_(std::move(clock)) {}

void Edge::advance_time() {
  const TimePoint now = get_time();
  if (now < next_slice_time_) return;
  next_slice_time_ = now + std::min(config_.failover_timeout / 2, kMaxSweepInterval) / kSliceCount;
  const std::uint64_t answer_count = client_.get_endpoint().get_statistics().answers_received;
  if (std::exchange(answer_count_, answer_count) != answer_count) {
    last_answer_time_ = now;
    isolation_end_time_ = {};
  }
  verifier_.apply_timeouts();
  next_slice_index_ = std::min(next_slice_index_ + (is_isolated() ? kIsolatedSliceCount : 1), kSliceCount);
  const std::size_t end_index = sessions_.size() * next_slice_index_ / kSliceCount;
  std::size_t drain_count = 0;
  for (; next_session_index_ < end_index; ++next_session_index_) {
    Session& session = *sessions_[next_session_index_];
    if (is_draining_ && drain_count < kMaxSliceDrainCount && session.try_drain()) ++drain_count;
    session.apply_timeouts();
  }
  if (next_slice_index_ == kSliceCount) next_slice_index_ = next_session_index_ = 0;
}

LogonOptions Edge::make_logon_options(std::string_view token, const EdgeLogon& logon) const {
  std::array<std::uint8_t, sizeof(std::size_t)> random_bytes{};
  config_.random_source(random_bytes);
  LogonOptions options{.servers = config_.admission_nodes,
                       .first_server_index = std::bit_cast<std::size_t>(random_bytes),
                       .token = std::string{token},
                       .failover_timeout = config_.failover_timeout,
                       .edge = logon};
  // One silent admission node must not look like isolation.
  options.attempt_interval = std::min(options.attempt_interval, config_.failover_timeout / 2);
  return options;
}

void Edge::report_failed_logon(const SocketAddress& client_address, const Closed& closed) {
  if (config_.failed_logon_callback) config_.failed_logon_callback(client_address, closed);
  if (closed.reason_code == ReasonCode::kWrongRole) refusal_end_time_ = get_time() + kUnreadinessLifetime;
}

bool Edge::detect_isolation(TimePoint start_time) {
  // An isolated edge still tries each logon, because only an answer ends its isolation.
  const Duration timeout = config_.failover_timeout / (is_isolated() ? 4 : 1);
  if (get_time() - std::max(start_time, last_answer_time_) < timeout) return false;
  isolation_end_time_ = get_time() + kUnreadinessLifetime;
  return true;
}

void Edge::add_session(Session& session) {
  session.index_ = sessions_.size();
  sessions_.push_back(&session);
}

void Edge::remove_session(Session& session) {
  sessions_[session.index_] = sessions_.back();
  sessions_.back()->index_ = session.index_;
  sessions_.pop_back();
}

}  // namespace hst::edge

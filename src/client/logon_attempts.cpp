#include "client/logon_attempts.h"

#include <algorithm>
#include <utility>

namespace hst::core {
namespace {

// Bounds the TLS state of one logon. At the default interval, each handshake has at least 2 s, which is four
// times what one needs at an RTT of 250 ms.
constexpr std::size_t kMaxConcurrentAttempts = 4;
// Keeps the shift from overflowing.
constexpr std::size_t kMaxIntervalDoublings = 10;
// Bounds how long a logon misses a server that has returned. It still leaves a slow handshake over 10 s.
constexpr Duration kMaxDoubledInterval = std::chrono::seconds{4};
// A short BUSY has ended by then.
constexpr Duration kMaxDeferral = std::chrono::milliseconds{500};
// If all servers are busy, each further attempt reserves a turn that stays unused.
constexpr std::size_t kMaxEarlyAttemptCount = 2;

}  // namespace

LogonAttempts::LogonAttempts(const LogonOptions& options, TimePoint now, Callbacks callbacks)
    : servers_(options.servers),
      retry_times_(servers_.size(), now),
      callbacks_(std::move(callbacks)),
      next_server_index_(options.first_server_index.value() % servers_.size()),
      attempt_interval_(options.attempt_interval),
      next_attempt_time_(now),
      retry_deadline_(now + std::min(options.retry_timeout, kNever - now)),
      token_hash_(std::hash<std::string>{}(options.token)) {}

TimePoint LogonAttempts::get_deadline() const {
  const TimePoint time = get_attempt_time();
  return time == kNever ? kNever : std::min(time, deferral_check_time_);
}

TimePoint LogonAttempts::get_attempt_time() const {
  const TimePoint deadline = std::max(next_attempt_time_, std::ranges::min(retry_times_));
  return deadline <= retry_deadline_ ? deadline : kNever;
}

// The next server in the list would get all clients of a busy one, and become busy too.
bool LogonAttempts::try_avoid_busy_server() {
  if (attempts_.empty() || !callbacks_.is_deferred(attempts_.back().handle)) return false;
  next_server_index_ =
      (attempts_.back().server_index + 1 + token_hash_ % (servers_.size() - 1)) % servers_.size();
  return true;
}

void LogonAttempts::start_due_attempt(TimePoint now) {
  if (get_deadline() > now) return;
  if (std::exchange(deferral_check_time_, kNever) <= now && try_avoid_busy_server()) next_attempt_time_ = now;
  if (get_attempt_time() > now) return;
  std::size_t index = next_server_index_;
  while (retry_times_[index] > now) index = (index + 1) % servers_.size();
  next_server_index_ = (index + 1) % servers_.size();
  start_attempt(index);
  const std::size_t round_count = ++started_count_ / servers_.size();
  const Duration doubled_interval = attempt_interval_ * (1 << std::min(round_count, kMaxIntervalDoublings));
  next_attempt_time_ = now + std::max(attempt_interval_, std::min(doubled_interval, kMaxDoubledInterval));
  if (started_count_ <= kMaxEarlyAttemptCount && started_count_ < servers_.size())
    deferral_check_time_ = now + kMaxDeferral;
}

void LogonAttempts::add_server(ServerAddress server, TimePoint now) {
  next_server_index_ = servers_.size();
  servers_.push_back(std::move(server));
  retry_times_.push_back(now);
  if (next_attempt_time_ != kNever) next_attempt_time_ = now;
}

void LogonAttempts::start_attempt(std::size_t server_index) {
  // A second handshake would only add to the server's overload.
  for (const Attempt& attempt : attempts_) {
    if (attempt.server_index == server_index && callbacks_.is_deferred(attempt.handle)) return;
  }
  if (attempts_.size() == kMaxConcurrentAttempts) {
    abandon_attempts_if(
        [oldest = attempts_.front().handle](const Attempt& attempt) { return attempt.handle == oldest; });
  }
  attempts_.push_back({callbacks_.start_handshake(servers_[server_index]), server_index});
}

std::size_t LogonAttempts::select_attempt(ConnectionHandle handle) {
  abandon_attempts(handle);
  next_attempt_time_ = kNever;
  return get_server_index(handle);
}

std::size_t LogonAttempts::fail_attempt(TimePoint now, ConnectionHandle handle, Duration retry_delay) {
  const std::size_t index = get_server_index(handle);
  retry_times_[index] = retry_delay > Duration::zero() ? now + retry_delay : kNever;
  abandon_attempts_if([&](const Attempt& attempt) { return attempt.server_index == index; });
  next_attempt_time_ = now;
  return index;
}

void LogonAttempts::abandon_attempts(ConnectionHandle kept_handle) {
  abandon_attempts_if([&](const Attempt& attempt) { return attempt.handle != kept_handle; });
}

std::size_t LogonAttempts::get_server_index(ConnectionHandle handle) const {
  return std::ranges::find(attempts_, handle, &Attempt::handle)->server_index;
}

void LogonAttempts::abandon_attempts_if(const std::function<bool(const Attempt&)>& predicate) {
  for (const Attempt& attempt : attempts_) {
    if (predicate(attempt)) callbacks_.abandon_connection(attempt.handle);
  }
  std::erase_if(attempts_, predicate);
}

}  // namespace hst::core

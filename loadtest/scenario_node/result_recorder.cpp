#include "loadtest/scenario_node/result_recorder.h"

#include <sys/resource.h>

#include <random>

#include "support/logging.h"

namespace hst::scenario_node {
namespace {

using node_results::RequestOutcome;

// SIGKILL loses the results of at most this interval.
constexpr Duration kFlushInterval = std::chrono::milliseconds{250};

RequestOutcome to_request_outcome(std::optional<HandoffOutcome> outcome) {
  if (outcome == HandoffOutcome::kCommitted) return RequestOutcome::kCommitted;
  if (outcome == HandoffOutcome::kRefused) return RequestOutcome::kRefused;
  if (outcome == HandoffOutcome::kUnknown) return RequestOutcome::kUnresolved;
  return RequestOutcome::kAborted;
}

// Converts a recent reading of the loop's clock to the system clock.
std::int64_t to_unix_nanoseconds(TimePoint time) {
  return (std::chrono::system_clock::now().time_since_epoch() - (read_clock() - time)).count();
}

Duration to_duration(const timeval& time) {
  return std::chrono::seconds{time.tv_sec} + std::chrono::microseconds{time.tv_usec};
}

}  // namespace

ResultRecorder::ResultRecorder(Runtime& runtime, Server& server,
                               const node_results::AccountStateCounts& account_state_counts,
                               const std::filesystem::path& path)
    : runtime_(runtime),
      server_(server),
      account_state_counts_(account_state_counts),
      writer_(path, Incarnation{std::random_device{}()}),
      timers_(runtime.get_loop()) {
  flush_periodically();
}

void ResultRecorder::set_scheduled_time(ConnectionId connection, TimePoint scheduled_time) {
  scheduled_times_[connection] = scheduled_time;
}

void ResultRecorder::add_move(const MoveReport& report) {
  const auto entry = scheduled_times_.extract(report.connection);
  const TimePoint scheduled_time = entry ? entry.mapped() : report.request_time;
  writer_.add_handoff({.account = std::string{report.account},
                       .cause = report.cause,
                       .outcome = to_request_outcome(report.outcome),
                       .is_overlapped = report.cause == MoveCause::kRequest && report.is_overlapped,
                       .is_confirmed = report.is_confirmed,
                       .is_cancelled = report.is_cancelled,
                       .scheduled_unix_ns = to_unix_nanoseconds(scheduled_time),
                       .duration_ns = (report.end_time - scheduled_time).count()});
}

void ResultRecorder::flush_results() {
  try {
    writer_.flush_results(read_counters());
  } catch (const Error& error) {
    log_error("results lost", {{"reason", error.what()}});
  }
}

void ResultRecorder::flush_periodically() {
  flush_results();
  timers_.add_timer(server_.get_time() + kFlushInterval, [this] { flush_periodically(); });
}

node_results::NodeCounters ResultRecorder::read_counters() const {
  const auto& endpoint = server_.get_endpoint().get_statistics();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {.datagrams_sent = endpoint.datagrams_sent,
          .datagrams_received = endpoint.datagrams_received,
          .bytes_sent = endpoint.bytes_sent,
          .bytes_received = endpoint.bytes_received,
          .stale_packets_rejected = endpoint.get_drop_count(DropReason::kStaleEpoch),
          .frames_forwarded = endpoint.frames_forwarded,
          .socket_receive_drops = runtime_.get_socket_statistics().receive_drops,
          .pending_request_count = server_.get_pending_move_count(),
          .cpu_ns =
              static_cast<std::uint64_t>((to_duration(usage.ru_utime) + to_duration(usage.ru_stime)).count()),
          .peak_rss_bytes = static_cast<std::uint64_t>(usage.ru_maxrss) * 1024,
          .account_state = account_state_counts_};
}

}  // namespace hst::scenario_node

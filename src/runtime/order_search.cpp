#include "runtime/order_search.h"

#include "hst/delivery_log.h"
#include "hst/log_origin.h"
#include "support/logging.h"

namespace hst::runtime {
namespace {

// Ends a replay early.
struct ReplayInterruption : std::exception {};

bool may_hold_orders(const std::stop_token& stop, const std::filesystem::path& directory,
                     const Secret& status_secret) try {
  if (!exists(directory)) return false;
  const auto file_system = make_posix_file_system(directory);
  // A directory that was replicated may have the last copies of other nodes' logs.
  const LogOrigin origin = determine_log_origin(*file_system, status_secret);
  if (origin != LogOrigin::kUnreplicated) return origin != LogOrigin::kNoLog;
  const ReplaySummary summary = replay_delivery_log(*file_system, [&](const ReplayedRecord& record) {
    // The record of a logon has no payload.
    if (!record.payload.empty() || stop.stop_requested()) throw ReplayInterruption{};
  });
  return !summary.damage.empty();
} catch (const ReplayInterruption&) {
  return true;
} catch (const std::exception& error) {
  log_warning("cannot tell whether log_directory holds orders", {{"error", error.what()}});
  return true;
}

}  // namespace

std::optional<bool> OrderSearch::poll_result() {
  if (!result_.valid()) {
    std::packaged_task<bool(std::stop_token)> task{[this](const std::stop_token& stop) {
      return may_hold_orders(stop, log_directory_, status_secret_);
    }};
    result_ = task.get_future();
    thread_ = std::jthread(std::move(task));
  }
  if (result_.wait_for(Duration::zero()) != std::future_status::ready) return std::nullopt;
  return result_.get();
}

}  // namespace hst::runtime

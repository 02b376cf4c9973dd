#include "apps/node/drainer.h"

#include "support/logging.h"

namespace hst::node {
namespace {

constexpr Duration kRetryInterval = std::chrono::seconds{1};
constexpr Duration kDiskCheckInterval = std::chrono::milliseconds{500};
// A drain starts at this much free space: a number of log segments, or a fraction of a small disk.
constexpr std::uintmax_t kReservedSegmentCount = 4;
constexpr std::uintmax_t kReservedCapacityPercent = 5;

}  // namespace

Drainer::Drainer(const Context& context, Mover& mover, const Targets& targets)
    : context_(context),
      mover_(mover),
      targets_(targets),
      retry_timer_(context.loop, [this] { retry_drain(); }),
      disk_timer_(context.loop, [this] { check_disk_space(); }) {
  if (context.settings.is_log_enabled) disk_timer_.set_timeout({});
}

void Drainer::start_drain(const MovePolicy& policy) {
  if (!is_draining()) {
    log_info("drain started");
    reset_moved_count();
  }

  // An admission node hands off or rejects each of its sessions anyway.
  const auto is_selected = [this](const Session&) { return context_.self.role == NodeRole::kGateway; };
  policy_ = policy;
  operation_ = std::make_unique<MoveOperation>(context_.loop, mover_,
                                               make_drain_schedule(context_, is_selected, policy_), policy_,
                                               MovePlan{.is_unpaced_drain = is_burst(policy_)});
  retry_timer_.set_timeout(kRetryInterval);
}

void Drainer::end_drain() {
  if (!is_draining() || is_shutting_down_) return;
  log_info("drain ended; serving again");
  std::exchange(operation_, nullptr)->cancel_moves();
}

void Drainer::start_shutdown() {
  is_shutting_down_ = true;
  start_drain({});
}

void Drainer::follow_drain_mark() {
  const bool has_drain_mark = context_.directory.get_directory().has_drain_mark(context_.self.name);
  if (std::exchange(has_drain_mark_, has_drain_mark) == has_drain_mark) return;
  if (!has_drain_mark) return end_drain();
  if (!is_draining()) start_drain({});
}

MoveProgress Drainer::get_counts() const {
  const std::uint64_t moved_count = mover_.get_moved_count() - initial_moved_count_;
  return {.selected_count = moved_count + context_.sessions.get_count(), .moved_count = moved_count};
}

std::string_view Drainer::get_refusal_reason() const {
  if (context_.self.role != NodeRole::kGateway) return "the node is not a gateway";
  if (is_shutting_down_) return kShutdownReason;
  if (is_draining()) return venue::kDrainingReason;
  if (context_.loop.get_time() < refusal_end_time_) return "the node is set to refuse handoffs";
  return {};
}

void Drainer::check_disk_space() {
  disk_timer_.set_timeout(kDiskCheckInterval);
  std::error_code error;
  const std::filesystem::space_info disk = space(context_.self.log_directory, error);
  const std::uintmax_t reserved_size = std::min(kReservedSegmentCount * context_.settings.log_segment_size,
                                                disk.capacity / 100 * kReservedCapacityPercent);
  if (error || disk.available >= reserved_size || is_draining()) return;
  log_error("the disk of log_directory is nearly full; free space, then run hst ctl undrain",
            {{"available_bytes", disk.available}, {"required_bytes", reserved_size}});
  start_drain({});
}

void Drainer::retry_drain() {
  if (!is_draining() || context_.sessions.is_empty()) return;
  retry_timer_.set_timeout(kRetryInterval);
  if (operation_->is_finished() && targets_.find_available({}, operation_->get_plan()) != nullptr)
    start_drain(policy_);
}

}  // namespace hst::node

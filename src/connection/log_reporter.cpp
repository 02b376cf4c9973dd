#include "connection/log_reporter.h"

#include "handoff/public_address.h"

namespace hst::core {
namespace {

// Shorter than the default keepalive interval, so that every keepalive reply reports the position.
constexpr Duration kReportInterval = 4s;
// A report waits for a packet with few other frames, because a group can fill a third of one.
constexpr std::size_t kMaxAccompanyingSize = kBaseDatagramSize / 10;
// Both are far below the default liveness_timeout, at which a stall ends a connection without a fence.
constexpr Duration kMaxRequestedStall = 2s;
constexpr Duration kMaxStallAge = 4s;

}  // namespace

void LogReporter::request_failover(TimePoint now, Duration stall_duration) {
  if (has_failover_request(now)) stall_duration = std::max(stall_duration, now - stall_start_time_);
  stall_start_time_ = now - std::min(stall_duration, kMaxRequestedStall);
}

bool LogReporter::has_failover_request(TimePoint now) const { return stall_start_time_ > now - kMaxStallAge; }

void LogReporter::attach_frames(const EndpointContext& context, Epoch epoch, Capabilities client_capabilities,
                                const SocketAddress& client_address, bool has_welcome, Writer& frames) {
  const bool is_report_due =
      context.now - report_time_ >= kReportInterval && frames.get_size() <= kMaxAccompanyingSize;
  if (is_report_due) {
    report_time_ = context.now;
    key_packet_count_ = std::max<std::uint8_t>(key_packet_count_, 1);
    frames.write_tagged(StorePositionFrame{context.recorder.get_committed_position()});
  }
  if (context.recorder.get_replicated_store() == nullptr ||
      !client_capabilities.contains(Capability::kLogGroups))
    return;
  Duration stall_duration = context.recorder.is_commit_overdue(context.now)
                                ? context.now - context.recorder.get_wait_start_time()
                                : 0s;
  if (has_failover_request(context.now))
    stall_duration = std::max(stall_duration, context.now - stall_start_time_);
  // No other member can answer for a group of one, so its client gains nothing by giving up.
  if (stall_duration > 0s && context.find_local_group()->members.size() > 1)
    frames.write_tagged(StallFrame{stall_duration});
  if (!is_report_due && !has_welcome) return;
  const LogGroup& group = *context.find_local_group();
  if (has_welcome || group.version != first_group_version_)
    frames.write_tagged(LogGroupFrame{epoch, select_member_addresses(context.config, group, client_address)});
}

void LogReporter::attach_resume_keys(const EndpointContext& context, const ConnectionEpoch& ownership,
                                     bool has_welcome, Writer& frames) {
  // The keys of the largest group take a fifth of a packet.
  if ((key_packet_count_ == 0 && !has_welcome) || frames.get_size() > kBaseDatagramSize / 2) return;
  if (key_packet_count_ > 0) --key_packet_count_;
  frames.write_tagged(context.key_ring.issue_resume_keys(*context.find_local_group(), ownership));
}

}  // namespace hst::core

// A Connector from the end of a connection until a resume succeeds.
#include <algorithm>
#include <utility>

#include "client/outage.h"
#include "client/retained_input.h"
#include "client/retry_policy.h"
#include "hst/client.h"

namespace hst {

bool Connector::can_resume() const {
  return phase_ == Phase::kEnded && is_resume_allowed_ && outage_->resume_state != nullptr;
}

Status Connector::resume() {
  if (!can_resume()) return Status::kInvalidState;
  if (const Duration delay = outage_->get_resume_delay(); delay > Duration::zero()) {
    phase_ = Phase::kDelayingResume;
    client_.set_timer(*this, client_.now_ + delay);
  } else {
    start_resume();
  }
  return Status::kOk;
}

std::optional<TakeoverTicket> Connector::make_takeover_ticket() const {
  if (can_resume()) return hst::make_takeover_ticket(*outage_->resume_state);
  return get_endpoint().make_takeover_ticket(handle_);
}

LoggedOffsets Connector::get_logged_offsets() const {
  if (!has_stream()) return outage_ ? outage_->offsets : LoggedOffsets{};
  const ConnectionInfo info = get_endpoint().get_info(handle_).value();
  return {info.saved_offset, info.sent_offset};
}

void Connector::handle_close(Closed& closed) {
  phase_ = closed.cause == CloseCause::kCompleted ? Phase::kEnded : Phase::kResolving;
  if (!outage_) outage_ = std::make_unique<core::Outage>();
  outage_->offsets = {closed.saved_offset, closed.sent_offset};
  outage_->is_transient = core::is_transient_failure(closed);
  outage_->retry_delay = closed.retry_delay;
  if (const Bytes input = std::exchange(closed.unread_bytes, {}); !input.empty()) {
    if (!retained_input_) retained_input_ = std::make_unique<core::RetainedInput>();
    retained_input_->retain_input(input);
    if (closed.cause != CloseCause::kClosedLocally) emit_event(Readable{});
  }
  closed.saved_offset = to_application_offset(closed.saved_offset);
  closed.sent_offset = to_application_offset(closed.sent_offset);
  emit_event(std::move(closed));
}

void Connector::handle_final_offset(FinalOffsetResolved resolved) {
  phase_ = Phase::kEnded;
  core::Outage& outage = *outage_;
  outage.offsets.final_offset = resolved.final_offset;
  outage.resume_deadline = std::min(outage.resume_deadline, client_.now_ + core::Outage::kResumeTimeout);
  const bool is_resumable = resolved.final_offset && outage.is_transient &&
                            client_.now_ + outage.get_resume_delay() <= outage.resume_deadline;
  outage.resume_state = is_resumable ? std::move(resolved.resume_state) : nullptr;
  if (can_resume()) client_.set_timer(*this, outage.resume_deadline);
  FinalOffsetResolved event;
  if (resolved.final_offset) event.final_offset = to_application_offset(*resolved.final_offset);
  emit_event(std::move(event));
}

void Connector::end_without_stream(Closed closed) {
  client_.set_timer(*this, kNever);
  const StreamOffset final_offset = get_logged_offsets().final_offset.value_or(StreamOffset{});
  closed.saved_offset = closed.sent_offset = final_offset;
  closed.unread_bytes.clear();
  handle_close(closed);
  handle_final_offset({final_offset});
}

void Connector::start_resume() {
  client_.set_timer(*this, kNever);
  ++outage_->resume_count;
  handle_ = get_endpoint().resume(*std::exchange(outage_->resume_state, nullptr));
  client_.add_route(handle_, *this);
  open_stream(Phase::kResuming);
}

void Connector::finish_resume() {
  phase_ = Phase::kOpen;
  emit_event(Resumed{to_application_offset(outage_->offsets.final_offset.value())});
  outage_.reset();
  if (close_reason_) get_endpoint().close(handle_, *close_reason_);
}

void Connector::consume_duplicates() {
  Endpoint& endpoint = get_endpoint();
  endpoint.consume(handle_, retained_input_->skip_duplicates(endpoint.peek(handle_)));
  if (const std::optional<ConnectionInfo> info = endpoint.get_info(handle_))
    endpoint.acknowledge(handle_,
                         std::min(info->consumed_offset, retained_input_->get_acknowledged_offset()));
}

}  // namespace hst

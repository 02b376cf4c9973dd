#include "apps/node/recorder.h"

#include "hst/log_payload.h"

namespace hst::node {

void Recorder::consume_logon(const Session& session, std::size_t size) {
  consume_range(session.handle, size, {});
}

void Recorder::consume_bytes(const Session& session, ByteView bytes) {
  if (bytes.empty()) return;
  payload_.clear();
  if (log_ != nullptr) append_log_payload(payload_, {session.state.account, bytes});
  consume_range(session.handle, bytes.size(), payload_);
}

void Recorder::commit_records() {
  if (log_ == nullptr || !log_->has_uncommitted_records()) return;
  const TimePoint start_time = read_clock();
  next_commit_time_ = start_time + context_.settings.log_commit_interval;
  log_->flush_records();
  context_.metrics.log_sync_duration.Observe(to_seconds(read_clock() - start_time));
}

void Recorder::consume_range(ConnectionHandle handle, std::size_t size, ByteView payload) {
  context_.endpoint.consume(handle, size, payload);
}

}  // namespace hst::node

#pragma once

#include "apps/node/context.h"
#include "hst/delivery_log.h"

namespace hst::node {

// Consumes terminals' bytes and records each range in the delivery log.
//
// consume() acknowledges at once, and replies and frozen state are queued at once. That is safe because the
// EventLoop sends nothing that depends on a consumed byte before the batch callback, which ends with
// commit_records(), and because a failed commit ends the process.
class Recorder {
 public:
  // `log` is null if the log is disabled.
  Recorder(const Context& context, DeliveryLog* log) : context_(context), log_(log) {}

  // Records the range without its bytes, which contain a credential.
  void consume_logon(const Session& session, std::size_t size);
  // `bytes` is a prefix of peek().
  void consume_bytes(const Session& session, ByteView bytes);
  // Throws Error.
  void commit_records();
  void release_buffer() { payload_ = Bytes{}; }
  // The end of the last commit's log_commit_interval.
  TimePoint get_next_commit_time() const { return next_commit_time_; }

 private:
  void consume_range(ConnectionHandle handle, std::size_t size, ByteView payload);

  Context context_;
  DeliveryLog* log_;
  Bytes payload_;
  TimePoint next_commit_time_;
};

}  // namespace hst::node

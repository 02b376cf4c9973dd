#pragma once

#include "stream/receive_buffer.h"

namespace hst::core {

// Decides how many consumed bytes count as saved: those that the application has acknowledged and, on a
// recorded connection, whose records have committed.
class AcknowledgementGate {
 public:
  explicit AcknowledgementGate(bool is_recorded) : committed_offset_(is_recorded ? 0 : UINT64_MAX) {}

  void handle_acknowledgement(StreamOffset offset) {
    application_offset_ = std::max(application_offset_, offset);
  }
  void handle_commit(StreamOffset offset) {
    if (!is_fenced_) committed_offset_ = offset;
  }
  // No record beyond `end_offset` will ever commit.
  void handle_fence(StreamOffset end_offset) {
    committed_offset_ = end_offset;
    is_fenced_ = true;
  }
  void apply(ReceiveBuffer& buffer) const {
    buffer.acknowledge(std::min(application_offset_, committed_offset_));
  }

  bool is_fenced() const { return is_fenced_; }
  bool has_application_acknowledged(const ReceiveBuffer& buffer) const {
    return std::max(application_offset_, buffer.get_acknowledged_offset()) == buffer.get_consumed_offset();
  }
  // Whether the ACK cannot advance without another consume().
  bool is_final(const ReceiveBuffer& buffer) const {
    return is_fenced_ ? has_application_acknowledged(buffer) : buffer.is_fully_acknowledged();
  }

 private:
  StreamOffset application_offset_;
  StreamOffset committed_offset_;
  bool is_fenced_ = false;
};

}  // namespace hst::core

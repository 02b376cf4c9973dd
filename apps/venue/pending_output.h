#pragma once

#include "apps/venue/messages.h"

namespace hst::venue {

// The replies and reports that a connection has not written yet. It describes them instead of holding their
// bytes, so its size is constant, also with a full send buffer and in the middle of a message.
struct PendingOutput {
  Reply next_reply;
  std::uint32_t reply_count = 0;
  std::uint64_t next_report_sequence = 0;
  std::uint64_t report_count = 0;
  std::uint32_t min_report_size = kMinMessageSize;
  std::uint32_t max_report_size = kMinMessageSize;
  // How many bytes of the next reply and of the next report have been written. At most one is not zero.
  std::uint32_t reply_offset = 0;
  std::uint32_t report_offset = 0;

  bool is_empty() const { return reply_count == 0 && report_count == 0; }
  bool is_valid() const;
  // Requires reply_count == 0.
  void add_replies(const Order& order, std::uint32_t order_index);
  // Appends to `output` until it has `max_size` bytes or nothing is pending. Replies and reports alternate.
  void generate_bytes(AccountHash account, Bytes& output, std::size_t max_size);
};

}  // namespace hst::venue

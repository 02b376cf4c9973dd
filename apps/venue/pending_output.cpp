#include "apps/venue/pending_output.h"

#include <algorithm>

namespace hst::venue {
namespace {

// Fibonacci hashing spreads consecutive sequence numbers evenly over the sizes.
Report get_next_report(const PendingOutput& pending) {
  const std::uint64_t size_count = pending.max_report_size - pending.min_report_size + 1;
  const std::uint64_t fraction = pending.next_report_sequence * 0x9e3779b97f4a7c15 >> 32;
  return {pending.min_report_size + static_cast<std::uint32_t>(fraction * size_count >> 32),
          pending.next_report_sequence};
}

}  // namespace

bool PendingOutput::is_valid() const {
  return next_reply.size >= kMinMessageSize && min_report_size >= kMinMessageSize &&
         min_report_size <= max_report_size && (reply_offset == 0 || report_offset == 0) &&
         reply_offset < (reply_count > 0 ? next_reply.size : 1) &&
         report_offset < (report_count > 0 ? get_next_report(*this).size : 1);
}

void PendingOutput::add_replies(const Order& order, std::uint32_t order_index) {
  next_reply = {.size = order.reply_size, .sequence = order.sequence, .order_index = order_index};
  reply_count = order.reply_count;
}

void PendingOutput::generate_bytes(AccountHash account, Bytes& output, std::size_t max_size) {
  // Returns whether `message` is now complete.
  const auto append_part = [&](const auto& message, std::uint32_t& offset) {
    const std::size_t end = std::min<std::size_t>(message.size, offset + (max_size - output.size()));
    append_message(output, account, message, {offset, end});
    offset = end == message.size ? 0 : static_cast<std::uint32_t>(end);
    return end == message.size;
  };
  while (!is_empty() && output.size() < max_size) {
    if (reply_count > 0 && report_offset == 0 && append_part(next_reply, reply_offset)) {
      --reply_count;
      ++next_reply.reply_index;
    }
    if (report_count > 0 && reply_offset == 0 && append_part(get_next_report(*this), report_offset)) {
      --report_count;
      ++next_report_sequence;
    }
  }
}

}  // namespace hst::venue

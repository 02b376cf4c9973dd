#include "edge/terminal.h"

#include <algorithm>
#include <utility>

#include "hst/events.h"

namespace hst::edge {

void Terminal::start_connection() {
  end_connection();
  phase_ = Phase::kLoggingOn;
  acknowledged_offset_ = get_received_offset();
  append_message(control_messages_, LogonMessage{options_.receive_window, options_.max_resume_age,
                                                 saved_offset_, acknowledged_offset_, options_.parameters,
                                                 options_.logon_token, resume_token_});
}

void Terminal::end_connection() {
  if (phase_ != Phase::kClosed) phase_ = Phase::kDisconnected;
  reader_ = {};
  control_messages_.clear();
  max_sent_offset_ = get_sent_offset();
  has_sent_finish_ = has_sent_close_ = is_ping_unanswered_ = false;
}

std::optional<MalformedMessage> Terminal::handle_input(ByteView input, const MessageHandler& handler) {
  if (phase_ == Phase::kDisconnected || phase_ == Phase::kClosed) return std::nullopt;
  bool is_valid = true;
  const auto malformed = reader_.read_messages(input, [&](const Message& message) {
    is_valid = apply_message(message);
    const bool is_last = !is_valid || phase_ == Phase::kDisconnected || phase_ == Phase::kClosed;
    if (is_valid) handler(message);
    return !is_last;
  });
  return is_valid ? malformed
                  : MalformedMessage{"the edge's message is unexpected, or has an impossible offset"};
}

bool Terminal::apply_message(const Message& message) {
  return std::visit(
      Overloaded{[&](const AcceptMessage& accept) {
                   if (phase_ != Phase::kLoggingOn || !advance_saved_offset(accept.saved_offset))
                     return false;
                   phase_ = resume_token_.empty() ? Phase::kOpen : Phase::kDeciding;
                   sent_offset_ = max_sent_offset_ = saved_offset_;
                   send_window_ = accept.send_window;
                   resume_token_.assign(accept.resume_token.begin(), accept.resume_token.end());
                   return true;
                 },
                 [&](const DataMessage& data) {
                   unread_bytes_.insert(unread_bytes_.end(), data.data.begin(), data.data.end());
                   return phase_ == Phase::kOpen && !is_peer_finished_ &&
                          get_received_offset() - acknowledged_offset_ <= options_.receive_window;
                 },
                 [&](const AckMessage& ack) {
                   return phase_ == Phase::kLoggingOn || advance_saved_offset(ack.offset);
                 },
                 [&](const PingMessage&) { return is_ping_unanswered_ = true; },
                 [&](const FinishMessage&) { return is_peer_finished_ = true; },
                 [&](const TokenMessage& token) {
                   resume_token_.assign(token.resume_token.begin(), token.resume_token.end());
                   return phase_ == Phase::kOpen;
                 },
                 [&](const GoAwayMessage&) {
                   end_connection();
                   return true;
                 },
                 [&](const CloseMessage& close) {
                   phase_ = Phase::kClosed;
                   return !close.is_final || advance_saved_offset(close.saved_offset);
                 },
                 [](const auto&) { return false; }},
      message);
}

bool Terminal::advance_saved_offset(StreamOffset offset) {
  if (offset < saved_offset_ || offset > get_sent_offset()) return false;
  const auto size = static_cast<std::ptrdiff_t>(offset - std::exchange(saved_offset_, offset));
  unsaved_bytes_.erase(unsaved_bytes_.begin(), unsaved_bytes_.begin() + size);
  return true;
}

void Terminal::resume() {
  if (phase_ != Phase::kDeciding || close_reason_) return;
  phase_ = Phase::kOpen;
  append_message(control_messages_, ContinueMessage{});
}

void Terminal::consume(std::size_t size) {
  unread_bytes_.erase(unread_bytes_.begin(), unread_bytes_.begin() + static_cast<std::ptrdiff_t>(size));
  consumed_offset_ += size;
}

void Terminal::write_output(Bytes& output, bool is_ack_due) {
  const std::size_t initial_size = output.size();
  output.insert(output.end(), control_messages_.begin(), control_messages_.end());
  control_messages_.clear();
  if (phase_ != Phase::kOpen && phase_ != Phase::kDeciding) return;
  if (close_reason_) {
    if (!std::exchange(has_sent_close_, true))
      append_message(output,
                     CloseMessage{.reason = *close_reason_, .received_offset = get_received_offset()});
    acknowledged_offset_ = std::max(acknowledged_offset_, consumed_offset_);
    return;
  }
  if (phase_ == Phase::kOpen) {
    const ByteView window =
        ByteView(unsaved_bytes_).first(std::min<std::size_t>(unsaved_bytes_.size(), send_window_));
    append_data(output, window.subspan(sent_offset_ - saved_offset_));
    sent_offset_ = saved_offset_ + window.size();
    if (is_finished_ && window.size() == unsaved_bytes_.size() && !std::exchange(has_sent_finish_, true))
      append_message(output, FinishMessage{});
  }
  is_ack_due =
      has_unacknowledged_bytes() && (is_ack_due || is_peer_finished_ || output.size() > initial_size ||
                                     consumed_offset_ - acknowledged_offset_ >= options_.receive_window / 4);
  if (!std::exchange(is_ping_unanswered_, false) && !is_ack_due) return;
  acknowledged_offset_ = std::max(acknowledged_offset_, consumed_offset_);
  append_message(output, AckMessage{acknowledged_offset_});
}

}  // namespace hst::edge

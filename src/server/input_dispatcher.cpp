#include "server/input_dispatcher.h"

#include "hst/log_payload.h"
#include "server/account_host.h"
#include "server/session_runner.h"
#include "support/errors.h"

namespace hst::server {
namespace {

// A turn of kTurnSize takes about this long if its handlers only copy.
constexpr Duration kMaxTurnDuration = std::chrono::milliseconds{1};
// No event reports that a peer has received bytes.
constexpr Duration kReceiptPollInterval = std::chrono::milliseconds{5};

bool is_input_stopped(const SessionHost& host) {
  return host.flags.is_input_paused || host.state.close_reason != nullptr;
}

}  // namespace

InputDispatcher::End InputDispatcher::dispatch_messages(SessionHost& host, std::uint64_t max_order_count) {
  ByteView input = context_.endpoint.peek(host.handle);
  host.incomplete_input_size = 0;
  if (!input.empty() && awaits_logon_receipt(host)) {
    if (polled_handles_.insert(host.handle).second) poll_logon_receipt(host.handle);
    return End::kStopped;
  }
  const std::size_t output_limit = std::min(context_.endpoint.get_send_capacity(host.handle), kTurnSize);
  payload_.clear();
  append_log_payload(payload_,
                     {.account = host.state.account,
                      .account_epoch = host.account != nullptr ? host.account->get_epoch() : Epoch{}});
  const TimePoint deadline = clock_() + kMaxTurnDuration;
  while (!input.empty() && !is_input_stopped(host)) {
    if (order_count_ == max_order_count) return End::kOrderLimit;
    if (consumed_size_ >= kTurnSize ||
        (order_count_ > 0 && (host.state.output.get_size() >= output_limit || clock_() >= deadline)))
      return End::kTurnLimit;
    const std::size_t size = dispatch_message(host, input);
    if (size == 0) break;
    input = input.subspan(size);
  }
  if (is_input_stopped(host)) return End::kStopped;
  host.incomplete_input_size = input.size();
  handle_exhausted_input(host, input);
  return End::kNeedsInput;
}

// The logon reply commits together with the session's entry in Account::list_sessions(). A terminal that has
// received it was alive after that, so its successor finds the entry before it sends the same orders again.
bool InputDispatcher::awaits_logon_receipt(const SessionHost& host) const {
  return host.account != nullptr &&
         !context_.endpoint.get_info(host.handle).value_or(ConnectionInfo{}).has_peer_received_data;
}

void InputDispatcher::poll_logon_receipt(ConnectionHandle handle) {
  context_.timers.add_timer(context_.get_time() + kReceiptPollInterval, [this, handle] {
    SessionHost* host = context_.sessions.find_host(handle);
    const bool is_running = host != nullptr && host->is_owned() && host->is_activated();
    if (is_running && awaits_logon_receipt(*host)) return poll_logon_receipt(handle);
    polled_handles_.erase(handle);
    if (is_running) host->runner->queue_runnable(*host);
  });
}

std::uint64_t InputDispatcher::consume_messages(const SessionHost& host) {
  record_index_.reset();
  if (consumed_size_ > 0) {
    context_.endpoint.consume(host.handle, std::exchange(consumed_size_, 0),
                              ByteView{payload_}.first(std::exchange(payload_size_, 0)));
  }
  return std::exchange(order_count_, 0);
}

void InputDispatcher::replace_record(ByteView record) {
  if (!record_index_) throw_invalid_input("replace_record() was called outside handle_input()");
  if (context_.endpoint_config.delivery_store == nullptr) record = {};
  // Endpoint::consume() would refuse it, after the handler's reply has been accepted.
  if (const std::size_t max_size = DeliveryRecord::kMaxPayloadSize - *record_index_; record.size() > max_size)
    throw_invalid_input("the order's record has {} bytes, and the log accepts {}", record.size(), max_size);
  is_record_replaced_ = true;
  payload_.resize(*record_index_);
  payload_.insert(payload_.end(), record.begin(), record.end());
}

std::size_t InputDispatcher::dispatch_message(SessionHost& host, ByteView input) {
  const std::size_t record_index = payload_.size();
  record_index_ = record_index;
  is_record_replaced_ = false;
  const std::size_t size = host.session->handle_input(input);
  if (size > input.size())
    throw_invalid_input("handle_input() returned {} for an input of {} bytes", size, input.size());
  if (size > 0) {
    if (!is_record_replaced_) replace_record(input.first(size));
    if (payload_.size() > record_index) payload_size_ = payload_.size();
    consumed_size_ += size;
    ++order_count_;
    host.complete_output_size = host.state.output.get_size();
  }
  record_index_.reset();
  return size;
}

void InputDispatcher::handle_exhausted_input(SessionHost& host, ByteView unread_input) const {
  if (unread_input.size() >= context_.endpoint_config.receive_buffer_size) {
    host.session->close({ReasonCode::kProtocolViolation, "the order size exceeds receive_buffer_size"});
  } else if (context_.endpoint.is_peer_finished(host.handle) && !host.has_unsent_entries() &&
             !std::exchange(host.flags.is_input_ended, true)) {
    host.session->handle_end_of_input(unread_input);
  }
}

}  // namespace hst::server

#include "apps/venue/orders_session.h"

#include <algorithm>

#include "apps/venue/order_totals.h"
#include "hst/state_codec.h"

namespace hst::venue {
namespace {

// After a stall, reports that were due longer ago are not generated.
constexpr Duration kMaxReportLag = std::chrono::milliseconds{100};
// Keeps the interval of a tiny report_rate within the range of Duration.
constexpr double kMaxReportIntervalSeconds = 1e9;
// Output is generated in pieces that stay in the CPU's cache until they are copied.
constexpr std::size_t kOutputPieceSize = std::size_t{32} << 10;

auto visit_fields(auto& pending, const auto& visitor) {
  auto& reply = pending.next_reply;
  return visitor(reply.size, reply.sequence, reply.order_index, reply.reply_index, pending.reply_count,
                 pending.next_report_sequence, pending.report_count, pending.min_report_size,
                 pending.max_report_size, pending.reply_offset, pending.report_offset);
}

}  // namespace

std::variant<Malformed, LogonRequest> decode_logon(const Logon& logon, std::size_t max_message_size) {
  LogonParameters parameters{};
  if (logon.parameters.size() != parameters.size()) return Malformed{"the logon parameters are truncated"};
  std::ranges::copy(logon.parameters, parameters.begin());
  return decode_logon_parameters(parameters, max_message_size);
}

OrdersSession::OrdersSession(OrdersContext& context, const Logon& logon)
    : context_(context), account_hash_(hash_account(logon.account)) {
  const auto decoded = decode_logon(logon, context.max_message_size);
  if (const auto* malformed = std::get_if<Malformed>(&decoded))
    throw Error(ErrorKind::kInvalidArgument, std::string{malformed->reason});
  const auto& request = std::get<LogonRequest>(decoded);
  report_rate_ = request.report_rate;
  pending_ = {.min_report_size = request.min_report_size, .max_report_size = request.max_report_size};
}

OrdersSession::OrdersSession(OrdersContext& context, const SavedSession& saved)
    : context_(context), account_hash_(hash_account(saved.account)) {
  visit_fields(pending_, [&](auto&... fields) {
    decode_state(saved.state, next_order_index_, is_input_ended_, report_rate_, fields...);
  });
  if (!(report_rate_ >= 0 && report_rate_ <= kMaxReportRate && pending_.is_valid()))
    throw Error(ErrorKind::kInvalidArgument, "the state of an orders session has a value out of range");
}

// Poisson arrivals are memoryless, so each node draws the next report time anew.
void OrdersSession::handle_activation(ActivationCause) {
  write_pending_output();
  if (report_rate_ == 0 || is_input_ended_) return;
  next_report_time_ = get_time() + draw_report_interval();
  set_timer(kReportTimerKey, next_report_time_ - get_time());
}

std::size_t OrdersSession::handle_input(ByteView input) {
  if (pending_.reply_count > 0) {
    pause_input();
    is_waiting_for_replies_ = true;
    return 0;
  }
  const ParsedMessage parsed = parse_message(input, context_.max_message_size);
  if (std::holds_alternative<Incomplete>(parsed.message)) return 0;
  if (const auto* malformed = std::get_if<Malformed>(&parsed.message)) return reject_order(malformed->reason);
  const auto* order = std::get_if<Order>(&parsed.message);
  if (order == nullptr) return reject_order("a message after the logon is not an order");
  if (context_.should_verify_bodies && !verify_body(account_hash_, *order, parsed.body))
    return reject_order("the order body is not the generated one");
  if (!try_place_order(*order, input.first(parsed.size))) return 0;
  ++next_order_index_;
  write_pending_output();
  return parsed.size;
}

bool OrdersSession::try_place_order(const Order& order, ByteView bytes) {
  if (context_.has_account_state) get_account_state<OrderTotals>().add_order(bytes.size());
  pending_.add_replies(order, next_order_index_);
  return true;
}

void OrdersSession::handle_end_of_input(ByteView unread_input) {
  if (!unread_input.empty()) return Session::handle_end_of_input(unread_input);
  is_input_ended_ = true;
  cancel_timer(kReportTimerKey);
  write_pending_output();
}

void OrdersSession::handle_timer(std::uint64_t) {
  const TimePoint now = get_time();
  next_report_time_ = std::max(next_report_time_, now - kMaxReportLag);
  // One draw covers all overdue reports, so a late turn takes no longer than a punctual one.
  const double overdue_mean = report_rate_ * std::chrono::duration<double>(now - next_report_time_).count();
  ++pending_.report_count;
  if (overdue_mean > 0)
    pending_.report_count +=
        std::poisson_distribution<std::uint32_t>{overdue_mean}(context_.random_generator);
  next_report_time_ = now + draw_report_interval();
  set_timer(kReportTimerKey, next_report_time_ - now);
  write_pending_output();
}

void OrdersSession::handle_writable() { write_pending_output(); }

Bytes OrdersSession::save_state() const {
  return visit_fields(pending_, [this](const auto&... fields) {
    return encode_state(next_order_index_, is_input_ended_, report_rate_, fields...);
  });
}

std::size_t OrdersSession::reject_order(std::string_view reason) {
  close({ReasonCode::kProtocolViolation, reason});
  return 0;
}

void OrdersSession::write_pending_output() {
  while (true) {
    if (pending_.reply_count == 0 && try_add_deferred_replies(pending_)) continue;
    if (pending_.is_empty()) break;
    const std::size_t capacity = get_send_capacity();
    if (capacity == 0) break;
    context_.output.clear();
    pending_.generate_bytes(account_hash_, context_.output, std::min(capacity, kOutputPieceSize));
    write(context_.output);
  }
  if (pending_.reply_count == 0 && std::exchange(is_waiting_for_replies_, false)) resume_input();
  if (!pending_.is_empty()) return request_writable();
  if (is_input_ended_ && !has_deferred_replies()) finish();
}

Duration OrdersSession::draw_report_interval() {
  const double seconds = std::exponential_distribution<double>{report_rate_}(context_.random_generator);
  return std::chrono::round<Duration>(
      std::chrono::duration<double>{std::min(seconds, kMaxReportIntervalSeconds)});
}

}  // namespace hst::venue

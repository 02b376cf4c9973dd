#include "session.h"

#include <fmt/chrono.h>
#include <hst/state_codec.h>

#include <algorithm>

namespace fix {
namespace {

constexpr const char* kVenueCompId = "VENUE";

// Values of MsgType.
constexpr const char* kHeartbeat = "0";
constexpr const char* kTestRequest = "1";
constexpr const char* kResendRequest = "2";
constexpr const char* kReject = "3";
constexpr const char* kSequenceReset = "4";
constexpr const char* kLogout = "5";
constexpr const char* kExecutionReport = "8";
constexpr const char* kLogon = "A";
constexpr const char* kNewOrderSingle = "D";

constexpr const char* kStatusNew = "0";  // A value of ExecType and of OrdStatus.

std::string format_current_time() { return fmt::format("{:%Y%m%d-%T}", fmt::gmtime(std::time(nullptr))); }

const std::string& get_side(const Message& order) {
  constexpr std::string_view kSides = "123456789ABCDEFG";
  const std::string& side = order.get_text(Tag::kSide);
  if (side.size() != 1 || kSides.find(side) == std::string_view::npos)
    throw ProtocolError(fmt::format("Side={} is not defined", side));
  return side;
}

const std::string& get_quantity(const Message& order) {
  const std::string& quantity = order.get_text(Tag::kOrderQty);
  if (quantity.find_first_not_of("0123456789.") != std::string::npos ||
      std::ranges::count(quantity, '.') > 1 || quantity.find_first_not_of("0.") == std::string::npos)
    throw ProtocolError(fmt::format("OrderQty={} is not a positive decimal number", quantity));
  return quantity;
}

}  // namespace

hst::Bytes Session::encode_state() const {
  return hst::encode_state(client_comp_id_, phase_, heartbeat_interval_seconds_, next_incoming_number_,
                           next_outgoing_number_, requested_number_);
}

Session Session::decode_state(hst::ByteView state) {
  Session session;
  hst::decode_state(state, session.client_comp_id_, session.phase_, session.heartbeat_interval_seconds_,
                    session.next_incoming_number_, session.next_outgoing_number_, session.requested_number_);
  if (session.phase_ > Phase::kLoggedOut)
    throw ProtocolError(fmt::format("the state has the undefined phase {}", fmt::underlying(session.phase_)));
  return session;
}

std::optional<Response> Session::handle_input(std::string_view input, const ReportContext& context) {
  if (input.empty()) return std::nullopt;
  if (is_logged_out()) return Response{.error = "the stream continues after a Logout"};
  if (is_awaiting_logon() && context.history != nullptr) {
    next_incoming_number_ = context.history->next_incoming_number;
    next_outgoing_number_ = context.history->next_outgoing_number;
  }
  try {
    std::string_view remainder = input;
    const std::optional<Message> message = take_message(remainder);
    if (!message) return std::nullopt;
    Response response = handle_message(*message, context);
    response.consumed_size = input.size() - remainder.size();
    return response;
  } catch (const ProtocolError& error) {
    return Response{.reply = create_logout(error.what()), .error = error.what()};
  }
}

Response Session::handle_message(const Message& message, const ReportContext& context) {
  if (phase_ == Phase::kAwaitingLogon) client_comp_id_ = message.get_text(Tag::kSenderCompId);
  if (message.get_text(Tag::kSenderCompId) != client_comp_id_ ||
      message.get_text(Tag::kTargetCompId) != kVenueCompId)
    throw ProtocolError(
        fmt::format("expected SenderCompID={} and TargetCompID={}", client_comp_id_, kVenueCompId));
  const std::string& type = message.get_text(Tag::kMsgType);
  if (phase_ == Phase::kAwaitingLogon && type != kLogon)
    throw ProtocolError("the first message must be a Logon");
  const std::uint32_t number = message.get_integer(Tag::kMsgSeqNum);
  if (is_awaiting_logon() && message.has_flag(Tag::kResetSeqNumFlag)) {
    if (number != 1) throw ProtocolError(fmt::format("expected MsgSeqNum=1, found {}", number));
    next_incoming_number_ = next_outgoing_number_ = 1;
  }
  // In reset mode, the message's own number is ignored.
  if (type == kSequenceReset && !message.has_flag(Tag::kGapFillFlag))
    return {.reply = handle_sequence_reset(message)};
  if (number == next_incoming_number_) return handle_next_message(message, context);
  // Without a history, a gap before the Logon is fatal: the client would resend orders that an earlier
  // session has placed.
  if (is_awaiting_logon() && context.history != nullptr && number > next_incoming_number_) {
    const std::string reply = handle_logon(message);
    return {.reply = reply + handle_gap(message, context)};
  }
  if (phase_ == Phase::kLoggedOn) {
    if (number > next_incoming_number_) return {.reply = handle_gap(message, context)};
    if (message.has_flag(Tag::kPossDupFlag)) return {};
  }
  throw ProtocolError(fmt::format("expected MsgSeqNum={}, found {}", next_incoming_number_, number));
}

// Messages beyond a gap are not queued, because the ResendRequest has no upper limit and covers them too.
std::string Session::handle_gap(const Message& message, const ReportContext& context) {
  const std::string& type = message.get_text(Tag::kMsgType);
  // The client would replace these two with a gap fill.
  if (type == kLogout)
    return create_logout(
        fmt::format("messages from MsgSeqNum={} on were not processed", next_incoming_number_));
  std::string reply = type == kResendRequest ? handle_resend_request(message, context) : "";
  if (is_logged_out() || next_incoming_number_ == requested_number_) return reply;
  requested_number_ = next_incoming_number_;
  return reply + create_reply(kResendRequest, {{Tag::kBeginSeqNo, std::to_string(next_incoming_number_)},
                                               {Tag::kEndSeqNo, "0"}});
}

// HST delivers this connection's earlier messages before the reply, so only a history has any to repeat.
std::string Session::handle_resend_request(const Message& request, const ReportContext& context) try {
  const std::uint32_t first_number = request.get_integer(Tag::kBeginSeqNo);
  std::uint32_t last_number = request.get_integer(Tag::kEndSeqNo);
  if (last_number == 0 || last_number >= next_outgoing_number_) last_number = next_outgoing_number_ - 1;
  if (first_number == 0 || first_number > last_number)
    throw ProtocolError(fmt::format("BeginSeqNo={} is not between 1 and {}", first_number, last_number));
  if (context.history == nullptr) return format_gap_fill(first_number, last_number + 1);
  if (first_number <= context.history->last_evicted_number)
    return create_logout(
        fmt::format("reports up to MsgSeqNum={} are no longer stored", context.history->last_evicted_number));
  std::string reply;
  std::uint32_t next_number = first_number;
  for (const auto& [number, report] : context.history->reports) {
    if (number < first_number || number > last_number) continue;
    reply += format_gap_fill(next_number, number) + format_repeated_report(report);
    next_number = number + 1;
  }
  return reply + format_gap_fill(next_number, last_number + 1);
} catch (const ProtocolError& error) {
  return create_reject(request, error.what());
}

std::string Session::handle_sequence_reset(const Message& reset) try {
  const std::uint32_t number = reset.get_integer(Tag::kNewSeqNo);
  if (number < next_incoming_number_)
    throw ProtocolError(
        fmt::format("NewSeqNo={} is less than the expected MsgSeqNum={}", number, next_incoming_number_));
  next_incoming_number_ = number;
  return {};
} catch (const ProtocolError& error) {
  return create_reject(reset, error.what());
}

Response Session::handle_next_message(const Message& message, const ReportContext& context) {
  if (next_incoming_number_ == UINT32_MAX)
    throw ProtocolError(fmt::format("MsgSeqNum={} exceeds the maximum of {}", UINT32_MAX, UINT32_MAX - 1));
  ++next_incoming_number_;
  if (phase_ == Phase::kAwaitingLogon) return {.reply = handle_logon(message)};
  const std::string& type = message.get_text(Tag::kMsgType);
  if (type == kResendRequest) return {.reply = handle_resend_request(message, context)};
  if (type == kSequenceReset) return {.reply = handle_sequence_reset(message)};
  if (type == kNewOrderSingle) return handle_order(message, context);
  if (type == kHeartbeat || type == kReject) return {};
  if (type == kTestRequest)
    return {.reply = create_reply(kHeartbeat, {{Tag::kTestReqId, message.get_text(Tag::kTestReqId)}})};
  if (type == kLogout) return {.reply = create_logout("logout confirmed")};
  return {.reply = create_reject(message, fmt::format("MsgType={} is not supported", type))};
}

std::string Session::handle_logon(const Message& logon) {
  heartbeat_interval_seconds_ = logon.get_integer(Tag::kHeartBtInt);
  phase_ = Phase::kLoggedOn;
  std::vector<Field> fields{{Tag::kEncryptMethod, "0"}};
  for (const Field& field : logon.fields) {
    if (field.tag == Tag::kHeartBtInt || field.tag == Tag::kResetSeqNumFlag) fields.push_back(field);
  }
  return create_reply(kLogon, fields);
}

Response Session::handle_order(const Message& order, const ReportContext& context) {
  const std::string order_id = fmt::format("{}-{}", context.order_id_prefix, next_outgoing_number_);
  try {
    const std::vector<Field> fields{{Tag::kOrderId, order_id},
                                    {Tag::kExecId, order_id},
                                    {Tag::kClOrdId, order.get_text(Tag::kClOrdId)},
                                    {Tag::kAccount, context.account},
                                    {Tag::kExecType, kStatusNew},
                                    {Tag::kOrdStatus, kStatusNew},
                                    {Tag::kSymbol, order.get_text(Tag::kSymbol)},
                                    {Tag::kSide, get_side(order)},
                                    {Tag::kLeavesQty, get_quantity(order)},
                                    {Tag::kCumQty, "0"},
                                    {Tag::kAvgPx, "0"},
                                    {Tag::kText, context.gateway_name}};
    return {.is_order_accepted = true, .reply = create_reply(kExecutionReport, fields)};
  } catch (const ProtocolError& error) {
    return {.reply = create_reject(order, error.what())};
  }
}

std::string Session::create_heartbeat() { return create_reply(kHeartbeat, {}); }

std::string Session::create_test_request() {
  return create_reply(kTestRequest, {{Tag::kTestReqId, std::to_string(next_outgoing_number_)}});
}

std::string Session::create_reject(const Message& message, const std::string& text) {
  return create_reply(kReject, {{Tag::kRefSeqNum, message.get_text(Tag::kMsgSeqNum)}, {Tag::kText, text}});
}

std::string Session::create_logout(const std::string& text) {
  phase_ = Phase::kLoggedOut;
  heartbeat_interval_seconds_ = 0;
  return create_reply(kLogout, {{Tag::kText, text}});
}

std::string Session::create_reply(const std::string& type, const std::vector<Field>& fields) {
  return format_message(type, next_outgoing_number_++, fields);
}

std::string Session::format_gap_fill(std::uint32_t first_number, std::uint32_t next_number) const {
  if (first_number == next_number) return {};
  return format_message(kSequenceReset, first_number,
                        {{Tag::kPossDupFlag, "Y"},
                         {Tag::kOrigSendingTime, format_current_time()},
                         {Tag::kGapFillFlag, "Y"},
                         {Tag::kNewSeqNo, std::to_string(next_number)}});
}

std::string Session::format_repeated_report(std::string_view report) const {
  const Message message = take_message(report).value();
  std::vector<Field> fields{{Tag::kPossDupFlag, "Y"},
                            {Tag::kOrigSendingTime, message.get_text(Tag::kSendingTime)}};
  fields.insert(fields.end(), std::ranges::find(message.fields, Tag::kOrderId, &Field::tag),
                message.fields.end());
  return format_message(kExecutionReport, message.get_integer(Tag::kMsgSeqNum), fields);
}

std::string Session::format_message(const std::string& type, std::uint32_t number,
                                    const std::vector<Field>& fields) const {
  Message message{{{Tag::kMsgType, type},
                   {Tag::kMsgSeqNum, std::to_string(number)},
                   {Tag::kSenderCompId, kVenueCompId},
                   {Tag::kTargetCompId, client_comp_id_},
                   {Tag::kSendingTime, format_current_time()}}};
  message.fields.insert(message.fields.end(), fields.begin(), fields.end());
  return encode_message(message);
}

}  // namespace fix

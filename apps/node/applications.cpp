#include "apps/node/applications.h"

#include <algorithm>

namespace hst::node {

using End = TurnResult::End;

TurnResult run_orders_turn(Session& session, ByteView input, const TurnLimits& limits, Bytes& output) {
  PendingOutput& pending = session.state.output;
  std::size_t consumed_size = 0;
  for (std::uint64_t order_count = 0;; ++order_count) {
    pending.generate_bytes(session.account_hash, output, limits.output_size);
    const auto end_turn = [&](End end) {
      return TurnResult{pending.is_empty() ? end : End::kOutputLimit, consumed_size, order_count};
    };
    if (pending.reply_count > 0) return end_turn(End::kOutputLimit);

    const venue::ParsedMessage parsed =
        venue::parse_message(input.subspan(consumed_size), limits.message_size);
    if (std::holds_alternative<venue::Incomplete>(parsed.message)) return end_turn(End::kNeedsInput);
    const auto* order = std::get_if<venue::Order>(&parsed.message);
    if (order == nullptr) {
      const auto* malformed = std::get_if<venue::Malformed>(&parsed.message);
      return {End::kMalformed, consumed_size, order_count,
              malformed != nullptr ? malformed->reason : "a message after the logon is not an order"};
    }
    if (order_count == limits.order_count) return end_turn(End::kOrderLimit);
    if (consumed_size >= limits.input_size) return end_turn(End::kInputLimit);
    if (limits.should_verify_bodies && !venue::verify_body(session.account_hash, *order, parsed.body))
      return {End::kMalformed, consumed_size, order_count, "the order body is not the generated one"};
    pending.add_replies(*order, session.state.next_order_index++);
    consumed_size += parsed.size;
  }
}

TurnResult run_echo_turn(ByteView input, const TurnLimits& limits, Bytes& output) {
  if (input.empty()) return {End::kNeedsInput};
  if (limits.order_count == 0) return {End::kOrderLimit};
  const ByteView echoed = input.first(std::min(input.size(), limits.output_size));
  output.assign(echoed.begin(), echoed.end());
  return {echoed.size() == input.size() ? End::kNeedsInput : End::kOutputLimit, echoed.size(),
          echoed.empty() ? 0U : 1U};
}

}  // namespace hst::node

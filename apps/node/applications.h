// The gateway's applications, without I/O.
#pragma once

#include "apps/node/session.h"

namespace hst::node {

// What one session may do before the others get a turn.
struct TurnLimits {
  std::uint64_t order_count = 0;
  std::size_t input_size = 0;  // The last order may exceed it.
  std::size_t output_size = 0;
  std::size_t message_size = venue::kMaxMessageSize;
  bool should_verify_bodies = false;  // An order is malformed unless it has the generated body.
};

struct TurnResult {
  enum class End : std::uint8_t { kNeedsInput, kOrderLimit, kInputLimit, kOutputLimit, kMalformed };

  End end = End::kNeedsInput;
  std::size_t consumed_size = 0;
  std::uint64_t order_count = 0;
  std::string_view error;  // For kMalformed.
};

// Reads whole orders from `input`, and appends replies and due reports to the empty `output`. It reads no
// order while an earlier one has unwritten replies.
TurnResult run_orders_turn(Session& session, ByteView input, const TurnLimits& limits, Bytes& output);
// Copies `input` to the empty `output`. A turn that reads anything counts as one order.
TurnResult run_echo_turn(ByteView input, const TurnLimits& limits, Bytes& output);

}  // namespace hst::node

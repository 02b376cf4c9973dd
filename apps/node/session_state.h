// The application state that moves with a connection.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "apps/venue/pending_output.h"

namespace hst::node {

using venue::PendingOutput;
using NodeNames = std::set<std::string, std::less<>>;

struct SessionState {
  std::string account;
  bool is_logon_answered = false;
  std::uint32_t next_order_index = 0;
  double report_rate = 0;
  PendingOutput output;
};

// The hops that the target makes as soon as it activates.
struct HopChain {
  std::uint64_t hop_count = 0;
  std::string source_name;
  NodeNames targets;
};

struct TransferredState {
  SessionState session;
  HopChain chain;
};

Bytes encode_state(const TransferredState& state);
// Empty if `input` is malformed or has another format version.
std::optional<TransferredState> decode_state(ByteView input);

}  // namespace hst::node

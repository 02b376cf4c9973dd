#include "apps/node/session_state.h"

#include <utility>

#include "hst/token.h"
#include "support/little_endian.h"

namespace hst::node {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

struct Encoder {
  template <std::unsigned_integral Integer>
  void visit_field(Integer value) {
    output.resize(output.size() + sizeof(value));
    store_integer(&output[output.size() - sizeof(value)], value);
  }
  void visit_field(double value) { visit_field(std::bit_cast<std::uint64_t>(value)); }
  // Account and node names have at most 64 bytes.
  void visit_field(const std::string& name) {
    visit_field(static_cast<std::uint8_t>(name.size()));
    output.insert(output.end(), name.begin(), name.end());
  }

  Bytes output;
};

struct Decoder {
  ByteView take_bytes(std::size_t size) {
    is_truncated = is_truncated || size > input.size();
    if (is_truncated) return {};
    return std::exchange(input, input.subspan(size)).first(size);
  }
  template <std::unsigned_integral Integer>
  Integer take_integer() {
    const ByteView bytes = take_bytes(sizeof(Integer));
    return is_truncated ? 0 : load_integer<Integer>(bytes.data());
  }
  template <std::unsigned_integral Integer>
  void visit_field(Integer& value) {
    value = take_integer<Integer>();
  }
  void visit_field(bool& value) { value = take_integer<std::uint8_t>() != 0; }
  void visit_field(double& value) { value = std::bit_cast<double>(take_integer<std::uint64_t>()); }
  void visit_field(std::string& name) { name = to_text(take_bytes(take_integer<std::uint8_t>())); }

  ByteView input;
  bool is_truncated = false;
};

// The encoding is the format version, these fields, and the chain's targets up to the end.
void visit_fields(auto& codec, auto& state) {
  auto& session = state.session;
  auto& output = session.output;
  auto& reply = output.next_reply;
  const auto visit_each = [&](auto&... fields) { (codec.visit_field(fields), ...); };
  visit_each(session.account, session.is_logon_answered, session.next_order_index, session.report_rate);
  visit_each(reply.size, reply.sequence, reply.order_index, reply.reply_index);
  visit_each(output.reply_count, output.next_report_sequence, output.report_count, output.min_report_size,
             output.max_report_size, output.reply_offset, output.report_offset);
  visit_each(state.chain.hop_count, state.chain.source_name);
}

bool is_valid_state(const SessionState& state) {
  return is_valid_account(state.account) && state.report_rate >= 0 &&
         state.report_rate <= venue::kMaxReportRate && state.output.is_valid();
}

}  // namespace

Bytes encode_state(const TransferredState& state) {
  Encoder encoder;
  encoder.output.reserve(sizeof(state));
  encoder.visit_field(kFormatVersion);
  visit_fields(encoder, state);
  for (const std::string& name : state.chain.targets) encoder.visit_field(name);
  return std::move(encoder.output);
}

std::optional<TransferredState> decode_state(ByteView input) {
  Decoder decoder{input};
  if (decoder.take_integer<std::uint8_t>() != kFormatVersion) return std::nullopt;
  TransferredState state;
  visit_fields(decoder, state);
  while (!decoder.input.empty() && !decoder.is_truncated) {
    std::string name;
    decoder.visit_field(name);
    state.chain.targets.insert(std::move(name));
  }
  if (decoder.is_truncated || !is_valid_state(state.session)) return std::nullopt;
  return state;
}

}  // namespace hst::node

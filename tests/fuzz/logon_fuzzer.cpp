// The input is the start of either direction of a terminal's connection.
#include "hst/logon.h"
#include "tests/fuzz/round_trip.h"

namespace hst {
namespace {

template <typename Message, ParsedLogon<Message> (*kParse)(ByteView), void (*kAppend)(Bytes&, const Message&)>
std::optional<Bytes> transcode_logon(ByteView input) {
  const ParsedLogon<Message> parsed = kParse(input);
  if (parsed.size == 0) return std::nullopt;
  HST_CHECK(std::holds_alternative<IncompleteMessage>(kParse(input.first(parsed.size - 1)).message),
            "a prefix of a message with size={} is not incomplete", parsed.size);
  Bytes encoding;
  kAppend(encoding, std::get<Message>(parsed.message));
  return encoding;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  core::check_round_trip({data, size},
                         transcode_logon<LogonRequest, parse_logon_request, append_logon_request>);
  core::check_round_trip({data, size}, transcode_logon<LogonReply, parse_logon_reply, append_logon_reply>);
  return 0;
}

}  // namespace hst

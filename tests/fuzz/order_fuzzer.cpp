// The input is a terminal's stream.
#include "apps/venue/messages.h"
#include "base/check.h"
#include "hst/token.h"

namespace hst::venue {
namespace {

void check_message(ByteView input, const ParsedMessage& parsed) {
  HST_CHECK(parsed.size <= input.size() && parsed.size == kHeaderSize + parsed.body.size(),
            "size={} does not match input_size={} and body_size={}", parsed.size, input.size(),
            parsed.body.size());
  // The result must not depend on where the stream is split.
  HST_CHECK(parse_message(input.first(parsed.size)).size == parsed.size, "the result depends on later bytes");
  HST_CHECK(std::holds_alternative<Incomplete>(parse_message(input.first(parsed.size - 1)).message),
            "a prefix of a message with size={} is not incomplete", parsed.size);
  if (const auto* logon = std::get_if<LogonRequest>(&parsed.message)) {
    const Secret keys[1] = {};
    HST_CHECK(std::holds_alternative<TokenError>(verify_token(keys, logon->token, {})),
              "an unsigned token is valid");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ByteView input(data, size);
  for (ParsedMessage parsed = parse_message(input); parsed.size > 0; parsed = parse_message(input)) {
    check_message(input, parsed);
    input = input.subspan(parsed.size);
  }
  return 0;
}

}  // namespace hst::venue

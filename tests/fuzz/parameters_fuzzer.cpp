// The input is the TLS extension that carries a side's handshake parameters.
#include "tests/fuzz/round_trip.h"
#include "wire/handshake_parameters.h"

namespace hst::core {
namespace {

// A malformed input yields the default parameters, whose encoding may be longer.
template <typename Parameters>
void check_parameters(ByteView input) {
  const auto transcode = [](ByteView bytes) {
    return std::optional(encode_parameters(decode_parameters<Parameters>(bytes)));
  };
  check_round_trip(*transcode(input), transcode);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  check_parameters<ClientParameters>({data, size});
  check_parameters<ServerParameters>({data, size});
  return 0;
}

}  // namespace hst::core

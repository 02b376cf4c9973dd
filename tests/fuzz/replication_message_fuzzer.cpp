// The input is a message between members, a command entry, or the state that a member saves.
#include "consensus/encoding.h"
#include "consensus/replica.h"
#include "log_group/tombstone.h"
#include "log_repair/chunk_transfer.h"
#include "tests/fuzz/round_trip.h"

namespace hst::replication {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(data, size);
  core::check_round_trip(input, [](ByteView bytes) { return core::encode_variant(decode_message(bytes)); });
  core::check_round_trip(input, [](ByteView bytes) { return core::encode_variant(decode_command(bytes)); });
  core::check_round_trip(input, core::transcode_tagged_message<std::variant<ReplicaState, Tombstone>>);
  core::check_round_trip(input, core::transcode_tagged_message<storage::TransferMessage>);
  return 0;
}

}  // namespace hst::replication

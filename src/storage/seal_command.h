// The one command of consensus/commands.h that the readers of a log need too.
#pragma once

#include "storage/entry.h"
#include "wire/message_buffer.h"

namespace hst::storage {

inline constexpr std::uint8_t kCommandEntryKind = 2;

// Fences every ownership. Only ResumeCommands, RetireCommands and a MoveCommand follow it.
struct SealCommand {
  static constexpr std::uint8_t kType = 3;
  bool may_lack_entries = false;  // A quorum of the members may have lost their copies.
  HST_WIRE_FIELDS(may_lack_entries)
};

inline bool is_lossy_seal(const Entry& entry) {
  if (entry.kind != kCommandEntryKind) return false;
  ByteView data = entry.data;
  const auto command = core::decode_tagged_message<std::variant<SealCommand>>(data);
  return command && std::get<SealCommand>(*command).may_lack_entries;
}

}  // namespace hst::storage

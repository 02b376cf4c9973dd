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

inline Entry make_seal_entry(std::uint64_t position, bool may_lack_entries, SystemTime time) {
  Entry entry{.position = position, .kind = kCommandEntryKind, .time = time};
  core::append_tagged_message(entry.data, SealCommand{may_lack_entries});
  return entry;
}

inline std::optional<SealCommand> find_seal(const EntryView& entry) {
  if (entry.kind != kCommandEntryKind) return std::nullopt;
  ByteView data = entry.data;
  const auto command = core::decode_tagged_message<std::variant<SealCommand>>(data);
  return command ? std::optional(std::get<SealCommand>(*command)) : std::nullopt;
}

inline bool is_lossy_seal(const Entry& entry) {
  return find_seal(view_entry(entry)).value_or(SealCommand{}).may_lack_entries;
}

}  // namespace hst::storage

// The entries that end a chunk. They are in the log, so that all holders write the same files.
#pragma once

#include "storage/chunks/chunk_format.h"
#include "storage/seal_command.h"

namespace hst::storage {

// The last entry of a chunk. It has no effect on the ownership table.
struct MarkCommand {
  static constexpr std::uint8_t kType = 8;
  std::uint32_t chunk_format = kChunkFormat;  // Lets holders agree during a rolling upgrade.
  HST_WIRE_FIELDS(chunk_format)
};

// The types of CloseCommand and MoveCommand in consensus/commands.h.
inline constexpr std::uint8_t kCloseCommandType = 5;
inline constexpr std::uint8_t kMoveCommandType = 6;

inline bool is_chunk_boundary(const EntryView& entry) {
  constexpr std::array kTypes{MarkCommand::kType, SealCommand::kType, kCloseCommandType, kMoveCommandType};
  return entry.kind == kCommandEntryKind && !entry.data.empty() &&
         std::ranges::count(kTypes, entry.data.front()) > 0;
}

}  // namespace hst::storage

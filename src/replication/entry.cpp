#include "replication/entry.h"

#include "replication/encoding.h"

namespace hst::replication {

Bytes encode_command(const Command& command) {
  return std::visit([](const auto& alternative) { return encode_tagged(alternative); }, command);
}

std::optional<Command> decode_command(ByteView input) {
  std::optional<Command> command = decode_tagged<Command>(input);
  const auto* close = command ? std::get_if<CloseCommand>(&*command) : nullptr;
  if (close && !are_members_valid(close->next_members)) return std::nullopt;
  const auto* move = command ? std::get_if<MoveCommand>(&*command) : nullptr;
  if (move && !are_members_valid(move->next_members)) return std::nullopt;
  return command;
}

}  // namespace hst::replication

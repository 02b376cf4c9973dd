#include "consensus/commands.h"

#include "consensus/encoding.h"

namespace hst::replication {

const std::vector<Member>* find_next_members(const Command& command) {
  if (const auto* close = std::get_if<CloseCommand>(&command)) return &close->next_members;
  const auto* move = std::get_if<MoveCommand>(&command);
  return move ? &move->next_members : nullptr;
}

void update_group(Successor& successor, const LogGroup* group) {
  if (!group || group->version <= successor.group_version) return;
  successor.group_version = group->version;
  successor.member_names.clear();
  for (const LogMember& member : group->members) successor.member_names.push_back(member.name);
}

Bytes encode_command(const Command& command) {
  return std::visit([](const auto& alternative) { return encode_tagged(alternative); }, command);
}

std::optional<Command> decode_command(ByteView input) {
  std::optional<Command> command = decode_tagged<Command>(input);
  const std::vector<Member>* members = command ? find_next_members(*command) : nullptr;
  if (members && !are_members_valid(*members)) return std::nullopt;
  return command;
}

}  // namespace hst::replication

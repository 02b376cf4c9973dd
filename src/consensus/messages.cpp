#include "consensus/messages.h"

#include "consensus/encoding.h"
#include "hst/events.h"

namespace hst::replication {
namespace {

bool is_append_valid(const Append& append) {
  if (append.suffix.term < kFirstTerm) return false;
  if (!append.generation) return true;
  const Generation& generation = *append.generation;
  return generation.is_valid() && generation.log == append.header.log &&
         generation.number == append.header.generation &&
         generation.begin_index <= append.suffix.first_index && !append.suffix.entries.empty() &&
         (append.suffix.entries.front().kind == kBeginEntryKind) ==
             (generation.begin_index == append.suffix.first_index);
}

}  // namespace

std::optional<Message> decode_message(ByteView input) {
  const Overloaded is_valid{
      [](const Heartbeat& heartbeat) { return heartbeat.incarnation != Incarnation{}; },
      [](const Append& append) { return is_append_valid(append); },
      [](const Redirect& redirect) { return redirect.generation.is_valid(); },
      [](const auto&) { return true; },
  };
  std::optional<Message> message = decode_tagged<Message>(input);
  if (message && !std::visit(is_valid, *message)) message.reset();
  return message;
}

const GroupHeader* find_group_header(const Message& message) {
  return std::visit(
      [](const auto& alternative) -> const GroupHeader* {
        if constexpr (requires { alternative.header; }) return &alternative.header;
        return nullptr;
      },
      message);
}

}  // namespace hst::replication

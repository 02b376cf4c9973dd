#include "ownership/snapshot_reader.h"

#include <map>

#include "ownership/table_pass.h"

namespace hst::replication {
namespace {

// `input` is a position, and then pairs of a key and a session. Members that did not know sessions have
// copied it into later snapshots unchanged, so it counts only at that position.
std::map<OwnershipKey, SessionRow> decode_sessions(ByteView input, std::uint64_t table_position) {
  std::map<OwnershipKey, SessionRow> sessions;
  core::Reader reader(input);
  std::uint64_t position = 0;
  reader.read(position);
  while (position == table_position && !reader.get_remainder().empty()) {
    OwnershipKey key;
    SessionRow session;
    reader.read(key);
    reader.read(session);
    if (reader.is_valid()) sessions[key] = std::move(session);
  }
  return sessions;
}

}  // namespace

// A snapshot is the position and the horizon, and then pairs of a key and an image.
std::optional<Bytes> convert_snapshot_to_pass(ByteView snapshot, std::uint64_t index) {
  core::Reader reader(snapshot);
  TableHeader header{.index = index, .term_runs = {{.term = kFirstTerm, .end_index = index}}};
  reader.read(header.position);
  reader.read(header.horizon);
  std::map<OwnershipKey, OwnershipRow::Image> images;
  while (!reader.get_remainder().empty()) {
    OwnershipKey key;
    reader.read(key);
    if (images.contains(key)) return std::nullopt;
    reader.read(images[key]);
  }
  if (!reader.is_valid()) return std::nullopt;

  // The sessions are the state of a row with the zero key.
  std::map<OwnershipKey, SessionRow> sessions;
  if (const auto node = images.extract(OwnershipKey{}); node && node.mapped().state)
    sessions = decode_sessions(node.mapped().state->checkpoint, header.position);
  OwnershipTable table(std::move(header));
  for (const auto& [key, image] : images) {
    const auto session = sessions.extract(key);
    table.restore_row(
        key, OwnershipRow::from_image(image, session ? std::optional(session.mapped()) : std::nullopt));
  }
  return encode_pass(table);
}

}  // namespace hst::replication

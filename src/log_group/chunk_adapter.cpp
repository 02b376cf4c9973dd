#include "log_group/chunk_adapter.h"

#include "hst/log_record.h"

namespace hst::replication {

void ChunkAdapter::send_transfer_message(const std::string& node_name, ByteView message) {
  context_.peers.send_message(context_.peers.get_peer(node_name), RepairMessage{message});
}

void ChunkAdapter::send_background_message(const std::string& node_name, ByteView message) {
  context_.peers.send_background_message(context_.peers.get_peer(node_name), RepairMessage{message});
}

std::size_t ChunkAdapter::get_background_backlog_size(const std::string& node_name) const {
  return context_.peers.get_background_backlog_size(context_.peers.get_peer(node_name));
}

std::optional<storage::ChunkHost::OpenGeneration> ChunkAdapter::find_open_generation(Incarnation log) const {
  const HeldLog* held_log = registry_.find_log(log);
  if (held_log == nullptr || held_log->get_table().is_sealed()) return std::nullopt;
  const std::uint64_t begin_index = held_log->get_replica().get_begin_index();
  return OpenGeneration{begin_index, std::max(begin_index, held_log->get_chunk_end_index())};
}

std::vector<std::string> ChunkAdapter::list_log_members(Incarnation log) const {
  if (const HeldLog* held_log = registry_.find_log(log))
    return held_log->get_generation().list_member_names();
  std::vector<std::string> names;
  if (const LogRecord* record = context_.config.log_records->find_log(log)) {
    for (const LogRecordMember& member : record->members) names.push_back(member.name);
  }
  return names;
}

}  // namespace hst::replication

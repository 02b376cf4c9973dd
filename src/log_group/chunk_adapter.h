#pragma once

#include "log_group/log_registry.h"
#include "log_repair/chunk_keeper.h"

namespace hst::replication {

// Gives a ChunkKeeper the node's links and log groups.
class ChunkAdapter final : public storage::ChunkHost {
 public:
  ChunkAdapter(GroupContext& context, const LogRegistry& registry) : context_(context), registry_(registry) {}

  void send_transfer_message(const std::string& node_name, ByteView message) override;
  void send_background_message(const std::string& node_name, ByteView message) override;
  std::size_t get_background_backlog_size(const std::string& node_name) const override;
  std::optional<OpenGeneration> find_open_generation(Incarnation log) const override;
  std::vector<std::string> list_log_members(Incarnation log) const override;
  std::uint64_t get_journal_size() const override { return context_.storage.get_journal_size(); }
  // That includes a sync that hangs.
  bool is_disk_failed() const override { return context_.peers.get_local_peer().get_health().is_disk_failed; }

 private:
  GroupContext& context_;
  const LogRegistry& registry_;
};

}  // namespace hst::replication

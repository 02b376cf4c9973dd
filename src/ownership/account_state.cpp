#include "ownership/account_state.h"

#include "wire/message_buffer.h"

namespace hst::replication {
namespace {

// The first byte of a change.
constexpr std::uint8_t kOwnerChangeType = 0;
constexpr std::uint8_t kRetirementType = 1;
constexpr std::uint8_t kPrefixRemovalType = 2;  // It takes effect at once, so no row has it.

}  // namespace

void encode_account_checkpoint(const std::string& account, const std::vector<RowReference>& predecessors,
                               ByteView checkpoint, Bytes& output) {
  output.clear();
  core::append_values(output, account, predecessors, checkpoint);
}

void encode_account_change(ByteView change, Bytes& output) {
  output.assign(1, kOwnerChangeType);
  output.insert(output.end(), change.begin(), change.end());
}

void encode_retirement(Bytes& output) { output.assign(1, kRetirementType); }

void encode_prefix_removal(std::size_t size, ByteView checkpoint, Bytes& output) {
  output.assign(1, kPrefixRemovalType);
  core::append_values(output, size, checkpoint);
}

void apply_account_state(ResumableState& state, const StateRecord& record) {
  if (record.is_checkpoint || record.data.empty() || record.data.front() != kPrefixRemovalType)
    return state.apply_state(record);
  core::Reader reader(record.data.subspan(1));
  std::size_t size = 0;
  ByteView checkpoint;
  reader.read(size);
  reader.read(checkpoint);
  state.replace_prefix(size, checkpoint);
}

std::string_view decode_account_name(const ResumableState& state) {
  std::string_view account;
  core::Reader(state.to_image().checkpoint).read(account);
  return account;
}

AccountState decode_account_state(const ResumableState& state) {
  const Bytes checkpoint = state.copy_checkpoint();
  AccountState result{.version = state.get_state_version()};
  core::Reader reader(checkpoint);
  reader.read(result.account);
  reader.read(result.predecessors);
  reader.read(result.checkpoint);
  for (const Bytes& change : state.copy_changes()) {
    if (!change.empty() && change.front() == kOwnerChangeType) {
      result.changes.emplace_back(change.begin() + 1, change.end());
    } else if (!result.predecessors.empty()) {
      result.predecessors.erase(result.predecessors.begin());
    }
  }
  return result;
}

}  // namespace hst::replication

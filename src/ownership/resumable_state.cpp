#include "ownership/resumable_state.h"

#include <algorithm>

#include "wire/message_buffer.h"

namespace hst::replication {

ResumableState::ResumableState(const Image& image)
    : output_offset_(image.output_offset),
      has_fin_(image.has_fin),
      is_current_(image.is_current),
      state_version_(image.state_version),
      output_(image.output),
      changes_(image.changes),
      checkpoint_(image.checkpoint),
      secret_hash_(image.secret_hash) {}

void ResumableState::apply_output(const OutputRecord& record) {
  if (output_.get_size() == 0) output_offset_ = record.offset;
  if (record.saved_offset > output_offset_) {
    const std::size_t size = std::min(record.saved_offset - output_offset_, output_.get_size());
    output_.remove_prefix(size);
    output_offset_ += size;
  }
  output_.append_bytes(record.data);
  has_fin_ = has_fin_ || record.has_fin;
  is_current_ = false;
}

void ResumableState::apply_state(const StateRecord& record) {
  if (record.is_checkpoint) {
    checkpoint_.remove_all();
    checkpoint_.append_bytes(record.data);
    changes_.remove_all();
  } else if (!record.data.empty()) {
    std::array<std::uint8_t, core::kMaxVarintSize> prefix{};
    core::Writer writer(prefix);
    writer.write(record.data.size());
    changes_.append_bytes(ByteView(prefix).first(writer.get_size()));
    changes_.append_bytes(record.data);
  }
  state_version_ = record.version;
  is_current_ = true;
}

void ResumableState::replace_prefix(std::size_t size, ByteView checkpoint) {
  checkpoint_.remove_all();
  checkpoint_.append_bytes(checkpoint);
  changes_.remove_prefix(std::min(size, changes_.get_size()));
}

std::size_t ResumableState::get_stored_size(ByteView change) {
  if (change.empty()) return 0;
  std::array<std::uint8_t, core::kMaxVarintSize> prefix{};
  core::Writer writer(prefix);
  writer.write(change.size());
  return writer.get_size() + change.size();
}

BlockBuffer ResumableState::* ResumableState::get_member(StateField field) {
  constexpr std::array kMembers{&ResumableState::output_, &ResumableState::checkpoint_,
                                &ResumableState::changes_};
  return kMembers.at(static_cast<std::size_t>(field));
}

ResumableState::Image ResumableState::to_image() const {
  return {secret_hash_, output_offset_, output_.get_first_piece(),     has_fin_,
          is_current_,  state_version_, checkpoint_.get_first_piece(), changes_.get_first_piece()};
}

std::vector<ResumableState::Extension> ResumableState::list_extensions() const {
  std::vector<Extension> extensions;
  for (const StateField field : {StateField::kOutput, StateField::kCheckpoint, StateField::kChanges}) {
    for (SharedBytes& piece : (this->*get_member(field)).share_later_pieces())
      extensions.push_back({field, std::move(piece)});
  }
  return extensions;
}

std::vector<Bytes> ResumableState::copy_changes() const {
  const Bytes bytes = changes_.copy_bytes();
  std::vector<Bytes> changes;
  for (core::Reader reader(bytes); !reader.get_remainder().empty();) reader.read(changes.emplace_back());
  return changes;
}

ResumeGranted ResumableState::make_grant(LogPosition predecessor, StreamOffset delivered_offset) const {
  return {.predecessor = predecessor,
          .delivered_offset = delivered_offset,
          .output_offset = output_offset_,
          .output = output_.copy_bytes(),
          .has_fin = has_fin_,
          .state_version = state_version_,
          .checkpoint = copy_checkpoint(),
          .changes = copy_changes()};
}

}  // namespace hst::replication

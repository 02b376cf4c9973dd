#include "ownership/resumable_state.h"

#include <algorithm>

#include "wire/message_buffer.h"

namespace hst::replication {

ResumableState::ResumableState(const Image& image)
    : secret_hash_(image.secret_hash),
      output_offset_(image.output_offset),
      output_(image.output.begin(), image.output.end()),
      has_fin_(image.has_fin),
      is_current_(image.is_current),
      state_version_(image.state_version),
      checkpoint_(image.checkpoint.begin(), image.checkpoint.end()),
      changes_(image.changes.begin(), image.changes.end()) {}

void ResumableState::apply_output(const OutputRecord& record) {
  // A burst of output must not leave its memory with a connection that is idle afterwards.
  constexpr std::size_t kMaxSpareCapacity = 4096;

  if (get_unsaved_output().empty()) output_offset_ = record.offset;
  if (record.saved_offset > output_offset_) {
    const std::size_t size = std::min(record.saved_offset - output_offset_, get_unsaved_output().size());
    saved_size_ += size;
    output_offset_ += size;
  }
  if (2 * saved_size_ >= output_.size()) {
    output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(saved_size_));
    saved_size_ = 0;
  }
  output_.insert(output_.end(), record.data.begin(), record.data.end());
  if (output_.capacity() > 8 * output_.size() + kMaxSpareCapacity) output_.shrink_to_fit();
  has_fin_ = has_fin_ || record.has_fin;
  is_current_ = false;
}

void ResumableState::apply_state(const StateRecord& record) {
  if (record.is_checkpoint) {
    checkpoint_.assign(record.data.begin(), record.data.end());
    changes_.clear();
  } else if (!record.data.empty()) {
    core::append_values(changes_, record.data);
  }
  state_version_ = record.version;
  is_current_ = true;
}

ResumableState::Image ResumableState::to_image() const {
  return {secret_hash_, output_offset_, get_unsaved_output(), has_fin_,
          is_current_,  state_version_, checkpoint_,          changes_};
}

ResumeGranted ResumableState::make_grant(LogPosition predecessor, StreamOffset delivered_offset) const {
  const ByteView output = get_unsaved_output();
  ResumeGranted grant{.predecessor = predecessor,
                      .delivered_offset = delivered_offset,
                      .output_offset = output_offset_,
                      .output = {output.begin(), output.end()},
                      .has_fin = has_fin_,
                      .state_version = state_version_,
                      .checkpoint = checkpoint_,
                      .changes = {}};
  for (core::Reader reader(changes_); !reader.get_remainder().empty();) {
    reader.read(grant.changes.emplace_back());
  }
  return grant;
}

}  // namespace hst::replication

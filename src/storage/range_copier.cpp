#include "storage/range_copier.h"

namespace hst::storage {
namespace {

constexpr std::size_t kFragmentSize = 384 << 10;
// Several syncs of a very slow disk. The next round plans the copy again.
constexpr Duration kPartTimeout = std::chrono::seconds{5};

}  // namespace

bool CopySender::handle_confirmation(const CopyConfirmation& confirmation, TimePoint now) {
  if (!part_ || part_->read.valid() || confirmation.copy_id != copy_id_) return false;
  pause_end_ = now + (now - part_->start_time);
  if (is_first_task(*part_)) {
    CopyTask& task = tasks_.front();
    task.copy.begin_index += part_->entry_count;
    if (task.copy.begin_index >= task.end_index) tasks_.pop_front();
  }
  part_.reset();
  return tasks_.empty();
}

void CopySender::advance_time(TimePoint now) {
  if (part_ && now >= part_->start_time + kPartTimeout) {
    std::erase_if(tasks_, [&](const CopyTask& task) { return task.target_name == part_->task.target_name; });
    part_.reset();
  }
  while (!part_ && !tasks_.empty() && now >= pause_end_) start_part(now);
  if (part_ && part_->read.valid() && is_read_finished(part_->read)) send_part(*part_);
}

TimePoint CopySender::get_next_deadline() const {
  if (part_) return part_->start_time + kPartTimeout;
  return tasks_.empty() ? kNever : pause_end_;
}

void CopySender::start_part(TimePoint now) {
  const CopyTask& task = tasks_.front();
  std::optional<Extent> extent =
      storage_.get_catalog().find_extent(task.copy.generation.log, task.copy.begin_index);
  if (!extent) return tasks_.pop_front();
  extent->range.end = std::min(extent->range.end, task.end_index);
  part_ = Part{task, now, storage_.get_source().start_read(*extent)};
  part_->task.copy.generation = extent->generation;
  ++copy_id_;
}

void CopySender::send_part(Part& part) {
  RangeCopy copy = part.task.copy;
  copy.entries = part.read.get();
  part.entry_count = copy.entries.size();
  if (copy.entries.empty()) {
    if (is_first_task(part)) tasks_.pop_front();
    return part_.reset();
  }
  Bytes bytes;
  core::append_values(bytes, copy);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kFragmentSize) {
    const std::size_t size = std::min(kFragmentSize, bytes.size() - offset);
    send_message(
        host_, part.task.target_name,
        CopyFragment{copy_id_, offset, offset + size == bytes.size(), ByteView(bytes).subspan(offset, size)});
  }
}

bool CopySender::is_first_task(const Part& part) const {
  if (tasks_.empty()) return false;
  const CopyTask& task = tasks_.front();
  return task.target_name == part.task.target_name &&
         task.copy.generation.log == part.task.copy.generation.log &&
         task.copy.begin_index == part.task.copy.begin_index;
}

void CopyReceiver::handle_fragment(const std::string& sender_name, const CopyFragment& fragment) {
  if (stored_copies_.contains(sender_name)) return;
  Assembly& assembly = assemblies_[sender_name];
  if (fragment.offset == 0) assembly = {fragment.copy_id};
  if (fragment.copy_id != assembly.copy_id || fragment.offset != assembly.bytes.size()) return;
  assembly.bytes.insert(assembly.bytes.end(), fragment.bytes.begin(), fragment.bytes.end());
  if (!fragment.is_last) return;

  RangeCopy copy;
  core::Reader reader(assembly.bytes);
  reader.read(copy);
  const bool is_valid = reader.is_valid() && !copy.holder_names.empty();
  assemblies_.erase(sender_name);
  if (!is_valid) return;
  storage_.add_log_facts(copy.generation.log, copy.holder_names, copy.end_index);
  std::uint64_t index = copy.begin_index;
  for (const Entry& entry : copy.entries) storage_.append_copy(copy.generation, index++, view_entry(entry));
  stored_copies_[sender_name] = {fragment.copy_id, storage_.submit_changes()};
}

void CopyReceiver::confirm_durable_copies() {
  std::erase_if(stored_copies_, [&](const auto& entry) {
    const bool is_durable = storage_.get_durable_position() >= entry.second.durable_position;
    if (is_durable) send_message(host_, entry.first, CopyConfirmation{entry.second.copy_id});
    return is_durable;
  });
}

}  // namespace hst::storage

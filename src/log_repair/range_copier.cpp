#include "log_repair/range_copier.h"

#include <algorithm>

namespace hst::storage {

bool CopySender::handle_confirmation(const CopyConfirmation& confirmation, TimePoint now) {
  if (!part_ || part_->read.valid() || confirmation.copy_id != copy_id_) {
    // The part has timed out, but was not lost. Repeating parts at that rate would fill the link without end.
    part_timeout_ = std::min(2 * part_timeout_, kMaxPartTimeout);
    return false;
  }
  const Duration duration = now - part_->start_time;
  part_timeout_ = std::clamp(2 * duration, kMinPartTimeout, kMaxPartTimeout);
  const Duration write_duration = std::clamp(confirmation.write_duration, Duration{}, duration);
  pause_end_ = part_->start_time + 2 * std::max(write_duration, duration - write_duration);
  if (is_first_task(*part_)) {
    CopyTask& task = tasks_.front();
    task.copy.begin_index += part_->entry_count;
    if (task.copy.begin_index >= task.end_index) tasks_.pop_front();
  }
  part_.reset();
  return tasks_.empty();
}

void CopySender::advance_time(TimePoint now) {
  if (part_ && now >= part_->start_time + part_timeout_) {
    std::erase_if(tasks_, [&](const CopyTask& task) { return task.target_name == part_->task.target_name; });
    part_.reset();
  }
  if (tasks_.empty()) next_part_.reset();
  while (!part_ && !tasks_.empty() && now >= pause_end_) start_part(now);
  if (part_ && part_->read.valid() && is_read_finished(part_->read)) send_part(*part_);
}

TimePoint CopySender::get_next_deadline() const {
  if (part_) return part_->start_time + part_timeout_;
  return tasks_.empty() ? kNever : pause_end_;
}

std::optional<CopySender::Part> CopySender::read_part(const CopyTask& task) const {
  std::optional<Extent> extent =
      storage_.get_catalog().find_extent(task.copy.generation.log, task.copy.begin_index);
  if (!extent) return std::nullopt;
  extent->range.end = std::min(extent->range.end, task.end_index);
  Part part{.task = task, .read = storage_.get_source().start_read(*extent)};
  part.task.copy.generation = extent->generation;
  return part;
}

void CopySender::start_part(TimePoint now) {
  part_ = std::exchange(next_part_, std::nullopt);
  if (!part_ || !is_first_task(*part_)) part_ = read_part(tasks_.front());
  if (!part_) return tasks_.pop_front();
  part_->start_time = now;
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
  send_message(host_, part.task.target_name, CopyRequest{copy_id_, std::move(copy)});
  CopyTask remainder = part.task;
  remainder.copy.begin_index += part.entry_count;
  if (remainder.copy.begin_index < remainder.end_index) next_part_ = read_part(remainder);
}

bool CopySender::is_first_task(const Part& part) const {
  if (tasks_.empty()) return false;
  const CopyTask& task = tasks_.front();
  return task.target_name == part.task.target_name &&
         task.copy.generation.log == part.task.copy.generation.log &&
         task.copy.begin_index == part.task.copy.begin_index;
}

void CopyReceiver::store_copy(const std::string& sender_name, const CopyRequest& request, TimePoint now) {
  const RangeCopy& copy = request.copy;
  if (stored_copies_.contains(sender_name) || copy.holder_names.empty()) return;
  storage_.add_log_facts(copy.generation.log, copy.holder_names, copy.end_index);
  std::uint64_t index = copy.begin_index;
  for (const Entry& entry : copy.entries) storage_.append_copy(copy.generation, index++, view_entry(entry));
  stored_copies_[sender_name] = {request.copy_id, storage_.submit_changes(), now};
}

void CopyReceiver::confirm_durable_copies(TimePoint now) {
  deadline_ = kNever;
  std::erase_if(stored_copies_, [&](const auto& entry) {
    if (storage_.has_excess_segments() && now < entry.second.arrival_time + kMaxRetentionDelay) {
      deadline_ = now + kRetentionPollInterval;
      return false;
    }
    const bool is_durable = storage_.get_durable_position() >= entry.second.durable_position;
    if (is_durable)
      send_message(host_, entry.first,
                   CopyConfirmation{entry.second.copy_id, now - entry.second.arrival_time});
    return is_durable;
  });
}

}  // namespace hst::storage

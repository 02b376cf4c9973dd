#include "storage/journal/batch_writer.h"

#include <fmt/core.h>

#include <utility>

#include "hst/error.h"

namespace hst::storage::journal {
namespace {

// Rewriting a generation then frees this many times the bytes that it writes.
constexpr std::uint64_t kMinRewriteGain = 16;

}  // namespace

BatchWriter::BatchWriter(LogFileSystem& file_system, FilePool& pool, const RecoveredJournal& recovered,
                         const DiskHistory& history, std::string node_name)
    : file_system_(file_system),
      pool_(pool),
      history_(history),
      node_name_(std::move(node_name)),
      block_size_(file_system.get_block_size()),
      table_(recovered.table) {
  // The gap is for the use that the last one may have named.
  for (const RecoveredJournal::File& file : recovered.files)
    address_.use = std::max(address_.use, file.use + 1);
}

// The end of the use must still fit after a batch.
std::uint64_t BatchWriter::get_required_size(ByteView items) const {
  return compute_batch_size(items.size(), block_size_) + block_size_;
}

BatchWriter::StepResult BatchWriter::advance_commit(Bytes& items) {
  if (phase_ == Phase::kIdle) {
    if (get_required_size(items) > CommitWorker::kMaxWriteSize && !may_block())
      return StepResult::kSyncNeeded;
    has_new_use_ = active_file_ == nullptr ||
                   address_.offset + get_required_size(items) > active_file_->header.get_end_offset();
    phase_ = has_new_use_ ? Phase::kAwaitingFile : Phase::kWritingItems;
    if (has_new_use_) {
      const std::uint64_t items_size = items.size();
      prepend_use_begin(items);
      // The table takes at most about half of a file. Otherwise each batch could start a use.
      const std::uint64_t reserved_size = (items.size() - items_size) / block_size_ * block_size_;
      min_file_size_ = 2 * block_size_ + get_required_size(items) + reserved_size;
      if (active_file_ != nullptr) publish_needed_uses();
    }
  }
  if (phase_ == Phase::kAwaitingFile) {
    next_file_ = pool_.take_file(address_.use + 1, min_file_size_);
    if (next_file_ == nullptr) return StepResult::kFileNeeded;
    use_end_.clear();
    core::append_tagged_message(use_end_, UseEndItem{next_file_->header.number});
    phase_ = Phase::kEndingUse;
  }
  if (phase_ == Phase::kEndingUse) {
    if (active_file_ != nullptr && !advance_write(use_end_)) return StepResult::kSyncNeeded;
    begin_use();
  }
  if (!advance_write(items)) return StepResult::kSyncNeeded;
  finish_commit(items);
  return StepResult::kCommitted;
}

// It shares the sync of `items`, and precedes them because they change the table.
void BatchWriter::prepend_use_begin(Bytes& items) const {
  UseBeginItem begin{node_name_, history_};
  for (const auto& [id, generation] : table_.get_generations()) begin.generations.push_back(generation);
  Bytes encoded_begin;
  core::append_tagged_message(encoded_begin, begin);
  items.insert(items.begin(), encoded_begin.begin(), encoded_begin.end());
}

void BatchWriter::publish_needed_uses() {
  std::set<std::uint64_t> uses = table_.list_needed_uses();
  uses.insert(address_.use);
  pool_.set_needed_uses(uses);
}

void BatchWriter::begin_use() {
  active_file_ = std::exchange(next_file_, nullptr);
  address_ = {address_.use + 1, active_file_->header.get_begin_offset()};
  phase_ = Phase::kWritingItems;
}

bool BatchWriter::advance_write(ByteView items) {
  LogFile& file = *active_file_->file;
  if (write_state_ == WriteState::kNew) {
    const auto descriptor =
        commit_worker_ != nullptr && get_required_size(items) <= CommitWorker::kMaxWriteSize
            ? file.find_direct_descriptor()
            : std::nullopt;
    if (!descriptor && !may_block()) return false;
    encode_batch(active_file_->header, address_.use, address_.offset,
                 {.position = position_, .time = file_system_.get_time()}, items, blocks_);
    write_state_ = descriptor ? WriteState::kAsynchronous : WriteState::kBlocking;
    if (descriptor) {
      commit_worker_->start_write(*descriptor, address_.offset, blocks_);
      return false;
    }
  }
  if (write_state_ == WriteState::kAsynchronous) {
    if (!check_asynchronous_write()) {
      write_state_ = WriteState::kBlocking;
      return false;
    }
  } else if (!may_block()) {
    return false;
  } else if (write_state_ == WriteState::kBlocking) {
    file.write_at(address_.offset, blocks_);
    write_state_ = WriteState::kUnsynced;
    return false;
  } else {
    file.sync_data();
  }
  verify_file_name(file_system_, active_file_->name, active_file_->header.identity.inode);
  write_state_ = WriteState::kNew;
  return true;
}

// Returns false for the results that say nothing about the device. A blocking write then repeats the batch.
bool BatchWriter::check_asynchronous_write() {
  const int result = commit_worker_->get_write_result();
  if (std::cmp_equal(result, blocks_.size())) return true;
  if (result >= 0 || result == -EAGAIN || result == -EINTR || result == -ECANCELED) return false;
  throw Error(ErrorKind::kStorage,
              fmt::format("delivery log: cannot write {}/{}: {}", file_system_.get_path(), active_file_->name,
                          std::generic_category().message(-result)));
}

void BatchWriter::finish_commit(ByteView items) {
  visit_items(items, [&](const Item& item) { table_.apply_item(item, address_); });
  address_.offset += blocks_.size();
  // It tells readers which batches are synced, and dirties no page.
  active_file_->file->lock_suffix(++position_);
  phase_ = Phase::kIdle;
  if (blocks_.capacity() > 4 * std::max(blocks_.size(), CommitWorker::kMaxWriteSize)) blocks_ = Bytes();
  pool_.set_used_fraction(static_cast<double>(address_.offset) /
                          static_cast<double>(active_file_->header.size));
  if (has_new_use_) publish_needed_uses();
}

std::vector<GenerationId> BatchWriter::list_sparse_generations() const {
  std::map<std::uint64_t, std::uint64_t> file_sizes = pool_.list_use_sizes();
  std::vector<GenerationId> ids;
  for (const auto& [id, generation] : table_.get_generations()) {
    // A generation without a state is a pass that is still being written.
    if (generation.state.empty()) continue;
    std::set<std::uint64_t> old_uses;
    std::uint64_t entries_size = 0;
    for (const EntryRun& run : generation.runs) {
      entries_size += run.size;
      if (run.address.use + 1 < address_.use) old_uses.insert(run.address.use);
    }
    std::uint64_t old_files_size = 0;
    for (const std::uint64_t use : old_uses) old_files_size += file_sizes[use];
    if (old_files_size > kMinRewriteGain * entries_size) ids.push_back(id);
  }
  return ids;
}

}  // namespace hst::storage::journal

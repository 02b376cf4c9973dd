// Bases for decorators, which override only what they change.
#pragma once

#include "hst/log_file_system.h"

namespace hst::storage {

// It does not forward find_direct_descriptor(), so a decorator sees every write and sync.
class ForwardingFile : public LogFile {
 public:
  explicit ForwardingFile(std::unique_ptr<LogFile> base) : base_(std::move(base)) {}

  FileStatus get_status() const override { return base_->get_status(); }
  std::size_t read_at(std::uint64_t offset, MutableByteView buffer) const override {
    return base_->read_at(offset, buffer);
  }
  void write_at(std::uint64_t offset, ByteView bytes) override { base_->write_at(offset, bytes); }
  void sync_data() override { base_->sync_data(); }
  void drop_cache() override { base_->drop_cache(); }
  void bypass_cache() override { base_->bypass_cache(); }
  void lock_suffix(std::uint64_t offset) override { base_->lock_suffix(offset); }
  std::optional<std::uint64_t> find_locked_suffix() const override { return base_->find_locked_suffix(); }

 protected:
  const LogFile& get_base() const { return *base_; }

 private:
  const std::unique_ptr<LogFile> base_;
};

class ForwardingFileSystem : public LogFileSystem {
 public:
  explicit ForwardingFileSystem(std::unique_ptr<LogFileSystem> base) : base_(std::move(base)) {}

  std::unique_ptr<LogFile> lock_directory() override { return base_->lock_directory(); }
  bool is_locked() const override { return base_->is_locked(); }
  std::string get_path() const override { return base_->get_path(); }
  std::size_t get_block_size() const override { return base_->get_block_size(); }
  std::vector<std::string> list_files() const override { return base_->list_files(); }
  std::unique_ptr<LogFile> open_file(const std::string& name) override { return base_->open_file(name); }
  std::unique_ptr<LogFile> create_file(const std::string& name) override { return base_->create_file(name); }
  void rename_file(const std::string& old_name, const std::string& new_name) override {
    base_->rename_file(old_name, new_name);
  }
  void remove_file(const std::string& name) override { base_->remove_file(name); }
  void expire_file(const std::string& name) override { base_->expire_file(name); }
  void archive_file(const std::string& name) override { base_->archive_file(name); }
  std::vector<std::string> list_archived_files() const override { return base_->list_archived_files(); }
  bool has_archive() const override { return base_->has_archive(); }
  void sync_directory() override { base_->sync_directory(); }
  std::optional<std::uint64_t> find_inode(const std::string& name) const override {
    return base_->find_inode(name);
  }
  std::uint64_t get_available_size() const override { return base_->get_available_size(); }
  std::unique_ptr<LogWorker> create_worker(LogWorker::Step step) override {
    return base_->create_worker(std::move(step));
  }
  std::unique_ptr<LogWorker> create_background_worker(LogWorker::Step step) override {
    return base_->create_background_worker(std::move(step));
  }
  SystemTime get_time() const override { return base_->get_time(); }
  std::uint64_t generate_random() override { return base_->generate_random(); }

 private:
  const std::unique_ptr<LogFileSystem> base_;
};

}  // namespace hst::storage

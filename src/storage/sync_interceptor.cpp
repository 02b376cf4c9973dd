#include "storage/forwarding_file_system.h"

namespace hst {
namespace {

class InterceptedFile final : public storage::ForwardingFile {
 public:
  InterceptedFile(std::unique_ptr<LogFile> base, const std::function<void()>& before_sync)
      : ForwardingFile(std::move(base)), before_sync_(before_sync) {}

  void sync_data() override {
    before_sync_();
    ForwardingFile::sync_data();
  }

 private:
  const std::function<void()>& before_sync_;
};

class SyncInterceptor final : public storage::ForwardingFileSystem {
 public:
  SyncInterceptor(std::unique_ptr<LogFileSystem> base, std::function<void()> before_sync)
      : ForwardingFileSystem(std::move(base)), before_sync_(std::move(before_sync)) {}

  std::unique_ptr<LogFile> open_file(const std::string& name) override {
    return decorate_file(ForwardingFileSystem::open_file(name));
  }
  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    return decorate_file(ForwardingFileSystem::create_file(name));
  }
  void sync_directory() override {
    before_sync_();
    ForwardingFileSystem::sync_directory();
  }

 private:
  std::unique_ptr<LogFile> decorate_file(std::unique_ptr<LogFile> file) const {
    return file ? std::make_unique<InterceptedFile>(std::move(file), before_sync_) : nullptr;
  }

  const std::function<void()> before_sync_;
};

}  // namespace

std::unique_ptr<LogFileSystem> intercept_syncs(std::unique_ptr<LogFileSystem> file_system,
                                               std::function<void()> before_sync) {
  return std::make_unique<SyncInterceptor>(std::move(file_system), std::move(before_sync));
}

}  // namespace hst

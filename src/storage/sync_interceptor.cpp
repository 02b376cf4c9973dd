#include "storage/forwarding_file_system.h"

namespace hst {
namespace {

struct Interception {
  std::function<void()> before_sync;
  std::function<bool()> is_active;
};

class InterceptedFile final : public storage::ForwardingFile {
 public:
  InterceptedFile(std::unique_ptr<LogFile> base, const Interception& interception)
      : ForwardingFile(std::move(base)), interception_(interception) {}

  void sync_data() override {
    interception_.before_sync();
    ForwardingFile::sync_data();
  }
  std::optional<DirectDescriptor> find_direct_descriptor() const override {
    if (!interception_.is_active || interception_.is_active()) return std::nullopt;
    return get_base().find_direct_descriptor();
  }

 private:
  const Interception& interception_;
};

class SyncInterceptor final : public storage::ForwardingFileSystem {
 public:
  SyncInterceptor(std::unique_ptr<LogFileSystem> base, Interception interception)
      : ForwardingFileSystem(std::move(base)), interception_(std::move(interception)) {}

  std::unique_ptr<LogFile> open_file(const std::string& name) override {
    return decorate_file(ForwardingFileSystem::open_file(name));
  }
  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    return decorate_file(ForwardingFileSystem::create_file(name));
  }
  void sync_directory() override {
    interception_.before_sync();
    ForwardingFileSystem::sync_directory();
  }

 private:
  std::unique_ptr<LogFile> decorate_file(std::unique_ptr<LogFile> file) const {
    return file ? std::make_unique<InterceptedFile>(std::move(file), interception_) : nullptr;
  }

  const Interception interception_;
};

}  // namespace

std::unique_ptr<LogFileSystem> intercept_syncs(std::unique_ptr<LogFileSystem> file_system,
                                               std::function<void()> before_sync,
                                               std::function<bool()> is_active) {
  return std::make_unique<SyncInterceptor>(std::move(file_system),
                                           Interception{std::move(before_sync), std::move(is_active)});
}

}  // namespace hst

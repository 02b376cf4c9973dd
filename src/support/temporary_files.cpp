#include "support/temporary_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

namespace hst {
namespace {

// It distinguishes a temporary file from a user's copy, such as NAME.backup.
constexpr std::string_view kTemporaryFileMarker = ".hst-tmp.";
constexpr std::string_view kRandomSuffixTemplate = "XXXXXX";

}  // namespace

TemporaryFile create_temporary_file(const std::filesystem::path& target_path) {
  std::string path = target_path.string().append(kTemporaryFileMarker).append(kRandomSuffixTemplate);
  OwnedDescriptor descriptor{mkostemp(path.data(), O_CLOEXEC)};
  // On a file system without locks, the removal cannot take its lock either.
  if (descriptor.get() >= 0) ::flock(descriptor.get(), LOCK_EX | LOCK_NB);
  return {std::move(path), std::move(descriptor)};
}

void remove_abandoned_temporary_files(const std::filesystem::path& directory, std::string_view target_name) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry{directory, error}, end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const std::size_t offset = name.rfind(kTemporaryFileMarker);
    if (offset == std::string::npos ||
        name.size() != offset + kTemporaryFileMarker.size() + kRandomSuffixTemplate.size() ||
        (!target_name.empty() && name.substr(0, offset) != target_name))
      continue;
    const OwnedDescriptor file{::open(entry->path().c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW)};
    if (file.get() >= 0 && ::flock(file.get(), LOCK_SH | LOCK_NB) == 0) ::unlink(entry->path().c_str());
  }
}

}  // namespace hst

#include "support/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "support/errors.h"
#include "support/temporary_files.h"
#include "support/units.h"

namespace hst {
namespace {

bool write_all(int descriptor, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, content.data(), content.size()));
    if (size < 0) return false;
    content.remove_prefix(size);
  }
  return true;
}

}  // namespace

OwnedDescriptor::~OwnedDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

OwnedDescriptor open_descriptor(const std::filesystem::path& path, int flags, unsigned mode) {
  OwnedDescriptor descriptor{open(path.c_str(), flags | O_CLOEXEC, mode)};
  if (descriptor.get() < 0) throw_from_errno("cannot open " + path.string());
  return descriptor;
}

std::string read_file(const std::filesystem::path& path, std::size_t max_size) {
  const OwnedDescriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  std::string content;
  std::array<char, 65536> buffer;
  while (file.get() >= 0) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()));
    if (size < 0) break;
    if (size == 0) return content;
    content.append(buffer.data(), size);
    if (content.size() > max_size)
      throw_invalid_input("{} is larger than {}", path.string(), format_size(max_size));
  }
  throw_invalid_input("cannot read {}: {}", path.native(), std::generic_category().message(errno));
}

std::filesystem::path resolve_symbolic_link(std::filesystem::path path) {
  // stat(2) rejects a cycle, and another user's link in a shared directory.
  struct stat status{};
  for (std::error_code error; is_symlink(path, error); path = path.parent_path() / read_symlink(path)) {
    if (stat(path.c_str(), &status) != 0 && errno != ENOENT)
      throw_from_errno("cannot follow " + path.string());
  }
  return path;
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content, unsigned mode) {
  const std::string operation = "cannot write " + path.string();
  const std::filesystem::path target_path = resolve_symbolic_link(path);
  const std::filesystem::path directory = std::filesystem::absolute(target_path).parent_path();
  std::filesystem::create_directories(directory);

  // Its mode is 0600, so a secret is never readable by others.
  const auto [temporary_path, file] = create_temporary_file(target_path);
  if (file.get() < 0) throw_from_errno(operation);
  if (fchmod(file.get(), mode) != 0 || !write_all(file.get(), content) || fsync(file.get()) != 0 ||
      std::rename(temporary_path.c_str(), target_path.c_str()) != 0) {
    const int error_number = errno;
    unlink(temporary_path.c_str());
    errno = error_number;
    throw_from_errno(operation);
  }
  if (fsync(open_descriptor(directory, O_RDONLY | O_DIRECTORY).get()) != 0) throw_from_errno(operation);
}

}  // namespace hst

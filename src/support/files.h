// Failures throw Error with the path and the cause.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

namespace hst {

// Closes its file descriptor on destruction.
class OwnedDescriptor {
 public:
  explicit OwnedDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  OwnedDescriptor(OwnedDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  OwnedDescriptor& operator=(OwnedDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~OwnedDescriptor();

  int get() const { return descriptor_; }

 private:
  int descriptor_;
};

inline constexpr unsigned kPublicFileMode = 0644;
inline constexpr unsigned kSecretFileMode = 0600;

// open(2) with O_CLOEXEC.
OwnedDescriptor open_descriptor(const std::filesystem::path& path, int flags,
                                unsigned mode = kPublicFileMode);
// An unreadable file, or one above `max_size`, is ErrorKind::kInvalidArgument.
std::string read_file(const std::filesystem::path& path, std::size_t max_size = std::size_t{1} << 30);
// `path`, or the final target if it is a symbolic link. That target need not exist.
std::filesystem::path resolve_symbolic_link(std::filesystem::path path);
// It replaces the target of a symbolic link.
// Readers see the old or the new content, also after a power loss. Creates missing parent directories.
void write_file_atomically(const std::filesystem::path& path, std::string_view content,
                           unsigned mode = kPublicFileMode);

}  // namespace hst

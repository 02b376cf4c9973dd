#include "tests/support/temporary_directory.h"

#include <cstdlib>

#include "support/errors.h"
#include "support/files.h"

namespace hst {

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "hst-test-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) throw_from_errno("cannot create " + path);
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

std::filesystem::path TemporaryDirectory::write_file(std::string_view name, std::string_view content) const {
  write_file_atomically(path_ / name, content);
  return path_ / name;
}

}  // namespace hst

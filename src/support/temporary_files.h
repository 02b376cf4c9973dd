// The files that write_file_atomically() writes before it renames them.
#pragma once

#include <string>
#include <string_view>

#include "support/files.h"

namespace hst {

struct TemporaryFile {
  std::string path;
  OwnedDescriptor descriptor;  // Negative on failure, with the cause in errno.
};

// Creates a file beside `target_path` with mode 0600. It is locked until its descriptor is closed.
TemporaryFile create_temporary_file(const std::filesystem::path& target_path);
// Removes the temporary files in `directory` that no process has open, such as those of a killed writer.
// If `target_name` is not empty, it removes only those for that file. It ignores errors.
void remove_abandoned_temporary_files(const std::filesystem::path& directory,
                                      std::string_view target_name = {});

}  // namespace hst

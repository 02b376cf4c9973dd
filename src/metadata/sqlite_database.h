#pragma once

#include <filesystem>
#include <memory>

#include "metadata/metadata_database.h"

namespace hst {

// The file is opened on demand. The commit that creates the store also creates the file, with mode 0600, and
// its parent directories. Several processes on one machine may use it at once.
std::unique_ptr<MetadataDatabase> open_sqlite_database(std::filesystem::path path);

}  // namespace hst

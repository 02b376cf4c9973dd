#pragma once

#include "hst/log_file_system.h"

namespace hst {

// The real directory `path`, which need not exist yet. An empty `archive_path` means no archive.
std::unique_ptr<LogFileSystem> make_posix_file_system(const std::string& path,
                                                      const std::string& archive_path = {});

}  // namespace hst

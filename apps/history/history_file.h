#pragma once

#include <filesystem>

#include "apps/history/history.h"

namespace hst::history {

void write_history(const std::filesystem::path& path, const History& history);
History read_history(const std::filesystem::path& path);

}  // namespace hst::history

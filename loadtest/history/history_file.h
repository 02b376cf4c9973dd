#pragma once

#include <filesystem>

#include "loadtest/history/history.h"

namespace hst::history {

void write_history(const std::filesystem::path& path, const History& history);
History read_history(const std::filesystem::path& path);

}  // namespace hst::history

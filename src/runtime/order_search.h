#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <thread>

#include "hst/types.h"

namespace hst::runtime {

// Reads a log directory in the background, to tell whether its removal can lose orders.
class OrderSearch {
 public:
  OrderSearch(std::filesystem::path log_directory, const Secret& status_secret)
      : log_directory_(std::move(log_directory)), status_secret_(status_secret) {}

  // As ServerConfig::poll_stored_orders. A call after a result starts a new search.
  std::optional<bool> poll_result();

 private:
  const std::filesystem::path log_directory_;
  const Secret& status_secret_;
  std::future<bool> result_;
  std::jthread thread_;
};

}  // namespace hst::runtime

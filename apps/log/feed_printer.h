#pragma once

#include <filesystem>

#include "apps/log/record_printer.h"

namespace hst {

struct FeedArguments {
  std::filesystem::path cluster_file;
  std::string account;
  bool is_following = false;
  bool prints_events = false;
  std::string consumer_name;
  std::filesystem::path cursor_file;
  bool skips_missing_records = false;
  Duration timeout = std::chrono::seconds{10};
};

// `hst log` without --name. Returns the exit status.
int print_feed(const FeedArguments& arguments, RecordPrinter& printer);

}  // namespace hst

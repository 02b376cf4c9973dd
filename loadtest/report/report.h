// Merges the result files of a run, checks its history and evaluates its expectations. See
// docs/reference/report.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "loadtest/report/run_results.h"
#include "support/command.h"

namespace hst::report {

struct Report {
  bool passed = false;
  std::string json;
  std::string text;
};

// Reads the result files in `result_directories` and their subdirectories, and writes report.json and
// report.html to `output_directory`.
Report write_report(const std::vector<std::filesystem::path>& result_directories,
                    const std::filesystem::path& output_directory, const HostIndexes& failed_hosts = {});

// The names that the scenario's [expect] table may use.
std::vector<std::string> list_report_fields(const scenario::Scenario& scenario);

Command make_report_command();

}  // namespace hst::report

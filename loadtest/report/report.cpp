#include "loadtest/report/report.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "loadtest/report/html_report.h"
#include "support/errors.h"
#include "support/files.h"

namespace hst::report {
namespace {

HostIndexes parse_host_indexes(const std::string& text) {
  HostIndexes indexes;
  for (const absl::string_view part : absl::StrSplit(text, ',')) {
    std::uint64_t index = 0;
    if (!absl::SimpleAtoi(part, &index))
      throw_invalid_input("expected host indexes such as 3,17, found {:?}", text);
    indexes.insert(index);
  }
  return indexes;
}

}  // namespace

Report write_report(const std::vector<std::filesystem::path>& result_directories,
                    const std::filesystem::path& output_directory, const HostIndexes& failed_hosts) {
  const RunResults run = load_run_results(result_directories, failed_hosts);
  const ReportFields fields = compute_report_fields(run);
  const Summary summary = make_summary(run.scenario, fields);
  Report report{.passed = fields["passed"],
                .json = fields.dump(2, ' ', false, ReportFields::error_handler_t::replace) + '\n',
                .text = format_text_report(summary)};
  write_file_atomically(output_directory / "report.json", report.json);
  write_file_atomically(output_directory / "report.html", format_html_report(run, summary));
  return report;
}

Command make_report_command() {
  struct ReportOptions {
    std::vector<std::string> directories;
    std::filesystem::path output_directory;
    HostIndexes failed_hosts;
    bool is_json = false;
  };
  auto options = std::make_shared<ReportOptions>();
  const auto run_report = [options] {
    if (options->output_directory.empty()) options->output_directory = options->directories.front();
    const Report report = write_report({options->directories.begin(), options->directories.end()},
                                       options->output_directory, options->failed_hosts);
    std::cout << (options->is_json ? report.json : report.text);
    return report.passed ? kExitSuccess : kExitFailure;
  };
  return {
      .name = "report",
      .summary = "Merge and check the results of a run's machines",
      .details =
          "Exits with status 1 if the run did not pass. See docs/reference/report.md.\n\n"
          "Example:\n  hst report results/host-0 results/host-1 --output-directory results",
      .options = {{"DIRECTORY", &options->directories, "Output directories of `hst run`, or a parent of them",
                   Presence::kRequired},
                  {"--output-directory", &options->output_directory,
                   "Directory for report.json and report.html (default: the first DIRECTORY)"},
                  {"--failed-hosts",
                   [options](const std::string& text) { options->failed_hosts = parse_host_indexes(text); },
                   "Indexes of the server hosts that you have destroyed, erased or cut off, such as 3,17"},
                  {"--json", &options->is_json, "Print report.json instead of the summary"}},
      .run = run_report};
}

}  // namespace hst::report

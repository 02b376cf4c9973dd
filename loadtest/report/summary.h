// The report's figures as tables, which the text and the HTML report both show.
#pragma once

#include <string>
#include <vector>

#include "loadtest/report/report_fields.h"
#include "loadtest/report/table.h"

namespace hst::report {

struct Summary {
  std::string verdict;  // "PASSED", "FAILED" or "INVALID".
  std::string scenario_name;
  std::string description;
  std::vector<std::string> errors;
  std::vector<std::pair<std::string, std::string>> headlines;  // Label and value.
  std::vector<Table> tables;
};

Summary make_summary(const scenario::Scenario& scenario, const ReportFields& fields);
std::string format_text_report(const Summary& summary);

}  // namespace hst::report

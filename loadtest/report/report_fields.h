#pragma once

#include <nlohmann/json_fwd.hpp>

#include "loadtest/report/run_results.h"

namespace hst::report {

using ReportFields = nlohmann::ordered_json;

// The content of report.json, including the verdict.
ReportFields compute_report_fields(const RunResults& run);

}  // namespace hst::report

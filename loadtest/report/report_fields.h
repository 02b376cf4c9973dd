#pragma once

#include "loadtest/report/field_values.h"

namespace hst::report {

// The content of report.json, including the verdict.
ReportFields compute_report_fields(const RunResults& run);

}  // namespace hst::report

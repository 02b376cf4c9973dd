#pragma once

#include "loadtest/report/field_values.h"

namespace hst::report {

// The field "phases".
ReportFields describe_phases(const RunResults& run);

}  // namespace hst::report

#pragma once

#include "loadtest/report/summary.h"

namespace hst::report {

// One page without scripts or external resources.
std::string format_html_report(const RunResults& run, const Summary& summary);

}  // namespace hst::report

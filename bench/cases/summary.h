// The median and the range of each metric over the repetitions.
#pragma once

#include "bench/cases/measurements.h"

namespace hst::bench {

// The repetitions by implementation name. Those of one implementation have the same metrics.
using CaseResults = std::map<std::string, std::vector<Measurement>>;

std::string format_json(const CaseResults& results);
std::string format_table(const CaseResults& results);

}  // namespace hst::bench

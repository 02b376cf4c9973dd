#pragma once

#include "bench/cases/measurements.h"

namespace hst::bench {

struct CaseImplementation {
  std::string name;
  std::function<Measurement(const RunOptions&)> measure;
};

struct BenchmarkCase {
  std::string name;
  std::string summary;
  Duration default_duration{};
  std::uint32_t default_connection_count = 0;
  std::vector<CaseImplementation> implementations;
};

std::vector<BenchmarkCase> list_cases();

}  // namespace hst::bench

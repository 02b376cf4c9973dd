#pragma once

#include <string>
#include <vector>

#include "loadtest/report/field_values.h"

namespace hst::report {

using Row = std::vector<std::string>;

struct Table {
  std::vector<Row> rows;        // The first row and the first column hold headings.
  bool ends_with_text = false;  // The last column is aligned left.
  bool is_in_text_report = true;
};

std::string format_value(const ReportFields& value);
// A member of a distribution, which is "infinite" if it has samples but no value.
std::string format_percentile(const ReportFields& distribution, const std::string& key);
std::string format_table(const Table& table);

}  // namespace hst::report

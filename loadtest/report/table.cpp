#include "loadtest/report/table.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace hst::report {

std::string format_value(const ReportFields& value) {
  if (value.is_null()) return "-";
  if (!value.is_number()) return value.dump();
  const double number = value;
  if (number >= 1000 || value.is_number_integer()) {
    return fmt::format("{}", fmt::group_digits(static_cast<std::uint64_t>(std::round(number))));
  }
  return fmt::format("{:.2f}", number);
}

std::string format_percentile(const ReportFields& distribution, const std::string& key) {
  return distribution[key].is_null() && distribution["count"] > 0 ? "infinite"
                                                                  : format_value(distribution[key]);
}

std::string format_table(const Table& table) {
  std::vector<std::size_t> widths(table.rows.front().size());
  for (const Row& row : table.rows) {
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  if (table.ends_with_text) widths.back() = 0;
  std::string text;
  for (const Row& row : table.rows) {
    text += fmt::format("{:<{}}", row.front(), widths.front());
    for (std::size_t column = 1; column < row.size(); ++column)
      text += fmt::format("  {:>{}}", row[column], widths[column]);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

}  // namespace hst::report

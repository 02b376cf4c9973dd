#pragma once

#include <string>
#include <vector>

namespace hst::report {

struct Point {
  double x = 0;
  double y = 0;
};

struct Series {
  std::string name;
  std::vector<Point> points;
};

struct Marker {
  double x = 0;
  double end_x = 0;  // The range [x, end_x] is shaded.
  std::string label;
};

// A linear axis starts at 0. A logarithmic one shows smaller values as 0.01.
enum class Scale : std::uint8_t { kLinear, kLogarithmic };

struct Chart {
  std::string title;
  std::string x_unit;
  Scale x_scale = Scale::kLinear;
  Scale y_scale = Scale::kLinear;
  std::vector<Series> series;
  std::vector<Marker> markers;  // Vertical lines, numbered from 1.
};

std::string escape_html(const std::string& text);
// A <figure> element with a line chart in inline SVG.
std::string format_chart(const Chart& chart);

}  // namespace hst::report

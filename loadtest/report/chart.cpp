#include "loadtest/report/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace hst::report {
namespace {

// The plot area within the SVG's view box.
constexpr double kWidth = 560;
constexpr double kHeight = 230;
constexpr double kLeft = 44;
constexpr double kRight = kWidth - 24;
constexpr double kTop = 18;
constexpr double kBottom = kHeight - 22;
constexpr double kMarkerLabelWidth = 14;

constexpr double kMinLogarithmicValue = 0.01;
constexpr std::size_t kMaxLegendSize = 16;
constexpr std::array kColors{"#1f6fd0", "#e0751a", "#1b9e6b", "#c2409a", "#7a5cd6",
                             "#14a3b8", "#d23b3b", "#8a8f1a", "#8b5e3c", "#68737f"};

// Maps one coordinate of the series to the pixel range [begin, end].
class Axis {
 public:
  Axis(const std::vector<Series>& all_series, double Point::* coordinate, Scale scale, double begin,
       double end)
      : scale_(scale), begin_(begin), end_(end) {
    std::vector<double> values;
    for (const Series& series : all_series) {
      for (const Point& point : series.points) values.push_back(transform_value(point.*coordinate));
    }
    if (values.empty()) values.push_back(0);
    const auto [min, max] = std::ranges::minmax(values);
    if (scale == Scale::kLogarithmic) {
      add_logarithmic_ticks(static_cast<int>(std::floor(min)), static_cast<int>(std::floor(max)) + 1);
    } else {
      add_linear_ticks(max > 0 ? max : 1);
    }
  }

  const std::vector<double>& get_ticks() const { return ticks_; }
  double get_position(double value) const {
    const double min = transform_value(ticks_.front());
    return std::lerp(begin_, end_, (transform_value(value) - min) / (transform_value(ticks_.back()) - min));
  }

 private:
  double transform_value(double value) const {
    return scale_ == Scale::kLogarithmic ? std::log10(std::max(value, kMinLogarithmicValue)) : value;
  }

  void add_logarithmic_ticks(int min_exponent, int max_exponent) {
    for (int exponent = min_exponent; exponent <= max_exponent; ++exponent)
      ticks_.push_back(std::pow(10, exponent));
  }

  void add_linear_ticks(double max) {
    const double magnitude = std::pow(10, std::floor(std::log10(max)));
    const double step = magnitude * (max < 1.5 * magnitude ? 0.2 : max < 4 * magnitude ? 0.5 : 1);
    for (int index = 0; index <= std::ceil(max / step - 1e-9); ++index) ticks_.push_back(index * step);
  }

  Scale scale_;
  double begin_;
  double end_;
  std::vector<double> ticks_;
};

std::string format_tick(double value) {
  if (value >= 1e6) return fmt::format("{:g}M", value / 1e6);
  if (value >= 1e4) return fmt::format("{:g}k", value / 1e3);
  return fmt::format("{:g}", value);
}

std::string format_grid(const Axis& x_axis, const Axis& y_axis, const std::string& x_unit) {
  std::string svg;
  for (const double tick : y_axis.get_ticks()) {
    svg += fmt::format(
        R"(<path class="grid" d="M{0} {1:.1f}H{2}"/><text x="{3}" y="{1:.1f}" dy="4" text-anchor="end">{4}</text>)",
        kLeft, y_axis.get_position(tick), kRight, kLeft - 6, format_tick(tick));
  }
  for (const double tick : x_axis.get_ticks()) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{} {}</text>)",
                       x_axis.get_position(tick), kHeight - 5, format_tick(tick), escape_html(x_unit));
  }
  return svg;
}

std::string format_markers(const std::vector<Marker>& markers, const Axis& x_axis) {
  std::string svg;
  double label_position = 0;
  for (std::size_t index = 0; index < markers.size(); ++index) {
    const double position = std::min(x_axis.get_position(markers[index].x), kRight);
    const double end_position = std::clamp(x_axis.get_position(markers[index].end_x), position, kRight);
    svg += fmt::format(
        R"(<path class="span" d="M{0:.1f} {2}H{1:.1f}V{3}H{0:.1f}z"/><path class="marker" d="M{0:.1f} {2}V{3}"/>)",
        position, end_position, kTop, kBottom);
    if (position < label_position + kMarkerLabelWidth) continue;
    label_position = position;
    svg += fmt::format(R"(<g class="badge"><title>{0}</title><circle cx="{1:.1f}" cy="{2}" r="7"/>)"
                       R"(<text x="{1:.1f}" y="{2}" dy="3.5" text-anchor="middle">{3}</text></g>)",
                       escape_html(markers[index].label), position, kTop - 8, index + 1);
  }
  return svg;
}

}  // namespace

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string format_chart(const Chart& chart) {
  const Axis x_axis(chart.series, &Point::x, chart.x_scale, kLeft, kRight);
  const Axis y_axis(chart.series, &Point::y, chart.y_scale, kBottom, kTop);
  std::string svg = format_grid(x_axis, y_axis, chart.x_unit) + format_markers(chart.markers, x_axis);
  std::string legend;
  for (std::size_t index = 0; index < chart.series.size(); ++index) {
    const char* color = kColors[index % kColors.size()];
    const std::string name = escape_html(chart.series[index].name);
    std::string points;
    for (const Point& point : chart.series[index].points) {
      points += fmt::format("{:.1f},{:.1f} ", x_axis.get_position(point.x), y_axis.get_position(point.y));
    }
    svg +=
        fmt::format(R"(<polyline stroke="{}" points="{}"><title>{}</title></polyline>)", color, points, name);
    if (chart.series.size() > kMaxLegendSize) continue;
    legend += fmt::format(R"(<span><i style="background:{}"></i>{}</span> )", color, name);
  }
  return fmt::format(
      R"(<figure><figcaption>{0}</figcaption><svg role="img" aria-label="{0}" viewBox="0 0 {1} {2}">)"
      R"({3}</svg><p class="legend">{4}</p></figure>)",
      escape_html(chart.title), kWidth, kHeight, svg, legend);
}

}  // namespace hst::report

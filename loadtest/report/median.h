#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace hst::report {

// The lower median of the projected elements, or 0 if there are none.
template <typename Element, typename Projection>
double compute_median(std::vector<Element> elements, Projection projection) {
  if (elements.empty()) return 0;
  const auto median = elements.begin() + (std::ssize(elements) - 1) / 2;
  std::ranges::nth_element(elements, median, {}, projection);
  return static_cast<double>(std::invoke(projection, *median));
}

}  // namespace hst::report

#pragma once

#include "controller/span_table.h"

namespace hst::controller {

// Returns the floors that expire the spans which were recorded before `expiry_time`, and the oldest spans of
// each of `nodes` that holds more than it may. It expires about `max_span_count` spans at most, and its cost
// is that of those and of those nodes' spans. It is pure.
std::vector<FloorRecord> plan_retention(const SpanTable& table, std::optional<SystemTime> expiry_time,
                                        const std::set<std::string>& nodes, std::size_t max_span_count);

}  // namespace hst::controller

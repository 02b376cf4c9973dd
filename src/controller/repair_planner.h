// Decides who holds a span. The functions are pure.
#pragma once

#include "controller/span_table.h"

namespace hst::controller {

// A span that names too few nodes waits this long for the reports of its other holders before it gets copies.
inline constexpr Duration kHolderReportDelay = std::chrono::seconds{2};

struct RecordingPlan {
  std::vector<SpanRecord> spans;
  std::optional<FloorRecord> floor;
};

// Makes the records cover what `reporter_name` has found: it becomes a holder of each span that overlaps that
// range and does not name it yet, and a reader of the floor. The remaining parts become new spans.
RecordingPlan plan_recording(const SpanTable& table, const std::string& reporter_name,
                             const UnrecordedSpan& unrecorded, SystemTime record_time);

struct RepairPlan {
  LogRange range;
  std::optional<SpanRecord> record;  // Set if it changes.
  // These describe the span before that change.
  bool is_under_replicated = false;
  bool lacks_target = false;         // It needs a copy that no available node can take.
  bool is_awaiting_reports = false;  // See kHolderReportDelay.
  std::vector<LogRange> lost_ranges;
};

// Adds copy targets to the spans with those `ranges`, and removes the holders that they no longer need. Only
// a verified term finds losses. The cost is that of these spans, plus a scan of the nodes for each new
// target.
std::vector<RepairPlan> plan_repairs(const SpanTable& table, std::span<const LogRange> ranges,
                                     bool is_term_verified, TimePoint now);

}  // namespace hst::controller

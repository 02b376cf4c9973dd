// The spans and what their holders have reported in this term, with the indexes that the planners need.
#pragma once

#include <optional>

#include "controller/span_records.h"

namespace hst::controller {

struct Span {
  SpanRecord record;
  // For each holder and spare holder, the commit since which it has been one. Earlier reports confirm
  // nothing.
  std::map<std::string, std::uint64_t, std::less<>> naming_numbers;
  std::uint64_t creation_number = 0;
  TimePoint creation_time;  // Or the time at which the term has read it.
};

struct HolderNode {
  std::string name;
  MemberState state = MemberState::kRemoved;
  std::string domain;
  bool is_connected = false;  // `report` is from its present subscription.
  HolderReport report;
  TimePoint absence_start;   // Unless is_available().
  std::set<LogRange> spans;  // Of which it is a holder or a spare holder.
  std::uint64_t spans_size = 0;

  bool is_available() const { return is_connected && !report.is_disk_failed; }
  bool is_staying() const { return state != MemberState::kDraining && state != MemberState::kRemoved; }
  // The parts of `range` that the last report has called missing.
  std::vector<LogRange> list_missing_ranges(const LogRange& range) const;
  // Whether the node has reported on `span` in its present subscription.
  bool has_reported(const Span& span) const;
  bool has_confirmed(const Span& span) const;
};

// What the cluster's members and their reports imply for every span.
struct SpanPolicy {
  std::size_t replica_count = 0;
  Duration repair_delay{};
  Duration retention_age = Duration::max();
  // The numbers of copies and of failure domains that the staying nodes allow.
  std::size_t target_copy_count = 0;
  std::size_t target_domain_count = 0;

  bool operator==(const SpanPolicy&) const = default;
};

class SpanTable {
 public:
  // For a record that the next commit will write.
  static constexpr std::uint64_t kUncommittedNumber = UINT64_MAX;

  explicit SpanTable(TimePoint start_time) : start_time_(start_time) {}

  void set_span(SpanRecord record, std::uint64_t commit_number, TimePoint now);
  void erase_span(const LogRange& range);
  void set_floor(FloorRecord floor) { floors_[floor.log] = std::move(floor); }
  // The caller may change all fields but `spans` and `spans_size`.
  HolderNode& get_node(const std::string& name);

  const std::map<LogRange, Span>& get_spans() const { return spans_; }
  const std::set<std::pair<SystemTime, LogRange>>& get_age_order() const { return age_order_; }
  // It includes every node that a span names.
  const std::map<std::string, HolderNode, std::less<>>& get_nodes() const { return nodes_; }
  FloorRecord get_floor(Incarnation log) const;
  std::uint64_t get_floor_index(Incarnation log) const;
  std::vector<LogRange> list_expired_spans(const FloorRecord& floor) const;
  std::vector<const Span*> list_overlapping_spans(const LogRange& range) const;

  SpanPolicy policy;

 private:
  void unindex_span(const Span& span);

  TimePoint start_time_;
  std::map<LogRange, Span> spans_;
  std::set<std::pair<SystemTime, LogRange>> age_order_;
  std::map<Incarnation, FloorRecord> floors_;
  // The most entries that a span of the log has had. Spans overlap after a merge, so a search starts that
  // early.
  std::map<Incarnation, std::uint64_t> max_lengths_;
  std::map<std::string, HolderNode, std::less<>> nodes_;
};

}  // namespace hst::controller

#pragma once

#include "controller/cluster_clock.h"
#include "controller/cluster_state.h"
#include "controller/span_statuses.h"

namespace hst::controller {

// Throws Error if `report` is malformed.
void validate_report(const HolderReport& report);

// One term's management of the spans: it collects the holders' reports, and runs the planners on the spans
// that those or a commit have affected. It performs no I/O and reads no clock.
class SpanKeeper {
 public:
  // Bounds the time of one call of plan_changes().
  static constexpr std::size_t kMaxStepSpanCount = 1000;

  // `state` must outlive the keeper.
  SpanKeeper(const ClusterState& state, TimePoint now) : state_(state), table_(now) {}

  // From the node's newest subscription, after its fresh read. It has passed validate_report().
  void handle_report(const std::string& node_name, HolderReport report, TimePoint arrival_time,
                     TimePoint now);
  // That subscription has ended, or a newer one has replaced it.
  void handle_disconnection(const std::string& node_name, TimePoint now);

  // Requires that all of the state has committed. The caller must commit the result before the next call.
  RecordMap plan_changes(bool is_term_verified, TimePoint now);
  // Of the next plan_changes() that no report or commit causes.
  TimePoint get_next_deadline() const { return deadline_; }
  // For the nodes whose status has changed. Empty until plan_changes() has examined every affected span.
  std::vector<std::pair<std::string, SpanStatus>> take_status_changes();

  // Whether that node is the holder of a span that no staying node has confirmed.
  bool has_last_copy(const std::string& node_name) const;

  const SpanTable& get_table() const { return table_; }
  // How many spans the planners have visited.
  std::uint64_t get_planned_span_count() const { return planned_span_count_; }

 private:
  void read_nodes();
  // Returns whether the table has all records.
  bool read_spans(TimePoint now);
  void update_policy();
  void mark_node_spans(const HolderNode& node);
  void mark_due_spans(TimePoint now);
  void record_owners(TimePoint now);
  // Whether the records connect that node with `log`, so that it may claim or expire entries.
  bool may_report_log(const std::string& node_name, Incarnation log) const;
  void record_spans(TimePoint now);
  void repair_spans(TimePoint now);
  void expire_spans(TimePoint now);
  void write_span(SpanRecord record, TimePoint now);
  // Deletes the spans below it.
  void write_floor(FloorRecord floor);
  TimePoint find_deadline(TimePoint now) const;

  const ClusterState& state_;
  SpanTable table_;
  ClusterClock clock_;
  SpanStatuses statuses_;
  std::size_t domain_count_ = 0;
  bool is_term_verified_ = false;
  RecordMap changes_;
  TimePoint deadline_ = kNever;
  std::uint64_t planned_span_count_ = 0;

  // In ClusterState's commit orders.
  std::uint64_t next_shared_number_ = 0;
  std::pair<std::uint64_t, std::string> next_private_position_;

  // The work that is due.
  bool is_policy_outdated_ = true;
  bool has_new_candidates_ = false;
  std::set<LogRange> marked_spans_;
  std::set<Incarnation> merged_logs_;  // May have spans below their floors.
  std::set<Incarnation> due_ownerless_logs_;
  std::set<std::string> recording_names_;
  std::set<std::string> grown_names_;  // May exceed their sizes.

  // The work that waits for an event.
  std::set<Incarnation> ownerless_logs_;  // Have spans without an owner, and no `logs/` record.
  std::set<LogRange> spans_without_target_;
  std::map<std::string, std::set<LogRange>> unreported_spans_;  // By holder.
  std::set<std::pair<TimePoint, LogRange>> new_spans_;          // Until kHolderReportDelay.
  std::set<std::pair<TimePoint, std::string>> absent_nodes_;    // By absence_start, until repair_delay.
};

}  // namespace hst::controller

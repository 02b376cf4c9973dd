#include "loadtest/runner/node_totals.h"

#include "loadtest/scenario/scenario.h"
#include "support/units.h"

namespace hst::runner {
namespace {

using node_results::RequestOutcome;

void add_handoff(const node_results::HandoffResult& handoff, report::HandoffTotals& totals) {
  totals.committed += handoff.outcome == RequestOutcome::kCommitted;
  totals.aborted += handoff.outcome == RequestOutcome::kAborted;
  totals.refused += handoff.outcome == RequestOutcome::kRefused;
  totals.unresolved += handoff.outcome == RequestOutcome::kUnresolved;
  totals.overlapped += handoff.is_overlapped;
  // A duration is defined only between connected, willing parties.
  if (handoff.is_confirmed) {
    totals.duration.record(Duration{handoff.duration_ns});
  } else if (!handoff.is_cancelled && handoff.outcome != RequestOutcome::kRefused) {
    totals.duration.record_infinite();
  }
}

}  // namespace

void add_node_results(const node_results::NodeResults& node, bool is_gateway, report::MachineResult& result) {
  for (const node_results::HandoffResult& handoff : node.handoffs) {
    report::ClassHandoffs& handoffs = result.handoffs[scenario::get_class_name(handoff.account)];
    add_handoff(handoff, handoff.is_admission ? handoffs.admission : handoffs.gateway);
  }
  if (node.counters.pending_request_count > 0) {
    report::ClassHandoffs& unclassified = result.handoffs[""];
    report::HandoffTotals& totals = is_gateway ? unclassified.gateway : unclassified.admission;
    totals.unresolved += node.counters.pending_request_count;
  }
  result.server_cpu_s += to_seconds(Duration{node.counters.cpu_ns});
  result.peak_rss_bytes = std::max(result.peak_rss_bytes, node.counters.peak_rss_bytes);
  result.stale_packets_rejected += node.counters.stale_packets_rejected;
  result.account_update_count += node.counters.account_state.current + node.counters.account_state.stale;
  result.stale_account_update_count += node.counters.account_state.stale;
  result.frames_forwarded += node.counters.frames_forwarded;
  result.wire_datagrams += node.counters.datagrams_sent;
  result.wire_bytes += node.counters.bytes_sent;
}

}  // namespace hst::runner

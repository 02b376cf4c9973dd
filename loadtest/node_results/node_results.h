// The file of `hst scenario-node --results-file`: JSON lines, to which each start of the node appends.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "hst/move.h"
#include "hst/types.h"

namespace hst::node_results {

enum class RequestOutcome : std::uint8_t { kCommitted, kAborted, kRefused, kUnresolved };
inline constexpr std::size_t kRequestOutcomeCount = 4;

std::string_view to_string(RequestOutcome outcome);

// One handoff request, which is one hop with all its attempts.
struct HandoffResult {
  std::string account;
  MoveCause cause = MoveCause::kRequest;
  RequestOutcome outcome = RequestOutcome::kUnresolved;  // Of the last attempt.
  bool is_overlapped = false;                            // It began before the previous handoff had settled.
  // False if the request did not commit, or if the target or the client never confirmed the commit.
  bool is_confirmed = false;
  // The request ended because the connection did, or because an operator cancelled it.
  bool is_cancelled = false;
  std::int64_t scheduled_unix_ns = 0;
  std::int64_t duration_ns = 0;  // From the scheduled time to the confirmation, or to the end of the request.
};

// The orders that changed their account's state, by whether it included the session's earlier orders.
struct AccountStateCounts {
  std::uint64_t current = 0;
  std::uint64_t stale = 0;
};

struct NodeCounters {
  std::uint64_t datagrams_sent = 0;
  std::uint64_t datagrams_received = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t stale_packets_rejected = 0;
  std::uint64_t frames_forwarded = 0;
  std::uint64_t socket_receive_drops = 0;
  // Requests without a HandoffResult. In NodeResults, those whose process was killed first.
  std::uint64_t pending_request_count = 0;
  std::uint64_t cpu_ns = 0;
  std::uint64_t peak_rss_bytes = 0;
  AccountStateCounts account_state;
};

struct NodeResults {
  std::vector<HandoffResult> handoffs;
  NodeCounters counters;  // The sum over the node's starts; the maximum for peak_rss_bytes.
};

// Skips lines that a crash cut short. A missing file has no results.
NodeResults read_node_results(const std::filesystem::path& path);

class NodeResultsWriter {
 public:
  // Throws Error if `path` cannot be opened.
  NodeResultsWriter(const std::filesystem::path& path, Incarnation incarnation);

  void add_handoff(const HandoffResult& result);
  // What has been flushed survives SIGKILL. Throws Error.
  void flush_results(const NodeCounters& counters);

 private:
  void check_stream() const;

  std::filesystem::path path_;
  std::ofstream stream_;
  Incarnation incarnation_;
  std::string unflushed_lines_;
};

}  // namespace hst::node_results

#include "loadtest/node_results/node_results.h"

#include <fmt/format.h>

#include <cstring>
#include <map>
#include <nlohmann/json.hpp>

#include "hst/error.h"

namespace hst::node_results {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HandoffResult, account, cause, outcome, is_overlapped, is_confirmed,
                                   is_cancelled, scheduled_unix_ns, duration_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AccountStateCounts, current, stale)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeCounters, datagrams_sent, datagrams_received, bytes_sent,
                                   bytes_received, stale_packets_rejected, frames_forwarded,
                                   socket_receive_drops, pending_request_count, cpu_ns, peak_rss_bytes,
                                   account_state)

namespace {

void add_counters(NodeCounters& total, const NodeCounters& counters) {
  for (const auto member :
       {&NodeCounters::datagrams_sent, &NodeCounters::datagrams_received, &NodeCounters::bytes_sent,
        &NodeCounters::bytes_received, &NodeCounters::stale_packets_rejected, &NodeCounters::frames_forwarded,
        &NodeCounters::socket_receive_drops, &NodeCounters::pending_request_count, &NodeCounters::cpu_ns}) {
    total.*member += counters.*member;
  }
  total.account_state.current += counters.account_state.current;
  total.account_state.stale += counters.account_state.stale;
  total.peak_rss_bytes = std::max(total.peak_rss_bytes, counters.peak_rss_bytes);
}

std::string format_line(const nlohmann::json& record) {
  return record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace

std::string_view to_string(RequestOutcome outcome) {
  constexpr std::array<std::string_view, kRequestOutcomeCount> kNames{"committed", "aborted", "refused",
                                                                      "unresolved"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

NodeResults read_node_results(const std::filesystem::path& path) {
  NodeResults results;
  std::map<std::uint64_t, NodeCounters> counters_by_incarnation;
  std::ifstream stream(path);
  for (std::string line; std::getline(stream, line);) {
    const auto record = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (record.contains("handoff")) results.handoffs.push_back(record["handoff"]);
    if (record.contains("counters")) counters_by_incarnation[record.at("incarnation")] = record["counters"];
  }
  for (const auto& [incarnation, counters] : counters_by_incarnation)
    add_counters(results.counters, counters);
  return results;
}

NodeResultsWriter::NodeResultsWriter(const std::filesystem::path& path, Incarnation incarnation)
    : path_(path), stream_(path, std::ios::app), incarnation_(incarnation) {
  stream_ << '\n';  // Ends a line that the previous process left incomplete.
  check_stream();
}

void NodeResultsWriter::add_handoff(const HandoffResult& result) {
  unflushed_lines_ += format_line({{"handoff", result}});
}

// Results and counters are written together, so no request is both finished and pending in the file.
void NodeResultsWriter::flush_results(const NodeCounters& counters) {
  unflushed_lines_ += format_line({{"incarnation", incarnation_.get_value()}, {"counters", counters}});
  stream_ << unflushed_lines_ << std::flush;
  unflushed_lines_.clear();
  check_stream();
}

void NodeResultsWriter::check_stream() const {
  if (stream_) return;
  throw Error(ErrorKind::kSystem,
              fmt::format("cannot write the results file {}: {}", path_.string(), std::strerror(errno)));
}

}  // namespace hst::node_results

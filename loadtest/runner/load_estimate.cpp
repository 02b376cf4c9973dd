#include "loadtest/runner/load_estimate.h"

#include <algorithm>

#include "support/units.h"

namespace hst::runner {
namespace {

using scenario::ClassIndex;
using scenario::Scenario;

// Each budget is well below one core's capacity, because arrivals and account rates are uneven.
constexpr double kDatagramRatePerProcess = 25'000;
constexpr double kTerminalsPerTerminalProcess = 2'500;  // Logons are limited by the TLS handshakes.
constexpr double kTerminalsPerProxyProcess = 2'500;     // An unpaced drain is a burst of control packets.
constexpr double kLogonRatePerProcess = 300;
constexpr double kResumesPerProcess = 20;  // Each one's handshake delays the later ones by about 1 ms.
constexpr double kDatagramPayloadSize = 1200;
// Redundant copies and retransmissions multiply the datagrams by about 4 at 30% loss.
constexpr double kExtraDatagramsPerLoss = 10;
constexpr double kMaxCommitRatePerNode = 3000;
constexpr double kDatagramsPerCommit = 4;  // An entry and an acknowledgement for each of two replicas.
constexpr double kStartDatagramRatePerNode = 400;  // The handshakes of its first links.
constexpr double kMinBurstSeconds = 0.1;

bool is_ever_impaired(const Scenario& scenario, std::optional<ClassIndex> class_index) {
  return std::ranges::any_of(get_link_periods(scenario, class_index), scenario::has_impairment,
                             &scenario::LinkPeriod::link);
}

bool has_cut(const Scenario& scenario, bool is_terminal_link) {
  return std::ranges::any_of(scenario.events, [&](const scenario::Event& event) {
    const auto* cut = std::get_if<scenario::Cut>(&event.action);
    return cut != nullptr && is_terminal_link == (std::holds_alternative<ClassIndex>(cut->from) ||
                                                  std::holds_alternative<ClassIndex>(cut->to));
  });
}

double get_peak_order_rate(const Scenario& scenario, ClassIndex class_index) {
  double order_rate = scenario.classes[class_index].order_rate;
  double burst_rate = 0;
  for (const scenario::Event& event : scenario.events) {
    const auto* set_rate = std::get_if<scenario::SetRate>(&event.action);
    if (set_rate != nullptr && set_rate->class_index == class_index) {
      order_rate = std::max(order_rate, set_rate->order_rate);
    }
    const auto* burst = std::get_if<scenario::Burst>(&event.action);
    if (burst != nullptr && burst->class_index == class_index) {
      burst_rate =
          std::max(burst_rate, burst->order_count / std::max(to_seconds(burst->duration), kMinBurstSeconds));
    }
  }
  return order_rate + burst_rate * scenario.classes[class_index].count;
}

double get_loss_factor(const Scenario& scenario, std::optional<ClassIndex> class_index) {
  double loss = 0;
  for (const scenario::LinkPeriod& period : get_link_periods(scenario, class_index))
    loss = std::max(loss, period.link.loss);
  return 1 + kExtraDatagramsPerLoss * loss;
}

double get_datagrams_per_message(scenario::Range<std::uint32_t> size) {
  return std::max(1.0, (size.min + size.max) / (2 * kDatagramPayloadSize));
}

double get_peak_datagram_rate(const Scenario& scenario) {
  double rate = 0;
  for (ClassIndex index = 0; index < scenario.classes.size(); ++index) {
    const scenario::TerminalClass& terminals = scenario.classes[index];
    const double datagrams_per_order =
        get_datagrams_per_message(terminals.request_size) + get_datagrams_per_message(terminals.reply_size);
    const double datagrams_per_report = get_datagrams_per_message(terminals.report_size) + 1;
    rate += get_loss_factor(scenario, index) * (get_peak_order_rate(scenario, index) * datagrams_per_order +
                                                terminals.report_rate * datagrams_per_report);
  }
  return rate;
}

// An order is a commit of its own until a gateway's commits follow one another without a pause.
double get_replication_datagram_rate(const Scenario& scenario) {
  double message_rate = 0;
  for (ClassIndex index = 0; index < scenario.classes.size(); ++index)
    message_rate += get_peak_order_rate(scenario, index) + scenario.classes[index].report_rate;
  const double commit_rate = std::min(message_rate, kMaxCommitRatePerNode * scenario.gateway_count);
  return commit_rate * kDatagramsPerCommit * get_loss_factor(scenario, std::nullopt);
}

double get_peak_logon_rate(const Scenario& scenario) {
  double rate = 0;
  for (const scenario::TerminalClass& terminals : scenario.classes) {
    if (const auto& range = terminals.connect_at)
      rate += terminals.count / std::max(to_seconds(range->max - range->min), 1.0);
  }
  return rate;
}

// The terminals of one gateway resume at the same moment.
double get_simultaneous_resume_count(const Scenario& scenario) {
  double count = 0;
  for (const scenario::TerminalClass& terminals : scenario.classes)
    count += terminals.failover_timeout ? terminals.count : 0;
  return count / scenario.gateway_count;
}

}  // namespace

bool needs_terminal_proxy(const Scenario& scenario) {
  for (ClassIndex index = 0; index < scenario.classes.size(); ++index) {
    if (!scenario.classes[index].uses_edge && is_ever_impaired(scenario, index)) return true;
  }
  // An edge reaches the nodes' public addresses over the server link.
  if (scenario.edge_count > 0 && needs_server_proxy(scenario)) return true;
  return has_cut(scenario, /*is_terminal_link=*/true) || scenario.has_clone();
}

bool needs_server_proxy(const Scenario& scenario) {
  return is_ever_impaired(scenario, std::nullopt) || has_cut(scenario, /*is_terminal_link=*/false) ||
         scenario.has_clone();
}

double estimate_terminal_process_count(const Scenario& scenario) {
  return std::max({get_peak_datagram_rate(scenario) / kDatagramRatePerProcess,
                   get_peak_logon_rate(scenario) / kLogonRatePerProcess,
                   get_simultaneous_resume_count(scenario) / kResumesPerProcess,
                   scenario.get_terminal_count() / kTerminalsPerTerminalProcess});
}

double estimate_proxy_process_count(const Scenario& scenario) {
  const double datagram_rate = (needs_terminal_proxy(scenario) ? get_peak_datagram_rate(scenario) : 0) +
                               (needs_server_proxy(scenario) ? get_replication_datagram_rate(scenario) : 0);
  const double start_rate =
      needs_server_proxy(scenario) ? kStartDatagramRatePerNode * scenario.get_node_count() : 0;
  return std::max(std::max(datagram_rate, start_rate) / kDatagramRatePerProcess,
                  scenario.get_terminal_count() / kTerminalsPerProxyProcess);
}

double estimate_drain_process_count(const Scenario& scenario) {
  const double terminal_count = scenario.get_terminal_count();
  // A node has only one proxy process.
  return terminal_count / kTerminalsPerTerminalProcess +
         std::min<double>(terminal_count / kTerminalsPerProxyProcess, scenario.get_node_count());
}

}  // namespace hst::runner

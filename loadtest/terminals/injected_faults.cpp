#include "loadtest/terminals/injected_faults.h"

#include <algorithm>

#include "hst/events.h"

namespace hst::terminals {
namespace {

// How late the runner may kill a node that it restarts.
constexpr Duration kRestartMargin = std::chrono::seconds{1};
// A link with at least this loss counts as cut.
constexpr double kOutageLoss = 0.9;

}  // namespace

InjectedFaults::InjectedFaults(const scenario::Scenario& scenario, Duration liveness_timeout) {
  // An idle connection is silent for up to one keepalive interval on each side of an outage.
  const Duration min_duration = liveness_timeout * 2 / 3;
  for (const scenario::Event& event : scenario.events) add_event(event, min_duration);
}

void InjectedFaults::add_event(const scenario::Event& event, Duration min_duration) {
  const auto add_outages = [&](const scenario::NodeSet& nodes,
                               std::optional<scenario::ClassIndex> class_index, Duration end_time) {
    for (const scenario::NodeIndex node : nodes)
      outages_.push_back({node, class_index, {event.at, end_time}});
  };
  const auto add_restart = [&](const scenario::Restart& restart) {
    for (Outage& outage : outages_) {
      const bool is_kill = outage.node && outage.period.max == Duration::max();
      if (is_kill && std::ranges::binary_search(restart.nodes, *outage.node)) outage.period.max = event.at;
    }
    add_outages(restart.nodes, {}, event.at + kRestartMargin);
  };
  const auto add_cut = [&](const scenario::Cut& cut) {
    for (const auto& [first, second] : {std::pair{&cut.from, &cut.to}, std::pair{&cut.to, &cut.from}}) {
      const auto* class_index = std::get_if<scenario::ClassIndex>(first);
      if (class_index == nullptr || cut.duration < min_duration) continue;
      add_outages(std::get<scenario::NodeSet>(*second), *class_index, event.at + cut.duration);
    }
  };
  const auto add_link_change = [&](const scenario::SetLink& change) {
    const Duration end_time = change.duration ? event.at + *change.duration : Duration::max();
    if (change.class_index && change.link.loss >= kOutageLoss && end_time - event.at >= min_duration) {
      outages_.push_back({{}, change.class_index, {event.at, end_time}});
    }
  };
  const auto add_kill = [&](const scenario::Kill& kill) { add_outages(kill.nodes, {}, Duration::max()); };
  const auto add_pause = [&](const scenario::Pause& pause) {
    if (pause.duration >= min_duration) add_outages(pause.nodes, {}, event.at + pause.duration);
  };
  std::visit(Overloaded{add_kill, add_restart, add_pause, add_cut, add_link_change, [](const auto&) {}},
             event.action);
}

bool InjectedFaults::explains_failure(scenario::ClassIndex class_index, scenario::NodeIndex node,
                                      scenario::Range<Duration> lifetime) const {
  return std::ranges::any_of(outages_, [&](const Outage& outage) {
    return outage.node.value_or(node) == node && outage.class_index.value_or(class_index) == class_index &&
           outage.period.min <= lifetime.max && lifetime.min <= outage.period.max;
  });
}

}  // namespace hst::terminals

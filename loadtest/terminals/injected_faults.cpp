#include "loadtest/terminals/injected_faults.h"

#include <algorithm>

#include "hst/events.h"

namespace hst::terminals {
namespace {

// How late the runner may kill a node that it restarts, and a cloned node may notice that its log is sealed.
constexpr Duration kRestartMargin = std::chrono::seconds{1};
// A link with at least this loss counts as cut.
constexpr double kOutageLoss = 0.9;

}  // namespace

InjectedFaults::InjectedFaults(const scenario::Scenario& scenario, Duration liveness_timeout)
    : liveness_timeout_(liveness_timeout) {
  for (scenario::ClassIndex index = 0; index < scenario.classes.size(); ++index) {
    if (const auto timeout = scenario.classes[index].failover_timeout) failover_timeouts_[index] = *timeout;
  }
  for (const scenario::Event& event : scenario.events) {
    add_event(event);
    add_edge_event(scenario, event);
  }
}

void InjectedFaults::add_event(const scenario::Event& event) {
  const auto add_outages = [&](const scenario::NodeSet& nodes,
                               std::optional<scenario::ClassIndex> class_index, Duration duration,
                               Kind kind = Kind::kSilence) {
    for (const scenario::NodeIndex node : nodes)
      outages_.push_back({node, class_index, {event.at, event.at + duration}, kind});
  };
  const auto add_crashes = [&](const scenario::NodeSet& nodes, Duration end_time) {
    for (const scenario::NodeIndex node : nodes)
      outages_.push_back({.node = node, .period = {event.at, end_time}, .kind = Kind::kCrash});
  };
  const auto add_restart = [&](const scenario::Restart& restart) {
    for (Outage& outage : outages_) {
      const bool is_kill = outage.node && outage.period.max == Duration::max();
      if (is_kill && std::ranges::binary_search(restart.nodes, *outage.node)) outage.period.max = event.at;
    }
    add_crashes(restart.nodes, event.at + kRestartMargin);
  };
  const auto add_cut = [&](const scenario::Cut& cut) {
    for (const auto& [first, second] : {std::pair{&cut.from, &cut.to}, std::pair{&cut.to, &cut.from}}) {
      const auto* class_index = std::get_if<scenario::ClassIndex>(first);
      const auto* nodes = std::get_if<scenario::NodeSet>(second);
      if (nodes == nullptr) continue;
      if (class_index != nullptr)
        add_outages(*nodes, *class_index, cut.duration);
      else if (!std::get<scenario::NodeSet>(*first).empty())  // A cut from controllers explains no failure.
        add_outages(*nodes, {}, cut.duration, Kind::kServerCut);
    }
  };
  const auto add_link_change = [&](const scenario::SetLink& change) {
    const Duration end_time = change.duration ? event.at + *change.duration : Duration::max();
    if (change.class_index && change.link.loss >= kOutageLoss) {
      outages_.push_back({{}, change.class_index, {event.at, end_time}});
    }
  };
  const auto add_kill = [&](const scenario::Kill& kill) { add_crashes(kill.nodes, Duration::max()); };
  const auto add_clone = [&](const scenario::Clone& clone) {
    add_crashes(clone.nodes, event.at + clone.duration + kRestartMargin);
  };
  const auto add_pause = [&](const scenario::Pause& pause) { add_outages(pause.nodes, {}, pause.duration); };
  const auto add_cpu_limit = [&](const scenario::LimitCpu& limit) {
    add_outages(limit.nodes, {}, limit.duration, Kind::kServerCut);
  };
  const auto add_terminal_pause = [&](const scenario::PauseTerminals& pause) {
    outages_.push_back({{}, pause.class_index, {event.at, event.at + pause.duration}});
  };
  std::visit(Overloaded{add_kill, add_restart, add_clone, add_pause, add_cpu_limit, add_terminal_pause,
                        add_cut, add_link_change, [](const auto&) {}},
             event.action);
}

// Each fault of an edge may end its TCP connections, until its terminals have noticed it.
void InjectedFaults::add_edge_event(const scenario::Scenario& scenario, const scenario::Event& event) {
  std::vector<std::size_t> services = event.services;
  Duration duration = kRestartMargin;
  if (const auto* pause = std::get_if<scenario::Pause>(&event.action)) duration += pause->duration;
  if (const auto* cut = std::get_if<scenario::Cut>(&event.action)) {
    duration += cut->duration;
    services = cut->from_services;
    services.insert(services.end(), cut->to_services.begin(), cut->to_services.end());
  }
  for (const std::size_t service : services) {
    outages_.push_back({.node = static_cast<scenario::NodeIndex>(scenario.get_node_count() + service),
                        .period = {event.at, event.at + duration},
                        .kind = Kind::kCrash});
  }
}

bool InjectedFaults::is_long_enough(const Outage& outage, scenario::ClassIndex class_index) const {
  if (outage.kind == Kind::kCrash) return true;
  const Duration duration = outage.period.max - outage.period.min;
  // An idle connection is silent for up to one keepalive interval on each side of an outage.
  if (outage.kind == Kind::kSilence && duration >= liveness_timeout_ * 2 / 3) return true;
  // A failover needs an owner that the other nodes cannot reach either.
  const auto timeout = failover_timeouts_.find(class_index);
  return timeout != failover_timeouts_.end() && !outage.class_index && duration >= timeout->second / 2;
}

bool InjectedFaults::explains_failure(scenario::ClassIndex class_index, scenario::NodeIndex node,
                                      scenario::Range<Duration> lifetime) const {
  return std::ranges::any_of(outages_, [&](const Outage& outage) {
    return outage.node.value_or(node) == node && outage.class_index.value_or(class_index) == class_index &&
           outage.period.min <= lifetime.max && lifetime.min <= outage.period.max &&
           is_long_enough(outage, class_index);
  });
}

}  // namespace hst::terminals

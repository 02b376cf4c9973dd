#include "loadtest/scenario/scenario.h"

#include <algorithm>
#include <set>

namespace hst::scenario {

bool Scenario::has_controller_cut() const {
  const auto has_controller = [this](const std::vector<std::size_t>& services) {
    return !services.empty() && services.front() < controller_count;
  };
  return std::ranges::any_of(events, [&](const Event& event) {
    const auto* cut = std::get_if<Cut>(&event.action);
    return cut != nullptr && (has_controller(cut->from_services) || has_controller(cut->to_services));
  });
}

std::string Scenario::get_service_name(std::size_t service) const {
  return service < controller_count ? "controller-" + std::to_string(service)
                                    : "edge-" + std::to_string(service - controller_count);
}

std::string Scenario::get_node_name(NodeIndex node) const {
  if (node >= get_node_count()) return get_service_name(node - get_node_count());
  return is_gateway(node) ? "gateway-" + std::to_string(node - admission_count)
                          : "admission-" + std::to_string(node);
}

std::uint32_t Scenario::get_terminal_count() const {
  return classes.empty() ? 0 : classes.back().first_terminal_index + classes.back().count;
}

ClassIndex Scenario::get_class_index(std::uint32_t terminal_index) const {
  const auto next =
      std::ranges::upper_bound(classes, terminal_index, {}, &TerminalClass::first_terminal_index);
  return static_cast<ClassIndex>(next - classes.begin()) - 1;
}

std::string Scenario::get_account_name(std::uint32_t terminal_index) const {
  const ClassIndex class_index = get_class_index(terminal_index);
  return get_account_prefix(class_index) +
         std::to_string(terminal_index - classes[class_index].first_terminal_index);
}

std::string Scenario::get_account_prefix(ClassIndex class_index) const {
  return classes[class_index].name + '.';
}

std::vector<std::string> Scenario::get_node_names(const NodeSet& nodes) const {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeIndex node : nodes) names.push_back(get_node_name(node));
  return names;
}

bool Scenario::has_clone() const {
  return std::ranges::any_of(events,
                             [](const Event& event) { return std::holds_alternative<Clone>(event.action); });
}

bool needs_scenario_node(const Action& action) {
  if (const auto* move = std::get_if<Move>(&action))
    return move->fraction != 1.0 || move->hop_count > 1 || std::holds_alternative<ClassIndex>(move->source);
  if (const auto* pause = std::get_if<PauseReader>(&action))
    return std::holds_alternative<NodeSet>(pause->readers);
  return std::holds_alternative<RefuseHandoffs>(action) || std::holds_alternative<SlowDisk>(action);
}

Duration get_duration(const Action& action) {
  const auto find_duration = [](const auto& alternative) -> std::optional<Duration> {
    if constexpr (requires { alternative.duration; }) return alternative.duration;
    return std::nullopt;
  };
  return std::visit(find_duration, action).value_or(Duration{});
}

SocketAddress get_clone_address(const SocketAddress& listen_address) {
  // A loopback address below the range of the proxy's aliases.
  static const SocketAddress kCloneHost = parse_address("127.63.0.1:0");
  SocketAddress address = kCloneHost;
  address.port = listen_address.port;
  return address;
}

std::string get_class_name(const std::string& account) { return account.substr(0, account.find('.')); }

std::vector<LinkPeriod> get_link_periods(const Scenario& scenario, std::optional<ClassIndex> class_index) {
  struct TimedUpdate {
    Duration begin;
    Duration end;
    const LinkUpdate* update;
  };
  std::vector<TimedUpdate> updates;
  std::set<Duration> boundaries{Duration::min()};
  for (const Event& event : scenario.events) {
    const auto* action = std::get_if<SetLink>(&event.action);
    if (action == nullptr || action->class_index != class_index) continue;
    const Duration end = action->duration ? event.at + *action->duration : Duration::max();
    updates.push_back({event.at, end, &action->link});
    boundaries.insert({event.at, end});
  }
  boundaries.erase(Duration::max());

  // Replaying the active updates for each period restores the right values when updates overlap.
  std::vector<LinkPeriod> periods;
  for (const Duration time : boundaries) {
    Link link = class_index ? scenario.classes[*class_index].link : scenario.server_link;
    for (const auto& [begin, end, update] : updates) {
      if (begin <= time && time < end) link = apply_update(link, *update);
    }
    periods.push_back({time, link});
  }
  return periods;
}

const Link& find_link(const std::vector<LinkPeriod>& periods, Duration time) {
  return std::prev(std::ranges::upper_bound(periods, time, {}, &LinkPeriod::begin))->link;
}

}  // namespace hst::scenario

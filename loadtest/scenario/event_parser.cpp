#include "loadtest/scenario/event_parser.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "loadtest/scenario/value_parser.h"
#include "support/errors.h"
#include "support/node_range.h"
#include "support/units.h"

namespace hst::scenario {
namespace {

std::optional<NodeIndex> find_node(const Scenario& scenario, const std::string& name) {
  NodeIndex node = 0;
  if (!absl::SimpleAtoi(name.substr(name.rfind('-') + 1), &node)) return std::nullopt;
  if (name.starts_with("gateway-")) node += scenario.admission_count;
  if (node >= scenario.get_node_count() || scenario.get_node_name(node) != name) return std::nullopt;
  return node;
}

std::optional<std::size_t> find_service(const Scenario& scenario, const std::string& name) {
  for (std::size_t index = 0; index < scenario.get_service_count(); ++index) {
    if (name == scenario.get_service_name(index)) return index;
  }
  return std::nullopt;
}

class EventParser {
 public:
  EventParser(const TomlValue& table, const Scenario& scenario)
      : table_(table), scenario_(scenario), at_(parse_time(table.get("at"))) {}

  Event parse_event() {
    static constexpr std::pair<std::string_view, Action (EventParser::*)()> kActions[] = {
        {"drain", &EventParser::parse_drain},
        {"undrain", &EventParser::parse_undrain},
        {"move", &EventParser::parse_move},
        {"kill", &EventParser::parse_kill},
        {"restart", &EventParser::parse_restart},
        {"pause", &EventParser::parse_pause},
        {"clone", &EventParser::parse_node_fault<Clone>},
        {"slow_disk", &EventParser::parse_slow_disk},
        {"limit_cpu", &EventParser::parse_limit_cpu},
        {"refuse_handoffs", &EventParser::parse_node_fault<RefuseHandoffs>},
        {"pause_reader", &EventParser::parse_pause_reader},
        {"cut", &EventParser::parse_cut},
        {"set_link", &EventParser::parse_set_link},
        {"set_rate", &EventParser::parse_set_rate},
        {"burst", &EventParser::parse_burst},
        {"rebind", &EventParser::parse_rebind},
        {"disconnect", &EventParser::parse_disconnect},
    };
    if (at_ >= scenario_.duration) {
      table_.get("at").fail("must be less than the scenario's duration of " +
                            format_duration(scenario_.duration));
    }
    std::vector<std::string_view> names;
    for (const auto& entry : kActions) names.push_back(entry.first);
    const auto& [name, parse_action] = kActions[table_.get("action").as_choice(names)];
    label_ = name;
    Action action = (this->*parse_action)();
    if (!services_.empty() && !std::holds_alternative<Kill>(action) &&
        !std::holds_alternative<Restart>(action) && !std::holds_alternative<Pause>(action)) {
      table_.get("action").fail("only kill, restart, pause and cut apply to a controller or an edge");
    }
    return {.at = at_,
            .action = std::move(action),
            .label = label_,
            .services = {services_.begin(), services_.end()}};
  }

 private:
  Action parse_drain() {
    Drain drain{
        .nodes = parse_nodes("nodes"), .targets = parse_targets(), .duration = parse_optional_duration()};
    parse_optional_key(table_, "restart_after", drain.restart_after, parse_time);
    if (const auto node = std::ranges::find_first_of(drain.targets, drain.nodes);
        node != drain.targets.end()) {
      table_.get("targets").fail(scenario_.get_node_name(*node) + " is also one of the drained nodes");
    }
    return drain;
  }

  Action parse_undrain() { return Undrain{parse_nodes("nodes"), parse_targets(), parse_optional_duration()}; }

  Action parse_move() {
    Move move;
    move.source = select_key("class", "nodes") == "class" ? NodesOrClass{parse_class("class")}
                                                          : parse_gateways("nodes");
    move.targets = parse_targets();
    parse_optional_key(table_, "hop_count", move.hop_count, parse_positive_count);
    if (select_key("rate", "fraction") == "rate") {
      move.rate = parse_positive_rate(table_.get("rate"));
      move.duration = table_.find("duration") ? parse_required_duration() : scenario_.duration - at_;
    } else {
      move.fraction = parse_fraction(table_.get("fraction"));
      move.duration = parse_optional_duration();
    }
    if (scenario_.gateway_count < 2) table_.get("action").fail("move requires a gateway_count of at least 2");
    return move;
  }

  Action parse_kill() { return Kill{parse_nodes("nodes")}; }

  Action parse_restart() {
    Restart restart{parse_nodes("nodes")};
    if (const auto disk = table_.find("disk")) {
      restart.disk = static_cast<Disk>(disk->as_choice({"keep", "empty", "stale"}));
    }
    return restart;
  }

  template <typename Fault>
  Action parse_node_fault() {
    return Fault{parse_nodes("nodes"), parse_required_duration()};
  }

  Action parse_pause() {
    if (select_key("class", "nodes") == "nodes") return parse_node_fault<Pause>();
    PauseTerminals pause{.class_index = parse_udp_class("class"), .duration = parse_required_duration()};
    parse_optional_key(table_, "fraction", pause.fraction, parse_fraction);
    return pause;
  }

  Action parse_slow_disk() {
    return SlowDisk{parse_nodes("nodes"), parse_positive_time(table_.get("sync_delay")),
                    parse_required_duration()};
  }

  Action parse_limit_cpu() {
    LimitCpu limit{.nodes = parse_nodes("nodes"), .duration = parse_required_duration()};
    const std::string_view key = select_key("cores", "load");
    (key == "cores" ? limit.core_share : limit.load) = parse_positive_rate(table_.get(key));
    if (limit.load && at_ < LimitCpu::kMeasurementPeriod)
      table_.get("at").fail("must be at least " + format_duration(LimitCpu::kMeasurementPeriod) +
                            " with load");
    return limit;
  }

  Action parse_pause_reader() {
    return PauseReader{
        select_key("class", "nodes") == "class" ? NodesOrClass{parse_class("class")} : parse_nodes("nodes"),
        parse_required_duration()};
  }

  Action parse_cut() {
    Cut cut;
    for (const auto& [key, side, services] :
         {std::tuple{"from", &cut.from, &cut.from_services}, std::tuple{"to", &cut.to, &cut.to_services}}) {
      *side = parse_nodes_or_class(key);
      services->assign(services_.begin(), services_.end());
      services_.clear();
    }
    cut.duration = parse_required_duration();
    parse_optional_key(table_, "one_way", cut.is_one_way, parse_bool);
    if (std::holds_alternative<ClassIndex>(cut.from) && std::holds_alternative<ClassIndex>(cut.to)) {
      table_.get("to").fail("two terminal classes have no link; \"from\" or \"to\" must name nodes");
    }
    return cut;
  }

  Action parse_set_link() {
    const TomlValue link = table_.get("link");
    SetLink set_link = table_.find("class") ? SetLink{parse_class("class"), parse_link_update(link)}
                                            : SetLink{std::nullopt, parse_server_link_update(link)};
    parse_optional_key(table_, "duration", set_link.duration, parse_positive_time);
    return set_link;
  }

  Action parse_set_rate() {
    const ClassIndex class_index = parse_class("class");
    return SetRate{class_index, parse_order_rate(table_.get("order_rate"), scenario_.classes[class_index]),
                   parse_optional_duration()};
  }

  Action parse_burst() {
    Burst burst{parse_class("class"), parse_positive_count(table_.get("order_count")),
                parse_optional_duration()};
    parse_optional_key(table_, "reply_count", burst.reply_count, parse_positive_count);
    return burst;
  }

  Action parse_rebind() {
    Rebind rebind{parse_udp_class("class")};
    parse_optional_key(table_, "fraction", rebind.fraction, parse_fraction);
    return rebind;
  }

  Action parse_disconnect() {
    Disconnect disconnect{parse_class("class")};
    parse_optional_key(table_, "fraction", disconnect.fraction, parse_fraction);
    parse_optional_key(table_, "graceful", disconnect.is_graceful, parse_bool);
    return disconnect;
  }

  // Returns the one of two mutually exclusive keys that is present.
  std::string_view select_key(std::string_view first, std::string_view second) const {
    const bool has_first = table_.find(first).has_value();
    const std::optional<TomlValue> second_value = table_.find(second);
    if (has_first == second_value.has_value()) {
      second_value.value_or(table_).fail(
          fmt::format("expected exactly one of the keys \"{}\" and \"{}\"", first, second));
    }
    return has_first ? first : second;
  }

  Duration parse_required_duration() const { return parse_positive_time(table_.get("duration")); }

  Duration parse_optional_duration() const {
    const auto value = table_.find("duration");
    return value ? parse_time(*value) : Duration::zero();
  }

  NodeSet parse_nodes(std::string_view key) {
    std::set<NodeIndex> nodes;
    for (const TomlValue& value : table_.get(key).as_list()) {
      for (const std::string& name : value.parse_with(expand_node_range)) {
        if (const std::optional<std::size_t> service = find_service(scenario_, name)) {
          services_.insert(*service);
          continue;
        }
        const std::optional<NodeIndex> node = find_node(scenario_, name);
        if (!node) {
          value.fail(fmt::format("unknown node {}; the nodes are admission-[0-{}] and gateway-[0-{}]",
                                 quote_toml(name), scenario_.admission_count - 1,
                                 scenario_.gateway_count - 1));
        }
        nodes.insert(*node);
      }
      extend_label(key, value);
    }
    if (nodes.empty() && services_.empty()) table_.get(key).fail("must name at least one node");
    return {nodes.begin(), nodes.end()};
  }

  NodeSet parse_gateways(std::string_view key) {
    NodeSet nodes = parse_nodes(key);
    if (!nodes.empty() && !scenario_.is_gateway(nodes.front())) {
      table_.get(key).fail(scenario_.get_node_name(nodes.front()) + " is not a gateway");
    }
    return nodes;
  }

  NodeSet parse_targets() { return table_.find("targets") ? parse_gateways("targets") : NodeSet{}; }

  ClassIndex parse_class(std::string_view key) {
    std::vector<std::string_view> names;
    for (const TerminalClass& terminal_class : scenario_.classes) names.push_back(terminal_class.name);
    extend_label(key, table_.get(key));
    return table_.get(key).as_choice(names);
  }

  ClassIndex parse_udp_class(std::string_view key) {
    const ClassIndex index = parse_class(key);
    if (scenario_.classes[index].uses_edge) table_.get(key).fail(R"(this action needs transport = "udp")");
    return index;
  }

  NodesOrClass parse_nodes_or_class(std::string_view key) {
    const TomlValue value = table_.get(key);
    if (value.is_string() && !has_node_prefix(value.as_string())) return parse_class(key);
    return parse_nodes(key);
  }

  void extend_label(std::string_view key, const TomlValue& subject) {
    label_ += (key == "to" || key == "targets" ? " to " : " ") + subject.as_string();
  }

  const TomlValue& table_;
  const Scenario& scenario_;
  Duration at_;
  std::set<std::size_t> services_;
  std::string label_;
};

}  // namespace

Event parse_event(const TomlValue& table, const Scenario& scenario) {
  return EventParser(table, scenario).parse_event();
}

}  // namespace hst::scenario

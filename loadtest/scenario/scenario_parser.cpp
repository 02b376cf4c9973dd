#include <absl/strings/ascii.h>

#include <algorithm>
#include <list>

#include "apps/venue/book_messages.h"
#include "hst/message.h"
#include "hst/node_settings.h"
#include "loadtest/scenario/event_parser.h"
#include "loadtest/scenario/value_parser.h"
#include "support/errors.h"
#include "support/files.h"
#include "support/units.h"

namespace hst::scenario {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{64} << 20;
constexpr std::uint32_t kMaxNodeCount = 5000;  // Of each role.
constexpr std::uint32_t kMaxBookCount = 4096;
constexpr std::size_t kMaxBookOrderSize = kMaxAccountMessageSize - sizeof(venue::BookTicket);
constexpr std::size_t kMaxClassCount = 256;
constexpr std::size_t kMaxNameSize = 40;
constexpr std::uint32_t kMaxTerminalCount = 10'000'000;
constexpr double kMaxZipfExponent = 10;

// A name becomes one component of report fields.
std::string parse_name(const TomlValue& value) {
  std::string name = value.as_string();
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxNameSize || !std::ranges::all_of(name, is_allowed)) {
    value.fail(fmt::format("must be 1 to {} letters, digits, underscores or hyphens", kMaxNameSize));
  }
  return name;
}

// The server program checks the keys of its own table.
void accept_all_keys(const TomlValue& value) {
  if (value.is_array()) std::ranges::for_each(value.as_array(), accept_all_keys);
  if (!value.is_table()) return;
  for (const std::string& key : value.get_keys()) accept_all_keys(value.get(key));
}

bool are_overlapping_clones(const Event& first, const Event& second) {
  const auto* first_clone = std::get_if<Clone>(&first.action);
  const auto* second_clone = std::get_if<Clone>(&second.action);
  return first_clone != nullptr && second_clone != nullptr && &first != &second &&
         first.at <= second.at + second_clone->duration && second.at <= first.at + first_clone->duration &&
         std::ranges::find_first_of(first_clone->nodes, second_clone->nodes) != first_clone->nodes.end();
}

std::vector<Event> parse_events(const TomlValue& tables, const Scenario& scenario) {
  std::list<Event> events;
  for (const TomlValue& table : tables.as_list()) {
    Event& event = events.emplace_back(parse_event(table, scenario));
    if (std::holds_alternative<Clone>(event.action) &&
        std::ranges::any_of(events, [&](const Event& other) { return are_overlapping_clones(event, other); }))
      table.get("nodes").fail("another event clones one of these nodes at the same time");
    if (!scenario.program.empty() && needs_scenario_node(event.action)) {
      table.get("action").fail(
          "with node.program, nodes cannot be given slow_disk, refuse_handoffs, pause_reader, "
          "or any move but that of nodes with fraction = 1");
    }
    const auto name = table.find("name");
    if (!name) continue;
    if (!scenario.is_traced) name->fail("requires the top-level key trace = true");
    event.name = parse_name(*name);
    if (std::ranges::count(events, event.name, &Event::name) > 1)
      name->fail(fmt::format("another event is already named \"{}\"", event.name));
  }
  events.sort([](const Event& first, const Event& second) { return first.at < second.at; });  // Stable.
  return {events.begin(), events.end()};
}

std::string parse_class_name(const TomlValue& value, const Scenario& scenario) {
  std::string name = parse_name(value);
  if (has_node_prefix(name))
    value.fail(R"(the prefixes "admission-", "gateway-", "controller-" and "edge-" are reserved for nodes)");
  if (std::ranges::count(scenario.classes, name, &TerminalClass::name) > 0) {
    value.fail(fmt::format("another class is already named \"{}\"", name));
  }
  return name;
}

void parse_message_size(const TomlValue& table, std::string_view key, Range<std::uint32_t>& size,
                        std::size_t max_message_size) {
  if (const auto value = table.find(key)) {
    size = parse_range(*value, [&](const TomlValue& bound) {
      return static_cast<std::uint32_t>(bound.as_size(venue::kMinMessageSize, max_message_size));
    });
  } else if (size.max > max_message_size) {
    table.fail(fmt::format(
        "the default {} of up to {} bytes exceeds node.max_message_size or node.receive_buffer_size", key,
        size.max));
  }
}

TerminalClass parse_terminal_class(const TomlValue& table, const Scenario& scenario,
                                   std::size_t max_message_size) {
  TerminalClass result{.name = parse_class_name(table.get("name"), scenario),
                       .count = parse_positive_count(table.get("count")),
                       .first_terminal_index = scenario.get_terminal_count()};
  if (result.first_terminal_index + result.count > kMaxTerminalCount) {
    table.get("count").fail(fmt::format("a scenario has at most {} terminals", kMaxTerminalCount));
  }
  parse_optional_key(table, "rate_cap", result.rate_cap, parse_positive_rate);
  if (const auto value = table.find("order_rate")) result.order_rate = parse_order_rate(*value, result);
  if (const auto value = table.find("zipf_exponent"))
    result.zipf_exponent = value->as_number(0, kMaxZipfExponent);
  parse_optional_key(table, "batch_size", result.batch_size, parse_positive_count);
  parse_message_size(table, "request_size", result.request_size, max_message_size);
  parse_message_size(table, "reply_size", result.reply_size, max_message_size);
  parse_message_size(table, "report_size", result.report_size, max_message_size);
  if (const auto value = table.find("report_rate")) {
    result.report_rate = value->as_number(0, venue::kMaxReportRate * result.count);
  }
  parse_optional_key(table, "split_write_fraction", result.split_write_fraction, parse_fraction);
  parse_optional_key(table, "connect_at", result.connect_at, parse_time_range);
  if (result.connect_at && result.connect_at->max > scenario.duration) {
    table.get("connect_at")
        .fail("must not exceed the scenario's duration of " + format_duration(scenario.duration));
  }
  parse_optional_key(table, "pipelined_order_count", result.pipelined_order_count, parse_count);
  parse_optional_key(table, "invalid_token_fraction", result.invalid_token_fraction, parse_fraction);
  parse_optional_key(table, "reconnect", result.reconnect, parse_bool);
  parse_optional_key(table, "failover_timeout", result.failover_timeout, parse_positive_time);
  parse_optional_key(table, "link", result.link, parse_link);
  if (const auto value = table.find("transport")) result.uses_edge = value->as_choice({"udp", "edge"}) == 1;
  if (!result.uses_edge) return result;
  if (scenario.edge_count == 0) table.get("transport").fail("requires a positive edge_count");
  if (result.invalid_token_fraction > 0 || result.link != Link{.rtt = result.link.rtt})
    table.get("transport")
        .fail("an edge's terminals have no invalid_token_fraction, and their link has only an rtt");
  if (!result.failover_timeout) result.failover_timeout = std::chrono::seconds{1};
  return result;
}

// Distinguishes `{ min = 1 }` from the table that TOML makes of an unquoted dotted field name.
bool is_expectation(const TomlValue& value) {
  return !value.is_table() || value.get_keys().empty() ||
         std::ranges::any_of(value.get_keys(), [&](const std::string& key) {
           return (key == "min" || key == "max") && !value.get(key).is_table();
         });
}

Expectation parse_expectation(const TomlValue& value, const std::string& field) {
  const auto parse_bound = [](const TomlValue& bound) { return bound.as_number(); };
  if (!value.is_table()) {
    const double expected = field == "passed" || field == "valid" ? value.as_bool() : parse_bound(value);
    return {field, expected, expected};
  }
  Expectation expectation{field};
  parse_optional_key(value, "min", expectation.min, parse_bound);
  parse_optional_key(value, "max", expectation.max, parse_bound);
  if (!expectation.min && !expectation.max) value.fail("expected the key \"min\" or \"max\"");
  if (expectation.max && expectation.min > expectation.max) value.fail("min must not exceed max");
  return expectation;
}

// An empty `known_fields` allows every field.
void parse_expectations(const TomlValue& table, const std::string& prefix,
                        const std::vector<std::string>& known_fields,
                        std::vector<Expectation>& expectations) {
  for (const std::string& key : table.get_keys()) {
    const TomlValue value = table.get(key);
    const std::string field = prefix + key;
    const bool is_known = std::ranges::count(known_fields, field) > 0;
    if (!is_known && !is_expectation(value)) {
      parse_expectations(value, field + '.', known_fields, expectations);
    } else if (is_known || known_fields.empty()) {
      expectations.push_back(parse_expectation(value, field));
    } else {
      value.fail("unknown report field" + suggest_name(field, known_fields));
    }
  }
}

void parse_books(const TomlValue& root, const NodeSettings& settings, Scenario& scenario) {
  if (const auto value = root.find("book_count")) {
    scenario.book_count = static_cast<std::uint32_t>(value->as_integer(0, kMaxBookCount));
    if (scenario.book_count > 0 && (!settings.has_account_state || !scenario.program.empty()))
      value->fail("requires node.account_state = true, and no node.program");
  }
  if (const auto value = root.find("book_node_count"))
    scenario.book_node_count = static_cast<std::uint32_t>(
        value->as_integer(0, std::min(scenario.book_count, scenario.gateway_count - 1)));
}

}  // namespace

std::string read_scenario_text(const std::filesystem::path& path) { return read_file(path, kMaxFileSize); }

Scenario load_scenario(const std::filesystem::path& path, const ReportFieldLister& list_report_fields) {
  return parse_scenario(read_scenario_text(path), path, list_report_fields);
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path,
                        const ReportFieldLister& list_report_fields) {
  const TomlValue root = TomlValue::parse_text(text, path);
  const auto parse_node_count = [](const TomlValue& value) {
    return static_cast<std::uint32_t>(value.as_integer(1, kMaxNodeCount));
  };
  Scenario scenario{.duration = parse_positive_time(root.get("duration"))};
  if (const auto value = root.find("seed")) scenario.seed = value->as_integer();
  parse_optional_key(root, "admission_count", scenario.admission_count, parse_node_count);
  parse_optional_key(root, "gateway_count", scenario.gateway_count, parse_node_count);
  if (const auto value = root.find("controller_count"))
    scenario.controller_count = static_cast<std::uint32_t>(value->as_integer(1, 7));
  if (const auto value = root.find("edge_count"))
    scenario.edge_count = static_cast<std::uint32_t>(value->as_integer(0, kMaxNodeCount));
  if (const auto table = root.find("server_link"))
    scenario.server_link = apply_update({}, parse_server_link_update(*table));

  NodeSettings settings;
  if (const auto table = root.find("node")) {
    settings = read_node_settings(*table, std::filesystem::absolute(path).parent_path());
    scenario.program = settings.program;
    if (settings.application != ApplicationKind::kOrders) {
      table->get("application").fail("a scenario's terminals require the application \"orders\"");
    }
    scenario.node_settings = table->to_toml();
  }
  parse_books(root, settings, scenario);
  if (const auto table = root.find("application")) {
    accept_all_keys(*table);
    scenario.application_settings = table->to_toml("application");
  }

  const TomlValue terminals = root.get("terminals");
  if (const std::size_t count = terminals.as_list().size(); count == 0 || count > kMaxClassCount) {
    terminals.fail(fmt::format("expected 1 to {} [[terminals]] tables, found {}", kMaxClassCount, count));
  }
  for (const TomlValue& table : terminals.as_list()) {
    scenario.classes.push_back(parse_terminal_class(
        table, scenario, std::min(settings.max_message_size, settings.endpoint.receive_buffer_size)));
    if (scenario.book_count > 0 && scenario.classes.back().request_size.max > kMaxBookOrderSize)
      table.get("request_size")
          .fail(fmt::format("with book_count, an order has at most {} bytes", kMaxBookOrderSize));
  }
  parse_optional_key(root, "trace", scenario.is_traced, parse_bool);
  if (const auto tables = root.find("events")) scenario.events = parse_events(*tables, scenario);
  if (const auto table = root.find("expect")) {
    parse_expectations(*table, "",
                       list_report_fields ? list_report_fields(scenario) : std::vector<std::string>{},
                       scenario.expectations);
  }
  root.reject_unknown_keys();
  return scenario;
}

}  // namespace hst::scenario

#include "apps/ctl/ctl_output.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "support/units.h"

namespace hst {
namespace {

using Json = nlohmann::ordered_json;

// Each command builds both forms together, so that they have the same content.
struct Output {
  Json json;
  std::string text;
  // A table with a row for each node omits its JSON rows otherwise, which would take most of its time.
  bool needs_json = true;

  void add_row(const char* list_name, Json row, std::string_view line) {
    json[list_name].push_back(std::move(row));
    text.append(line).push_back('\n');
  }

  void add_failures(const OperationResult& result) {
    json["failures"] = Json::array();
    for (const auto& [name, reason] : result.failures) {
      add_row("failures", {{"node", name}, {"reason", reason}}, fmt::format("{} failed: {}", name, reason));
    }
  }

  void print_as(OutputFormat format) const {
    fmt::print("{}", format == OutputFormat::kText
                         ? text
                         : json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n');
  }
};

std::string format_id(auto id) { return fmt::format("{:016x}", id.get_value()); }

std::pair<Json, std::string> describe_connection(const std::string& name,
                                                 const LocatedConnection& connection) {
  const auto& [id, epoch, address, rtt, loss_rate] = connection;
  return {{{"node", name},
           {"connection_id", format_id(id)},
           {"epoch", epoch.get_value()},
           {"client_address", address},
           {"rtt_ms", to_milliseconds(rtt)},
           {"loss_rate", loss_rate}},
          fmt::format("node={} connection={} epoch={} client={} rtt={:.1f}ms loss={:.1f}%", name,
                      format_id(id), epoch.get_value(), address, to_milliseconds(rtt), 100 * loss_rate)};
}

// Scripts read the columns by position, so a new one goes last.
void add_nodes(Output& output, const Directory& placement, const OperationResult& result) {
  constexpr const char* kRowFormat = "{:<15} {:<11} {:>8} {:>11} {:>9}  {:<21} {:>4} {:>9} {:>8}  {}";
  output.text += fmt::format(kRowFormat, "NAME", "STATE", "PID", "CONNECTIONS", "ORDERS/S", "ADDRESS", "CPU",
                             "MEAN", "P99", "VERSION\n");
  for (const ClusterNode& node : placement.get_state().members) {
    const NodeStatus status = get_node_status(result, node.name);
    const bool is_reachable = status.state != NodeState::kUnreachable;
    const bool has_orders = status.p99_order_latency > Duration{};
    const auto to_value = [](bool is_known, const auto& value) { return is_known ? Json(value) : Json(); };
    const auto to_cell = [](bool is_known, const char* format, const auto& value) {
      return is_known ? fmt::format(fmt::runtime(format), value) : "-";
    };
    const std::string address = to_string(node.control_address);
    const bool is_ejected = is_reachable && placement.has_drain_mark(make_ejection_mark(node.name));
    const bool is_warm = status.state == NodeState::kServing && placement.is_warm(node.name);
    const std::string_view state = is_ejected ? "ejected" : is_warm ? "warm" : to_string(status.state);
    const double mean_ms = to_milliseconds(status.mean_order_latency);
    const double p99_ms = to_milliseconds(status.p99_order_latency);
    output.add_row(
        "nodes",
        !output.needs_json ? Json()
                           : Json{{"name", node.name},
                                  {"pid", to_value(is_reachable, status.pid)},
                                  {"state", state},
                                  {"connection_count", status.connection_count},
                                  {"order_rate", status.order_rate},
                                  {"role", to_string(node.role)},
                                  {"address", address},
                                  {"failure_domain", node.get_failure_domain()},
                                  {"cpu_load", to_value(is_reachable, status.cpu_load)},
                                  {"mean_order_latency_ms", to_value(has_orders, mean_ms)},
                                  {"p99_order_latency_ms", to_value(has_orders, p99_ms)},
                                  {"version", to_value(is_reachable, status.program_version)}},
        fmt::format(kRowFormat, node.name, state, to_cell(is_reachable, "{}", status.pid),
                    to_cell(is_reachable, "{}", status.connection_count),
                    to_cell(is_reachable, "{:.0f}", status.order_rate), address,
                    to_cell(is_reachable, "{:.0f}%", 100 * status.cpu_load),
                    to_cell(has_orders, "{:.2f}ms", mean_ms), to_cell(has_orders, "{:g}ms", p99_ms),
                    to_cell(is_reachable, "{}", status.program_version)));
  }
}

void add_attempt(Output& output, const std::string& name, const PastAttempt& attempt) {
  const double wait_ms = to_milliseconds(attempt.wait_duration);
  const double prepare_ms = to_milliseconds(attempt.prepare_duration);
  const double freeze_ms = to_milliseconds(attempt.freeze_duration);
  output.add_row(
      "attempts",
      {{"node", name},
       {"connection_id", format_id(attempt.connection)},
       {"source", attempt.source},
       {"target", attempt.target},
       {"outcome", attempt.outcome},
       {"reason", attempt.reason},
       {"wait_ms", wait_ms},
       {"prepare_ms", prepare_ms},
       {"freeze_ms", freeze_ms},
       {"age_ms", to_milliseconds(attempt.age)}},
      fmt::format(
          "{:.1f}s ago: {} {} from={} to={} wait={:.1f}ms prepare={:.1f}ms freeze={:.1f}ms reason={:?}",
          to_seconds(attempt.age), format_id(attempt.connection), attempt.outcome, attempt.source,
          attempt.target, wait_ms, prepare_ms, freeze_ms, attempt.reason));
}

void add_connections(Output& output, const char* list_name, std::string_view label, const std::string& name,
                     const std::vector<UnmovedConnection>& connections, std::uint64_t count) {
  for (const auto& [id, account, reason] : connections) {
    output.add_row(
        list_name,
        {{"node", name}, {"connection_id", format_id(id)}, {"account", account}, {"reason", reason}},
        fmt::format("{}: node={} connection={} account={:?} reason={:?}", label, name, format_id(id), account,
                    reason));
  }
  if (count > connections.size())
    output.text += fmt::format("{}: {} more on {}\n", label, count - connections.size(), name);
}

void add_log_group(Output& output, const char* list_name, const std::string& owner, Incarnation log,
                   const std::vector<LogMemberStatus>& members, bool has_quorum) {
  Json member_rows = Json::array();
  std::string line = fmt::format("{}  {:<15} {:<6}", format_id(log), owner, has_quorum ? "yes" : "no");
  for (const auto& [name, state, lag_size, incarnation] : members) {
    if (output.needs_json)
      member_rows.push_back({{"name", name}, {"state", to_string(state)}, {"lag_bytes", lag_size}});
    line += fmt::format("  {} ({}, lag {} B)", name, to_string(state), lag_size);
  }
  output.add_row(list_name,
                 {{"log", format_id(log)},
                  {"owner", owner},
                  {"has_quorum", has_quorum},
                  {"members", std::move(member_rows)}},
                 line);
}

// A node without a replicated log reports no failure domains.
void add_failure_domains(Output& output, const std::vector<ReplicationStatus>& statuses) {
  std::optional<std::size_t> min_count;
  for (const ReplicationStatus& status : statuses) {
    if (status.failure_domain_count > 0)
      min_count = std::min(min_count.value_or(SIZE_MAX), status.failure_domain_count);
  }
  output.json["failure_domain_count"] = min_count ? Json(*min_count) : Json();
  if (!min_count) return;
  output.text += fmt::format("failure domains per log group: {} ({})\n", *min_count,
                             *min_count == 1   ? "saved orders do not survive its loss"
                             : *min_count == 2 ? "saved orders survive the loss of one, but commits may stop"
                                               : "saved orders and commits survive the loss of one");
}

void add_lost_ranges(Output& output, const std::vector<ReplicationStatus>& statuses) {
  std::set<LogRange> ranges;
  for (const ReplicationStatus& status : statuses)
    ranges.insert(status.lost_ranges.begin(), status.lost_ranges.end());
  output.json["lost_ranges"] = Json::array();
  for (const LogRange& range : ranges) {
    const std::string log = fmt::format("{:016x}", range.log.get_value());
    output.json["lost_ranges"].push_back(
        {{"log", log}, {"begin_index", range.begin_index}, {"end_index", range.end_index}});
    output.text += fmt::format("lost: no node has the entries {} to {} of the log {}\n", range.begin_index,
                               range.end_index - 1, log);
  }
}

void add_replication_status(Output& output, const OperationResult& result) {
  for (const char* list_name : {"log_groups", "orphaned_logs"}) output.json[list_name] = Json::array();
  std::vector<ReplicationStatus> statuses;
  std::map<Incarnation, OrphanedLogStatus> orphaned_logs;
  for (const auto& [name, reply] : result.replies) {
    const ReplicationStatus& status = std::get<NodeStatus>(reply).replication;
    if (status.log == Incarnation{}) continue;
    if (output.json["log_groups"].empty())
      output.text += fmt::format("\n{:<16}  {:<15} QUORUM  MEMBERS\n", "LOG", "OWNER");
    add_log_group(output, "log_groups", name, status.log, status.members, status.can_commit);
    statuses.push_back(status);
    for (const OrphanedLogStatus& orphan : status.orphaned_logs)
      orphaned_logs.try_emplace(orphan.log, orphan).first->second.has_quorum |= orphan.has_quorum;
  }
  if (!orphaned_logs.empty()) output.text += "Logs that have lost their owner and are not sealed yet:\n";
  for (const auto& [log, orphan] : orphaned_logs)
    add_log_group(output, "orphaned_logs", orphan.members.at(0).name, log, orphan.members, orphan.has_quorum);
  add_failure_domains(output, statuses);
  const std::size_t under_replicated_count = count_under_replicated_logs(statuses);
  output.json["under_replicated_count"] = under_replicated_count;
  if (!output.json["log_groups"].empty())
    output.text += fmt::format("under-replicated logs: {}\n", under_replicated_count);
  add_lost_ranges(output, statuses);
  std::set<std::string> account_blockers;
  for (const ReplicationStatus& status : statuses)
    account_blockers.insert(status.account_blockers.begin(), status.account_blockers.end());
  output.json["account_blockers"] = account_blockers;
  for (const std::string& blocker : account_blockers) output.text += fmt::format("accounts: {}\n", blocker);
}

// A node that has lost contact with a consumer overestimates its lag.
void add_consumers(Output& output, const OperationResult& result) {
  std::map<std::string, FeedConsumerStatus> consumers;
  std::optional<Duration> retained_duration;
  for (const auto& [name, reply] : result.replies) {
    if (const Duration duration = std::get<NodeStatus>(reply).retained_duration; duration > Duration{})
      retained_duration = std::min(retained_duration.value_or(duration), duration);
    for (const FeedConsumerStatus& report : std::get<NodeStatus>(reply).consumers) {
      FeedConsumerStatus& consumer = consumers.try_emplace(report.name, report).first->second;
      consumer.is_connected |= report.is_connected;
      consumer.lag = std::min(consumer.lag, report.lag);
    }
  }
  output.json["retained_s"] = retained_duration ? Json(to_seconds(*retained_duration)) : Json();
  if (retained_duration)
    output.text += fmt::format("retention keeps the last {:.1f}s\n", to_seconds(*retained_duration));
  output.json["consumers"] = Json::array();
  for (const auto& [name, consumer] : consumers) {
    output.add_row(
        "consumers",
        {{"name", name}, {"is_connected", consumer.is_connected}, {"lag_s", to_seconds(consumer.lag)}},
        fmt::format("feed consumer {:?}: {}, lag {:.1f}s", name,
                    consumer.is_connected ? "connected" : "disconnected", to_seconds(consumer.lag)));
  }
}

}  // namespace

NodeStatus get_node_status(const OperationResult& result, const std::string& name) {
  const auto reply = result.replies.find(name);
  return reply == result.replies.end() ? NodeStatus{.state = NodeState::kUnreachable}
                                       : std::get<NodeStatus>(reply->second);
}

void print_status(OutputFormat format, const Directory& placement, const std::string& controller_name,
                  const OperationResult& result) {
  Output output{.json = Json::object(), .needs_json = format == OutputFormat::kJson};
  // An ordered object copies its values when it grows.
  constexpr std::size_t kMaxKeyCount = 32;
  output.json.get_ref<Json::object_t&>().reserve(kMaxKeyCount);
  add_nodes(output, placement, result);
  output.json["controller"] = controller_name.empty() ? Json() : Json(controller_name);
  output.text += fmt::format("active controller: {}\n", controller_name.empty() ? "none" : controller_name);
  add_replication_status(output, result);
  add_consumers(output, result);
  output.add_failures(result);
  output.print_as(format);
}

void print_sessions(OutputFormat format, const std::map<std::string, std::vector<ListedSession>>& sessions,
                    const OperationResult& result) {
  Output output{.json = {{"sessions", Json::array()}}};
  for (const auto& [name, node_sessions] : sessions) {
    for (const ListedSession& session : node_sessions) {
      auto [row, line] = describe_connection(name, session.connection);
      row.update({{"account", session.account},
                  {"order_rate", session.order_rate},
                  {"unsaved_bytes", session.unsaved_size},
                  {"is_resumable", session.is_resumable},
                  {"age_s", to_seconds(session.age)}});
      output.add_row(
          "sessions", std::move(row),
          fmt::format("account={:?} {} order_rate={:.0f} unsaved_bytes={} resumable={} age={:.0f}s",
                      session.account, line, session.order_rate, session.unsaved_size, session.is_resumable,
                      to_seconds(session.age)));
    }
  }
  output.add_failures(result);
  output.print_as(format);
}

void print_rollout(OutputFormat format, const std::vector<RolloutStep>& steps, bool is_dry_run) {
  Output output{.json = {{"dry_run", is_dry_run}, {"steps", Json::array()}}};
  for (const auto& [domain, nodes] : steps) {
    output.add_row("steps", {{"failure_domain", domain}, {"nodes", nodes}},
                   fmt::format("{} {} in {:?}", is_dry_run ? "would restart" : "restarted",
                               fmt::join(nodes, ","), domain));
  }
  output.print_as(format);
}

void print_location(OutputFormat format, const Directory& placement, const std::string& account,
                    const OperationResult& result) {
  const ClusterNode* gateway = placement.find_gateway(account);
  const auto& overrides = placement.get_state().overrides;
  const auto override_entry = overrides.find(escape_account(account));
  const bool has_override = override_entry != overrides.end();
  Output output{.json = {{"account", account},
                         {"placement", gateway != nullptr ? Json(gateway->name) : Json()},
                         {"override", has_override ? Json(override_entry->second) : Json()},
                         {"is_revoked", placement.is_account_revoked(account)},
                         {"state_owner", Json()},
                         {"connections", Json::array()},
                         {"attempts", Json::array()}},
                .text = fmt::format("placement={} override={}\n", gateway != nullptr ? gateway->name : "none",
                                    has_override ? override_entry->second : "none")};
  if (placement.is_account_revoked(account)) output.text += "the account is revoked\n";
  std::multimap<Duration, std::pair<std::string, PastAttempt>, std::greater<>> attempts_by_age;
  for (const auto& [name, reply] : result.replies) {
    const auto& location = std::get<AccountLocation>(reply);
    if (location.owns_state) {
      output.json["state_owner"] = name;
      output.text += fmt::format("state_owner={}\n", name);
    }
    for (const LocatedConnection& connection : location.connections) {
      auto [row, line] = describe_connection(name, connection);
      output.add_row("connections", std::move(row), line);
    }
    for (const PastAttempt& attempt : location.attempts)
      attempts_by_age.insert({attempt.age, {name, attempt}});
  }
  if (output.json["connections"].empty()) output.text += "no connection found\n";
  for (const auto& [age, entry] : attempts_by_age) add_attempt(output, entry.first, entry.second);
  output.add_failures(result);
  output.print_as(format);
}

void print_moves(OutputFormat format, const OperationResult& result, bool is_dry_run,
                 const std::vector<AccountMove>& plan) {
  const MoveProgress total = result.sum_progress();
  Output output{.json = {{"dry_run", is_dry_run},
                         {"selected_count", total.selected_count},
                         {"moved_count", total.moved_count},
                         {"unmoved_count", total.unmoved_count},
                         {"lost_count", total.lost_count},
                         {"duration_s", to_seconds(result.duration)},
                         {"overrides", Json::array()},
                         {"unmoved", Json::array()},
                         {"lost", Json::array()}}};
  for (const auto& [load, source, target] : plan) {
    output.add_row(
        "overrides",
        {{"account", load.account}, {"from", source}, {"to", target}, {"order_rate", load.order_rate}},
        fmt::format("override: account={:?} from={} to={} order_rate={:.0f}", load.account, source, target,
                    load.order_rate));
  }
  for (const auto& [name, reply] : result.replies) {
    const auto* progress = std::get_if<MoveProgress>(&reply);
    if (progress == nullptr) continue;
    add_connections(output, "unmoved", "not moved", name, progress->unmoved, progress->unmoved_count);
    add_connections(output, "lost", "lost", name, progress->lost, progress->lost_count);
  }
  output.add_failures(result);
  output.text += is_dry_run ? fmt::format("would move {} misplaced connections and set {} overrides\n",
                                          total.selected_count, plan.size())
                            : fmt::format("moved {} of {} connections in {:.2f}s\n", total.moved_count,
                                          total.selected_count, to_seconds(result.duration));
  output.print_as(format);
}

void print_application_replies(OutputFormat format, const OperationResult& result) {
  Output output{.json = {{"replies", Json::array()}}};
  for (const auto& [name, reply] : result.replies) {
    const std::string& text = std::get<ApplicationReply>(reply).text;
    output.add_row("replies", {{"node", name}, {"text", text}}, fmt::format("{}: {}", name, text));
  }
  output.add_failures(result);
  output.print_as(format);
}

void print_count(OutputFormat format, const std::string& name, std::size_t count) {
  Output{.json = {{name, count}}, .text = fmt::format("{}={}\n", name, count)}.print_as(format);
}

}  // namespace hst

#include <algorithm>

#include "hst/control.h"
#include "server/json_codec.h"

template <typename Tag>
struct nlohmann::adl_serializer<hst::StrongInteger<Tag>> {
  static void to_json(json& value, hst::StrongInteger<Tag> integer) { value = integer.get_value(); }
  static void from_json(const json& value, hst::StrongInteger<Tag>& integer) {
    integer = hst::StrongInteger<Tag>{value.get<std::uint64_t>()};
  }
};

namespace hst {

// Absent fields keep their defaults and unknown fields are ignored, so that versions can differ by a field.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MovePolicy, targets, rate, duration, timeout, avoided_target)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DrainRequest, policy, awaits_drain_mark)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MoveRequest, accounts, policy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RebalanceRequest, is_dry_run, policy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StatusRequest, account_prefix, account_limit, queried_log)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocateRequest, account)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ApplicationRequest, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ApplicationReply, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RequestFailed, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AccountLoad, account, order_rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RecoverRequest, owner_name, running_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RecoveredLogs, logs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LogMemberStatus, name, state, lag_size, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OrphanedLogStatus, log, members, has_quorum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LogRange, log, begin_index, end_index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReplicationStatus, log, generation, members, can_commit,
                                                disk_failure, membership_count, orphaned_logs,
                                                under_replicated_logs, election_count, member_change_count,
                                                failure_domain_count, lost_ranges, account_blockers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FeedConsumerStatus, name, is_connected, lag)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeStatus, pid, state, connection_count, order_rate,
                                                order_delay, busiest_accounts, replication,
                                                queried_generation, consumers, retained_duration,
                                                program_version, start_id, cpu_load, mean_order_latency,
                                                p99_order_latency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocatedConnection, id, epoch, client_address, rtt, loss_rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SessionsRequest, first_index, account_prefix)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ListedSession, account, connection, order_rate, unsaved_size,
                                                is_resumable, age)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SessionPage, sessions, next_index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PastAttempt, connection, source, target, outcome, reason,
                                                wait_duration, prepare_duration, freeze_duration, age)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DisconnectRequest, account)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Disconnected, connection_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AccountLocation, connections, attempts, owns_state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UnmovedConnection, id, account, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MoveProgress, is_finished, selected_count, moved_count,
                                                is_copying_logs, unmoved_count, unmoved, lost_count, lost,
                                                has_uncopied_logs)

namespace {

using Json = nlohmann::json;

// In the order of the variants' alternatives.
constexpr std::string_view kRequestTypes[] = {"status",     "locate",    "drain",   "undrain",
                                              "move",       "rebalance", "recover", "application",
                                              "disconnect", "sessions"};
constexpr std::string_view kReplyTypes[] = {"acknowledged", "failed",       "status",
                                            "location",     "progress",     "application",
                                            "recovered",    "disconnected", "sessions"};
static_assert(std::size(kRequestTypes) == std::variant_size_v<ControlRequest::Body>);
static_assert(std::size(kReplyTypes) == std::variant_size_v<ControlReply::Body>);

constexpr double kMinRate = 1e-6;
constexpr double kMaxRate = 1e9;

// Applies escape_account() or unescape_account().
template <typename Body>
Body convert_accounts(Body body, std::string (*convert_account)(std::string_view)) {
  if constexpr (requires { body.account; }) body.account = convert_account(body.account);
  if constexpr (std::is_same_v<Body, MoveRequest>) {
    for (std::string& account : body.accounts) account = convert_account(account);
  } else if constexpr (std::is_same_v<Body, NodeStatus>) {
    for (AccountLoad& load : body.busiest_accounts) load.account = convert_account(load.account);
  } else if constexpr (std::is_same_v<Body, SessionsRequest>) {
    body.account_prefix = convert_account(body.account_prefix);
  } else if constexpr (std::is_same_v<Body, SessionPage>) {
    for (ListedSession& session : body.sessions) session.account = convert_account(session.account);
  }
  return body;
}

// Most fields of most statuses have their defaults, and an operator parses those of all nodes.
void remove_default_fields(Json& object, const Json& defaults) {
  for (const auto& [name, value] : defaults.items()) {
    if (object.at(name) == value) {
      object.erase(name);
    } else if (value.is_object()) {
      remove_default_fields(object.at(name), value);
    }
  }
}

template <typename Message>
std::string encode_message(const Message& message, TypeNames type_names) {
  Json object;
  std::visit(
      [&]<typename Body>(const Body& body) {
        if constexpr (!std::is_empty_v<Body>) object = convert_accounts(body, escape_account);
        if constexpr (std::is_same_v<Body, NodeStatus>) remove_default_fields(object, Json(Body{}));
      },
      message.body);
  object["id"] = message.id;
  object["type"] = type_names[message.body.index()];
  return format_json_line(object);
}

template <typename Message>
Message decode_message(std::string_view line, TypeNames type_names) {
  return decode_json_line(line, [&](const Json& object) {
    auto message_body = make_named_alternative<typename Message::Body>(object, type_names);
    std::visit(
        [&]<typename Body>(Body& body) {
          if constexpr (!std::is_empty_v<Body>) body = convert_accounts(object.get<Body>(), unescape_account);
        },
        message_body);
    return Message{object.at("id").get<std::uint64_t>(), std::move(message_body)};
  });
}

template <typename Number>
void check_range(std::string_view field, Number value, Number min, Number max) {
  if (value < min || value > max)
    throw_invalid_input("{} must be from {} to {}, found {}", field, min, max, value);
}

template <typename Request>
void check_request(const Request& request) {
  if constexpr (requires { request.policy; }) check_move_policy(request.policy);
}

}  // namespace

std::string_view to_string(NodeState state) {
  switch (state) {
    case NodeState::kServing:
      return "serving";
    case NodeState::kDraining:
      return "draining";
    case NodeState::kDrained:
      return "drained";
    case NodeState::kUnreachable:
      break;
  }
  return "unreachable";
}

void check_move_policy(const MovePolicy& policy) {
  if (policy.rate != 0) check_range("rate", policy.rate, kMinRate, kMaxRate);
  if (std::max(policy.duration, policy.timeout) > kMaxMessageDuration) {
    throw_invalid_input("duration and timeout must be at most {}d", kMaxMessageDuration.count());
  }
}

bool has_complete_log_group(const NodeStatus& status) {
  const ReplicationStatus& replication = status.replication;
  const auto current_count =
      std::ranges::count(replication.members, LogMemberState::kCurrent, &LogMemberStatus::state);
  return replication.log == Incarnation{} ||
         (replication.can_commit && current_count == std::ssize(replication.members));
}

static bool is_named_client(const PeerIdentity& peer, const std::vector<std::string>& names) {
  return peer.role == PeerRole::kClient &&
         std::ranges::any_of(names, [&](const std::string& name) { return peer.has_name(name); });
}

bool is_operator(const PeerIdentity& peer, const ServerSettings& settings) {
  return is_named_client(peer, settings.operators);
}

bool may_read_feed(const PeerIdentity& peer, const ServerSettings& settings) {
  return is_operator(peer, settings) || is_named_client(peer, settings.consumers);
}

bool is_edge(const PeerIdentity& peer, const ServerSettings& settings) {
  return is_named_client(peer, settings.edges);
}

std::string_view get_request_type(const ControlRequest& request) {
  return kRequestTypes[request.body.index()];
}

std::string encode_control_request(const ControlRequest& request) {
  return encode_message(request, kRequestTypes);
}

std::string encode_control_reply(const ControlReply& reply) { return encode_message(reply, kReplyTypes); }

ControlRequest decode_control_request(std::string_view line) {
  auto request = decode_message<ControlRequest>(line, kRequestTypes);
  std::visit([](const auto& body) { check_request(body); }, request.body);
  return request;
}

ControlReply decode_control_reply(std::string_view line) {
  return decode_message<ControlReply>(line, kReplyTypes);
}

}  // namespace hst

#include "controller/protocol.h"

#include "controller/log_records.h"
#include "controller/record_kinds.h"
#include "controller/span_messages.h"
#include "server/json_codec.h"

// A record is a string, which takes a third of the time of an object.
template <>
struct nlohmann::adl_serializer<hst::controller::Record> {
  static void to_json(json& value, const hst::controller::Record& record) { value = encode_record(record); }
  static void from_json(const json& value, hst::controller::Record& record) {
    record = hst::controller::decode_record(value.get_ref<const std::string&>());
  }
};

template <>
struct nlohmann::adl_serializer<hst::ClusterNode> {
  static void to_json(json& value, const hst::ClusterNode& node) {
    value = json::array({node.name, hst::controller::encode_node({.node = node})});
  }
  static void from_json(const json& value, hst::ClusterNode& node) {
    node = hst::controller::decode_node(value.at(0).get<std::string>(), value.at(1).get<std::string>()).node;
  }
};

template <>
struct nlohmann::adl_serializer<hst::LogRecord> {
  static void to_json(json& value, const hst::LogRecord& record) {
    value = hst::controller::encode_log(record);
  }
  static void from_json(const json& value, hst::LogRecord& record) {
    record = hst::controller::decode_log(value.get_ref<const std::string&>());
  }
};

namespace hst {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DirectoryChange, drain_marks, overrides, revocations)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(IssuerSecret, id, secret)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeLoad, order_delay, order_rate, queue_delay, handoff_count,
                                                members, has_pending_moves)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ShedLoad, share, max_account_rate, excluded_gateways,
                                                normal_rate)
}  // namespace hst

namespace hst::controller {
namespace {

// In the order of the variants' alternatives.
constexpr std::string_view kRequestTypes[] = {"change_directory", "set_ejection",     "set_warm_mark",
                                              "publish_nodes",    "register_process", "rebuild_store",
                                              "record_log"};
constexpr std::string_view kMessageTypes[] = {
    "subscribe",           "request_page",   "record_page",
    "confirm_version",     "command",        "announce_term",
    "announce_delay",      "command_result", "request_released_view",
    "released_view",       "submit_request", "look_up_records",
    "found_records",       "holder_report",  "span_status",
    "present_link_secret", "link_key_page",  "node_load",
    "status_query",        "status_answer",  "shed_load"};
static_assert(std::size(kRequestTypes) == std::variant_size_v<Request>);
static_assert(std::size(kMessageTypes) == std::variant_size_v<Message>);

// StatusAnswer::reply follows the object, so that the controller neither parses nor escapes it.
constexpr char kReplySeparator = '\t';

// Each client sends a keepalive per second.
constexpr Duration kLinkTimeout = std::chrono::seconds{6};

template <typename Variant>
nlohmann::json encode_variant(const Variant& variant, TypeNames type_names) {
  nlohmann::json object = std::visit([](const auto& body) { return nlohmann::json(body); }, variant);
  object["type"] = type_names[variant.index()];
  return object;
}

template <typename Variant>
Variant decode_variant(const nlohmann::json& object, TypeNames type_names) {
  auto variant = make_named_alternative<Variant>(object, type_names);
  std::visit([&](auto& body) { object.get_to(body); }, variant);
  return variant;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Version, term_id, number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChangeDirectory, change, clears_overrides, keeps_valid_groups)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SetEjection, name, is_ejected)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SetWarmMark, name, is_warm)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PublishNodes, nodes, lost_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RegisterProcess, name, incarnations, program_version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RebuildStore, lost_nodes, status_secrets, trusts_views)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RecordLog, record)

void to_json(nlohmann::json& value, const Request& request) {
  value = encode_variant(request, kRequestTypes);
}
void from_json(const nlohmann::json& value, Request& request) {
  request = decode_variant<Request>(value, kRequestTypes);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CursorSummary, finished_serial, listed_logs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Subscribe, id, version, cluster_id, prefixes, process,
                                                released_digest, was_verified, version_tag, cursor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RequestReleasedView, subscription_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReleasedView, entries)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RequestPage, subscription_id, omits_shared_records)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RecordPage, subscription_id, records, is_last, version,
                                                is_verified, version_tag, passed_logs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SubmitRequest, request)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LookUpRecords, keys)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FoundRecords, records)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ConfirmVersion, version, is_saved, affected_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Command, id, request, confirmation_timeout, needs_every_node,
                                                awaited_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PresentLinkSecret, secret)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkKeyPage, subject, keys)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StatusQuery, id, requester)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StatusAnswer, query, node_name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AnnounceTerm, term)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AnnounceDelay, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CommandResult, id, error, is_last, override_count,
                                                revocation_count, unconfirmed_nodes, affected_nodes,
                                                revoked_nodes)

EndpointConfig configure_endpoint(EndpointConfig config) {
  config.liveness_timeout = kLinkTimeout;
  config.final_offset_timeout = std::chrono::milliseconds{1};  // Every message may be repeated.
  config.peer_filter = [](const std::string&) { return false; };
  return config;
}

std::vector<std::string> list_tool_prefixes() {
  return {std::string{kNodePrefix}, make_key(kRevocationPrefix, make_key_revocation(""))};
}

bool may_consumer_read(std::string_view prefix) {
  return find_private_kind(prefix) != nullptr ||
         std::ranges::any_of(list_tool_prefixes(),
                             [&](const std::string& allowed) { return prefix.starts_with(allowed); });
}

std::string encode_request(const Request& request) { return format_json_line(request); }

std::string encode_message(const Message& message) {
  std::string line = format_json_line(encode_variant(message, kMessageTypes));
  if (const auto* answer = std::get_if<StatusAnswer>(&message)) line += kReplySeparator + answer->reply;
  return line;
}

Message decode_message(std::string_view line) {
  const std::size_t object_size = line.find(kReplySeparator);
  Message message = decode_json_line(line.substr(0, object_size), [](const nlohmann::json& object) {
    return decode_variant<Message>(object, kMessageTypes);
  });
  if (auto* answer = std::get_if<StatusAnswer>(&message); answer != nullptr && object_size != line.npos)
    answer->reply = line.substr(object_size + 1);
  return message;
}

}  // namespace hst::controller

// The messages between a controller and its clients: one JSON object per line, on an HST connection.
#pragma once

#include <optional>
#include <set>

#include "controller/requests.h"
#include "hst/endpoint_config.h"
#include "hst/link_keys.h"
#include "hst/node_load.h"
#include "hst/span_types.h"
#include "migration/imported_entries.h"

namespace hst::controller {

// Bounds the time that one message takes in a node's event loop.
inline constexpr std::size_t kMaxPageRecordCount = 1000;

// For both sides of a link.
EndpointConfig configure_endpoint(EndpointConfig config);

// The keys that a client needs to reach the nodes and to distrust revoked ones.
std::vector<std::string> list_tool_prefixes();
// Whether `prefix` selects only such keys, or private records, which a tool gets in their redacted form.
bool may_consumer_read(std::string_view prefix);

// --- To a controller

// What a consumer's cursor says of the logs. See FeedLogUpdate::passed_logs.
struct CursorSummary {
  std::uint64_t finished_serial = 0;
  std::set<std::uint64_t> listed_logs;  // They have positions.
};

// Presents the client's version, and replaces its earlier subscription. The first update is a fresh read.
struct Subscribe {
  std::uint64_t id = 0;
  Version version;
  std::string cluster_id;             // Empty without a view.
  std::vector<std::string> prefixes;  // Of the keys to send. A node gets all that it may read.
  RegisterProcess process;            // Only a node sets it. Its certificate must have that name.
  // Of what a node without a view has read from the files of a release without a controller, or zero.
  std::uint64_t released_digest = 0;
  bool was_verified = false;  // This process has had an update from a verified term.
  std::uint64_t version_tag = 0;
  CursorSummary cursor;  // It counts until the client's first update is complete.
};

// Answers RequestReleasedView.
struct ReleasedView {
  ImportedEntries entries;
};

// Asks for the next RecordPage, in either direction. A controller sends it to rebuild its store.
struct RequestPage {
  std::uint64_t subscription_id = 0;
  bool omits_shared_records = false;  // From a controller whose store has them.
};

// An update, or a node's view, consists of pages. It takes effect as a whole.
struct RecordPage {
  std::uint64_t subscription_id = 0;
  RecordMap records;
  bool is_last = true;
  // Only the last page's values of these three count.
  Version version;
  bool is_verified = false;  // The store has every private record that has ever mattered.
  std::uint64_t version_tag = 0;
  std::vector<std::uint64_t> passed_logs;  // By Subscribe::cursor.
};

// From a node, which sees the result in its view. It repeats the request as long as that lacks the effect.
struct SubmitRequest {
  Request request;
};

// From a subscriber, for at most kMaxPageRecordCount records that it does not follow. A key that ends with
// a slash selects the records below it.
struct LookUpRecords {
  std::vector<std::string> keys;
};

// From a node.
struct ConfirmVersion {
  Version version;        // The node acts on it.
  bool is_saved = false;  // It is on the node's disk.
  // The last version that changed the override of an account with sessions on the node.
  std::uint64_t affected_number = 0;
};

// Answered with CommandResult: once if it is refused, and otherwise at its commit and when the nodes have it.
struct Command {
  std::uint64_t id = 0;
  Request request;
  Duration confirmation_timeout{};
  // Whether every member must save the change. Otherwise the connected ones must apply it.
  bool needs_every_node = false;
  std::optional<std::vector<std::string>> awaited_nodes;  // Restricts both.
};

// From a node, once in each subscription. LinkKeyPages follow, also for the nodes that arrive later.
struct PresentLinkSecret {
  IssuerSecret secret;
};

// From an operator. The controller passes it to every subscribed node, and keeps no state for it. Each
// answer is thus newer than the query, and a silent node delays no other.
struct StatusQuery {
  std::uint64_t id = 0;
  std::uint64_t requester = 0;  // The controller sets it to the handle of the operator's link.
};

// From a node. The controller passes it to the operator.
struct StatusAnswer {
  StatusQuery query;
  std::string reply;      // A ControlReply.
  std::string node_name;  // The controller sets it.
};

// --- From a controller

// The arguments of Endpoint::add_link_keys(), in Base64.
struct LinkKeyPage {
  std::string subject;
  std::vector<std::string> keys;
};

// Sent on each new link, and at each change. A subscription ends with its term.
struct AnnounceTerm {
  std::uint64_t term = 0;  // Zero for a standby.
};

// Asks for the entries of Subscribe::released_digest.
struct RequestReleasedView {
  std::uint64_t subscription_id = 0;
};

// Why a subscription has no answer yet.
struct AnnounceDelay {
  std::string reason;
};

// Answers LookUpRecords with those that exist.
struct FoundRecords {
  RecordMap records;
};

struct CommandResult {
  std::uint64_t id = 0;
  std::string error;  // Empty once the command has committed.
  bool is_last = true;
  // Those of the state after the command's batch.
  std::uint64_t override_count = 0;
  std::uint64_t revocation_count = 0;
  // The last result has these.
  std::vector<std::string> unconfirmed_nodes;
  std::vector<std::string> affected_nodes;  // See ConfirmVersion. It may have further nodes.
  std::vector<std::string> revoked_nodes;   // Their certificates are revoked, so they confirm nothing.
};

using Message = std::variant<Subscribe, RequestPage, RecordPage, ConfirmVersion, Command, AnnounceTerm,
                             AnnounceDelay, CommandResult, RequestReleasedView, ReleasedView, SubmitRequest,
                             LookUpRecords, FoundRecords, HolderReport, SpanStatus, PresentLinkSecret,
                             LinkKeyPage, NodeLoad, StatusQuery, StatusAnswer, ShedLoad>;

// Lines exclude the newline. The decoder throws Error.
std::string encode_request(const Request& request);
std::string encode_message(const Message& message);
Message decode_message(std::string_view line);

}  // namespace hst::controller

#include "controller/node_span_records.h"

#include "controller/span_records.h"

namespace hst::controller {

// The client's view may be ahead of the applied one, so the first update waits for that. The listener then
// repeats some of its records.
NodeSpanRecords::NodeSpanRecords(NodeClient& client) : client_(client) {
  add_span_changes(client.get_client().get_view().records, update_);
  was_verified_ = client.get_client().is_verified();
  client.add_apply_listener([this](const RecordMap& changes) {
    has_changes_ |= add_span_changes(changes, update_);
    was_verified_ |= client_.get_client().is_verified();
  });
}

bool NodeSpanRecords::has_update() const {
  const ControllerClient& client = client_.get_client();
  const bool is_current = client_.get_applied_version() == client.get_view().version;
  if (client_.get_applied_version() == Version{}) return false;
  if (subscription_id_ == 0) return is_current;
  return has_changes_ || is_saved() != was_saved_ ||
         (client.is_subscribed() && is_current && client.get_subscription_id() != subscription_id_);
}

std::optional<SpanUpdate> NodeSpanRecords::take_update() {
  if (!has_update()) return std::nullopt;
  const ControllerClient& client = client_.get_client();
  version_ = client_.get_applied_version();
  if (subscription_id_ == 0) subscription_id_ = UINT64_MAX;
  if (client.is_subscribed() && version_.term_id == client.get_view().version.term_id)
    subscription_id_ = client.get_subscription_id();
  has_changes_ = false;
  update_.is_saved = was_saved_ = is_saved();
  return std::exchange(update_, {});
}

// After a rollback, the number of an earlier term's version would confirm spans that the node has never seen.
void NodeSpanRecords::submit_report(HolderReport report) {
  ControllerClient& client = client_.get_client();
  if (client.get_subscription_id() != subscription_id_) return;
  report.version_number = version_.number;
  client.send_message(report);
  client_.wake_driver();
}

bool NodeSpanRecords::is_verified() const {
  return was_verified_ && client_.get_applied_version() == client_.get_client().get_view().version;
}

}  // namespace hst::controller

#pragma once

#include "controller/node_client.h"
#include "hst/span_types.h"

namespace hst::controller {

// Gives a ReplicatedLog the `spans/` and `floors/` records of a NodeClient.
class NodeSpanRecords final : public SpanRecordStore {
 public:
  // `client` must outlive this object, and get no event after its destruction.
  explicit NodeSpanRecords(NodeClient& client);

  std::optional<SpanUpdate> take_update() override;
  bool has_update() const override;
  void submit_report(HolderReport report) override;
  const SpanStatus& get_status() const override { return client_.get_client().get_span_status(); }
  bool is_verified() const override;

 private:
  bool is_saved() const { return client_.get_saved_view().version == client_.get_applied_version(); }

  NodeClient& client_;
  SpanUpdate update_;
  bool has_changes_ = true;
  bool was_verified_ = false;
  // Of the last update that was taken.
  Version version_;
  std::uint64_t subscription_id_ = 0;
  bool was_saved_ = true;
};

}  // namespace hst::controller

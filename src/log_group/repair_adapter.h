// Gives the storage's repair of closed generations its view of the cluster.
#pragma once

#include "log_group/member_selection.h"
#include "log_repair/range_repairer.h"

namespace hst::replication {

class RepairAdapter final : public storage::RepairHost {
 public:
  RepairAdapter(GroupContext& context, const MemberSelector& selector)
      : context_(context), selector_(selector) {}

  void send_repair_message(const std::string& node_name, ByteView message) override;
  storage::Membership get_membership(const std::string& node_name) const override;
  Incarnation get_process(const std::string& node_name) const override;
  const storage::FailureDomains& get_failure_domains() const override { return context_.domains; }
  bool has_lower_replica_count(const std::string& node_name) const override {
    return context_.peers.has_lower_replica_count(context_.peers.get_peer(node_name));
  }
  std::vector<std::string> list_serving_nodes() const override;
  std::vector<std::string> list_partners() const override { return selector_.get_partner_names(); }

 private:
  GroupContext& context_;
  const MemberSelector& selector_;
};

}  // namespace hst::replication

#pragma once

#include <bitset>

#include "connection/endpoint_context.h"
#include "wire/cleartext_packets.h"

namespace hst::core {

// A server that owns, or may come to own, an epoch of a client's connection, and the client's queries about
// that ownership (protocol.md, "Final offset").
class PossibleOwner {
 public:
  PossibleOwner(EndpointContext& context, Route client_route, const ConnectionEpoch& ownership,
                const SocketAddress& address, const OwnerTicket& ticket);

  Epoch get_epoch() const { return question_.epoch; }
  Incarnation get_incarnation() const { return question_.incarnation; }
  ConnectionId get_connection() const { return question_.connection; }
  const SocketAddress& get_address() const { return address_; }
  OwnerTicket get_ticket() const {
    return {question_.incarnation, status_key_, question_.last_store_position};
  }
  const LogGroup& get_group() const { return group_; }
  // A resumed connection has another route.
  void set_client_route(Route route) { question_.client_route = route; }
  // At a checkpoint no byte is in doubt, so the store's earlier records may expire.
  void record_store_position(std::uint64_t position, bool is_checkpoint);

  // Ignores a group that is empty or not newer than the known one.
  void update_group(const LogGroup& group);
  bool has_group() const { return !group_.members.empty(); }
  // Whether the owner's own node is known to run.
  bool is_node_running() const { return responsive_members_[0] || is_owner_preferred_; }
  // The most promising for a resume first.
  std::vector<LogMember> rank_members() const;
  // Ignores a frame for another version of the group.
  void set_resume_keys(const ResumeKeysFrame& frame);
  std::optional<PreSharedKey> find_resume_key(const std::string& member_name) const;
  // The owner's process runs, so rank_members() starts with its node.
  void prefer_owner() { is_owner_preferred_ = true; }

  // Asks the owner's address whether the ownership still exists there.
  void send_liveness_query(EndpointContext& context) const { query_owner(context, /*is_fence=*/false); }
  // Requires has_group().
  void query_group(EndpointContext& context, QueryKind kind, Duration failover_timeout = {}) const;
  // Requires has_group(). Successive values of `rotation` select the members other than the owner in turn.
  void query_member(EndpointContext& context, std::size_t rotation, QueryKind kind,
                    Duration failover_timeout) const;
  // Requires has_group(). Asks the first of rank_members().
  void query_best_member(EndpointContext& context, QueryKind kind, Duration failover_timeout) const;
  void send_fence(EndpointContext& context) const;
  // Requires has_group(). Like send_fence(), and tells the members that the client has closed.
  void send_close(EndpointContext& context, ReasonCode reason_code) const;
  // Sends the fence to a server that need not be a member, and that answers with the present group.
  void send_lookup(EndpointContext& context, const SocketAddress& address) const;
  // Requires has_group().
  void send_takeover(EndpointContext& context, Epoch ticket_epoch) const;
  bool is_takeover_reply(const TakeoverReplyPacket& reply) const;
  // These return whether the reply is about this ownership.
  bool handle_reply(const StatusReplyPacket& reply);
  bool handle_reply(const GroupReplyPacket& reply);
  void record_answer(const DeliveryAnswer& answer);

  // Whether a server has reported that the ownership is over.
  bool has_ended() const { return has_ended_; }
  // kPending until the ownership's answer is final.
  const DeliveryAnswer& get_answer() const { return answer_; }

 private:
  std::vector<std::size_t> rank_member_indexes() const;
  void query_owner(EndpointContext& context, bool is_fence) const;
  void send_group_query(EndpointContext& context, std::size_t member_index, QueryKind kind,
                        Duration failover_timeout) const;
  bool is_own_reply(const auto& reply) const;

  SocketAddress address_;
  bool has_ended_ = false;
  bool is_owner_preferred_ = false;
  Secret status_key_;
  StatusQuestion question_;
  DeliveryAnswer answer_{DeliveryState::kPending};
  LogGroup group_;
  std::bitset<LogGroup::kMaxMemberCount> responsive_members_;
  std::vector<std::pair<std::string, Erasing<ResumeKey>>> resume_keys_;  // With the members' names.
};

}  // namespace hst::core

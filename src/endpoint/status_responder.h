#pragma once

#include <absl/container/btree_map.h>

#include "connection/connection_table.h"

namespace hst::core {

// The server's side of status and group queries (protocol.md, "Final offset").
class StatusResponder {
 public:
  StatusResponder(EndpointContext& context, ConnectionTable& table) : context_(context), table_(table) {}

  void handle_query(const SocketAddress& source, const StatusQueryPacket& query);
  // With a handshake backlog, a client that failed over early would only overtake those that have waited
  // longer.
  void handle_query(const SocketAddress& source, const GroupQueryPacket& query, bool has_handshake_backlog);
  void handle_query(const SocketAddress& source, const TakeoverQueryPacket& query);
  void handle_query(const SocketAddress& source, const CloseQueryPacket& query);
  // Answers the pending query about `ownership`, so that its client need not wait for a repetition.
  void handle_decision(const OwnershipId& ownership);

 private:
  template <typename Query>
  struct Pending {
    SocketAddress source;
    Query query;
    Secret key;
  };
  using PendingQuery = Pending<GroupQueryPacket>;
  using PendingTakeover = Pending<TakeoverQueryPacket>;

  // The status key, if `query` is authentic.
  std::optional<Secret> authenticate_query(const auto& query);
  void answer_query(const PendingQuery& pending, bool has_handshake_backlog = false);
  QueryKind select_query_kind(const GroupQueryPacket& query) const;
  ServerConnection* find_owner(const StatusQuestion& question) const;
  DeliveryAnswer find_answer(const StatusQuestion& question, QueryKind kind, Duration failover_timeout = {});
  void send_reply(const PendingQuery& pending, const DeliveryAnswer& answer, bool may_report_loss = false);
  // Returns false, and sends nothing, while the result is pending.
  bool try_answer_takeover(const PendingTakeover& pending);
  void expire_pending_queries();

  EndpointContext& context_;
  ConnectionTable& table_;
  absl::btree_map<OwnershipId, PendingQuery> pending_queries_;
  absl::btree_map<OwnershipId, PendingTakeover> pending_takeovers_;
  TimePoint pending_expiry_time_;
};

}  // namespace hst::core

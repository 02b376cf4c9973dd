#pragma once

#include "apps/venue/orders_session.h"
#include "hst/server.h"
#include "hst/state_codec.h"
#include "loadtest/node_results/node_results.h"
#include "loadtest/scenario_node/reader_gate.h"

namespace hst::scenario_node {

// What the ScenarioSessions of a node share.
struct ScenarioContext {
  venue::OrdersContext& orders;
  ReaderGate* gate = nullptr;  // The Runtime owns it.
  node_results::AccountStateCounts account_state_counts;
  std::vector<std::string> book_names;
};

// An orders session that obeys a ReaderGate, and carries the rest of a chain of handoffs in its state.
class ScenarioSession : public venue::OrdersSession {
 public:
  ScenarioSession(ScenarioContext& context, Server& server, const Logon& logon);
  ScenarioSession(ScenarioContext& context, Server& server, const SavedSession& saved);

  // The next move is the first of `hop_count`.
  void plan_hops(std::uint32_t hop_count, const std::vector<std::string>& targets);
  void cancel_hops() { plan_hops(1, {}); }

  void handle_activation(ActivationCause cause) override;
  std::size_t handle_input(ByteView input) override;
  Bytes save_state() const override;

 protected:
  const ScenarioContext& get_context() const { return context_; }
  virtual std::uint64_t get_account_order_count() const;

 private:
  ScenarioContext& context_;
  Server& server_;
  std::uint32_t remaining_hop_count_ = 0;  // After the move in progress.
  std::vector<std::string> targets_;
  std::string source_name_;  // The next hop avoids it.
};

// Null if the session has left. Every session of a scenario node has this type.
inline ScenarioSession* find_scenario_session(const Server& server, SessionId id) {
  return static_cast<ScenarioSession*>(server.find_session(id));
}

}  // namespace hst::scenario_node

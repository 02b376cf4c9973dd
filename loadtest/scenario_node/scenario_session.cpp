#include "loadtest/scenario_node/scenario_session.h"

#include <algorithm>

namespace hst::scenario_node {

ScenarioSession::ScenarioSession(venue::OrdersContext& context, Server& server, const ReaderGate& gate,
                                 const Logon& logon)
    : OrdersSession(context, logon), server_(server), gate_(gate) {}

ScenarioSession::ScenarioSession(venue::OrdersContext& context, Server& server, const ReaderGate& gate,
                                 const SavedSession& saved)
    : OrdersSession(context, SavedSession{saved.account, saved.state_version,
                                          StateReader(saved.state).read_field<ByteView>()}),
      server_(server),
      gate_(gate) {
  ByteView orders_state;
  decode_state(saved.state, orders_state, remaining_hop_count_, targets_, source_name_);
}

void ScenarioSession::plan_hops(std::uint32_t hop_count, const std::vector<std::string>& targets) {
  remaining_hop_count_ = std::max(hop_count, 1U) - 1;
  targets_ = remaining_hop_count_ > 0 ? targets : std::vector<std::string>{};
  source_name_ = remaining_hop_count_ > 0 ? server_.get_node().name : "";
}

void ScenarioSession::handle_activation(ActivationCause cause) {
  OrdersSession::handle_activation(cause);
  if (cause != ActivationCause::kHandoff || remaining_hop_count_ == 0) return cancel_hops();
  const MovePolicy policy{.targets = targets_, .avoided_target = source_name_};
  plan_hops(remaining_hop_count_, policy.targets);
  server_.move_sessions({get_id()}, policy);
}

std::size_t ScenarioSession::handle_input(ByteView input) {
  if (!gate_.is_paused()) return OrdersSession::handle_input(input);
  pause_input();
  return 0;
}

Bytes ScenarioSession::save_state() const {
  return encode_state(OrdersSession::save_state(), remaining_hop_count_, targets_, source_name_);
}

}  // namespace hst::scenario_node

#include "loadtest/scenario_node/scenario_session.h"

#include <algorithm>

#include "apps/venue/order_totals.h"

namespace hst::scenario_node {

ScenarioSession::ScenarioSession(ScenarioContext& context, Server& server, const Logon& logon)
    : OrdersSession(context.orders, logon), context_(context), server_(server) {}

ScenarioSession::ScenarioSession(ScenarioContext& context, Server& server, const SavedSession& saved)
    : OrdersSession(context.orders, SavedSession{saved.account, saved.state_version,
                                                 StateReader(saved.state).read_field<ByteView>()}),
      context_(context),
      server_(server) {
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
  if (context_.gate->is_paused()) {
    pause_input();
    return 0;
  }
  const std::size_t order_size = OrdersSession::handle_input(input);
  if (order_size > 0 && context_.orders.has_account_state) {
    // The account also counts the orders of its other sessions.
    const bool is_current = get_account_order_count() >= get_order_count();
    ++(is_current ? context_.account_state_counts.current : context_.account_state_counts.stale);
  }
  return order_size;
}

std::uint64_t ScenarioSession::get_account_order_count() const {
  return get_account_state<venue::OrderTotals>().order_count;
}

Bytes ScenarioSession::save_state() const {
  return encode_state(OrdersSession::save_state(), remaining_hop_count_, targets_, source_name_);
}

}  // namespace hst::scenario_node

#pragma once

#include "apps/venue/book_accounts.h"
#include "loadtest/scenario_node/scenario_session.h"

namespace hst::scenario_node {

// The session of a scenario with `book_count`. It answers an order once the order's book has filled it.
class BookSession final : public ScenarioSession {
 public:
  using ScenarioSession::ScenarioSession;

  void handle_timer(std::uint64_t timer_key) override;

 private:
  bool try_place_order(const venue::Order& order, ByteView bytes) override;
  bool try_add_deferred_replies(venue::PendingOutput& pending) override;
  bool has_deferred_replies() override;
  std::uint64_t get_account_order_count() const override;
};

}  // namespace hst::scenario_node

#include "loadtest/scenario_node/book_session.h"

namespace hst::scenario_node {
namespace {

constexpr std::uint64_t kRetryTimerKey = venue::OrdersSession::kReportTimerKey + 1;
// No handler reports that an account's send capacity has grown.
constexpr Duration kRetryInterval = std::chrono::milliseconds{10};

}  // namespace

void BookSession::handle_timer(std::uint64_t timer_key) {
  if (timer_key == kRetryTimerKey) return resume_input();
  ScenarioSession::handle_timer(timer_key);
}

bool BookSession::try_place_order(const venue::Order& order, ByteView bytes) {
  const std::vector<std::string>& books = get_context().book_names;
  const venue::BookTicket ticket{.connection = get_connection_id(),
                                 .sequence = order.sequence,
                                 .order_index = get_order_count(),
                                 .order_size = order.size,
                                 .reply_size = order.reply_size,
                                 .reply_count = order.reply_count};
  const std::uint32_t book =
      venue::select_book(ticket.connection, order.sequence, static_cast<std::uint32_t>(books.size()));
  if (get_account_state<venue::BookTrader>().try_send_order(books[book], ticket, bytes)) return true;
  pause_input();
  set_timer(kRetryTimerKey, kRetryInterval);
  return false;
}

bool BookSession::try_add_deferred_replies(venue::PendingOutput& pending) {
  const auto fill = get_account_state<venue::BookTrader>().take_next_fill(get_connection_id());
  if (fill) pending.add_replies(fill->get_order(), fill->order_index);
  return fill.has_value();
}

bool BookSession::has_deferred_replies() {
  return get_account_state<venue::BookTrader>().get_answered_count(get_connection_id()) != get_order_count();
}

std::uint64_t BookSession::get_account_order_count() const {
  return get_account_state<venue::BookTrader>().get_order_count();
}

}  // namespace hst::scenario_node

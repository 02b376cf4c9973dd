#include "apps/venue/application.h"

#include "apps/venue/counter_session.h"
#include "apps/venue/echo_session.h"

namespace hst::venue {

VenueApplication::VenueApplication(const NodeSettings& settings, std::uint64_t random_seed)
    : kind_(settings.application),
      orders_context_{.max_message_size = settings.max_message_size,
                      .should_verify_bodies = settings.should_verify_order_bodies,
                      .has_account_state = settings.has_account_state,
                      .random_generator = std::mt19937_64{random_seed}} {}

ApplicationProtocol VenueApplication::get_protocol() const {
  if (kind_ == ApplicationKind::kCounter) return {.name = "counter", .has_accounts = true};
  return {.name = is_echo() ? "echo" : "orders", .has_accounts = orders_context_.has_account_state};
}

std::optional<Reason> VenueApplication::check_logon(const Logon& logon) {
  const auto decoded = decode_logon(logon, orders_context_.max_message_size);
  const auto* malformed = std::get_if<Malformed>(&decoded);
  if (malformed == nullptr) return std::nullopt;
  return Reason{ReasonCode::kProtocolViolation, malformed->reason};
}

std::unique_ptr<Session> VenueApplication::create_session(const Logon& logon) {
  if (is_echo()) return std::make_unique<EchoSession>();
  if (kind_ == ApplicationKind::kCounter) return std::make_unique<CounterSession>();
  return std::make_unique<OrdersSession>(orders_context_, logon);
}

std::unique_ptr<Session> VenueApplication::restore_session(const SavedSession& saved) {
  if (is_echo()) return std::make_unique<EchoSession>();
  if (kind_ == ApplicationKind::kCounter) return std::make_unique<CounterSession>();
  return std::make_unique<OrdersSession>(orders_context_, saved);
}

std::unique_ptr<Account> VenueApplication::create_account(const std::string&) {
  return std::make_unique<OrderTotals>();
}

std::unique_ptr<Account> VenueApplication::restore_account(const SavedAccount& saved) {
  auto totals = std::make_unique<OrderTotals>();
  decode_state(saved.state, totals->order_count, totals->size);
  return totals;
}

std::unique_ptr<Application> make_venue_application(Runtime& runtime) {
  return std::make_unique<VenueApplication>(runtime.get_cluster().settings, std::random_device{}());
}

}  // namespace hst::venue

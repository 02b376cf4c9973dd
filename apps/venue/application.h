#pragma once

#include "apps/venue/orders_session.h"
#include "hst/runtime.h"

namespace hst::venue {

// The application of `hst node`: `orders`, `echo` or `counter`, as the [node] table says.
class VenueApplication : public Application {
 public:
  VenueApplication(const NodeSettings& settings, std::uint64_t random_seed);

  ApplicationProtocol get_protocol() const override;
  std::optional<Reason> check_logon(const Logon& logon) override;
  std::unique_ptr<Session> create_session(const Logon& logon) override;
  std::unique_ptr<Session> restore_session(const SavedSession& saved) override;
  std::unique_ptr<Account> create_account(const std::string& name) override;
  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override;

 protected:
  bool is_echo() const { return kind_ == ApplicationKind::kEcho; }
  OrdersContext& get_orders_context() { return orders_context_; }

 private:
  ApplicationKind kind_;
  OrdersContext orders_context_;
};

std::unique_ptr<Application> make_venue_application(Runtime& runtime);

}  // namespace hst::venue

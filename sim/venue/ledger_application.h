#pragma once

#include "hst/application.h"
#include "hst/authenticator.h"
#include "sim/venue/venue_history.h"

namespace hst::sim {

// A session's counters. It writes all of them after each change, so that its terminal sees any order, timer
// or write that is lost or repeated, and any state that does not match the stream. With accounts, the
// account's number of orders follows, in 8 bytes.
struct Ledger {
  std::uint64_t terminal_index = 0;
  std::uint64_t order_count = 0;
  std::uint64_t report_count = 0;  // From the session's timer.
  std::uint64_t fill_count = 0;    // From outside its handlers.
};

class LedgerApplication final : public hst::Application, public Authenticator {
 public:
  LedgerApplication(Process& process, VenueHistory& history) : process_(process), history_(history) {}

  // Writes to each session of this node, frozen ones included. Its books send messages.
  void write_fills();

  ApplicationProtocol get_protocol() const override {
    return {.name = "ledger", .has_accounts = history_.has_accounts};
  }
  std::unique_ptr<Session> create_session(const Logon& logon) override;
  std::unique_ptr<Session> restore_session(const SavedSession& saved) override;
  std::unique_ptr<Account> create_account(const std::string& name) override;
  std::unique_ptr<Account> restore_account(const SavedAccount& saved) override;
  std::vector<std::string> list_permanent_accounts() const override;
  void handle_move_report(const MoveReport& report) override;
  void authenticate_logon(const AuthenticationRequest& request, Callback callback) override;

 private:
  std::unique_ptr<Account> attach_history(std::unique_ptr<Account> account);

  Process& process_;
  VenueHistory& history_;
};

}  // namespace hst::sim

// The business logic of a node. Admission nodes and gateways run the same Application.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "hst/metrics.h"
#include "hst/move.h"
#include "hst/session.h"

namespace hst {

class Server;

struct ApplicationProtocol {
  std::string name;  // Nodes with different names exchange no connection. At most 64 bytes.
  std::uint32_t state_version = 1;
  bool has_accounts = false;  // Each account has an Account. It needs a replicated log.
};

// An authenticated logon.
struct Logon {
  std::string account;
  Bytes parameters;  // From the client's logon request.
  Bytes attributes;  // From the Authenticator.
};

struct SavedSession {
  std::string_view account;
  std::uint32_t state_version = 0;  // Of the node that saved `state`.
  ByteView state;
};

using SavedAccount = SavedSession;

struct CommandResult {
  bool is_success = true;
  std::string text;
};

class Application {
 public:
  using CommandCallback = std::function<void(CommandResult)>;

  Application() = default;
  virtual ~Application() = default;
  Application(const Application&) = delete;
  Application& operator=(const Application&) = delete;

  virtual ApplicationProtocol get_protocol() const = 0;
  // Whether restore_session() and restore_account() can read that version. By default only the current one.
  virtual bool can_restore(std::uint32_t state_version) const {
    return state_version == get_protocol().state_version;
  }
  // Both run before this node votes for the handoff. An exception or a null result refuses it, and the
  // connection stays where it is.
  virtual std::unique_ptr<Session> create_session(const Logon& logon) = 0;
  virtual std::unique_ptr<Session> restore_session(const SavedSession& saved) = 0;
  // With has_accounts, one of them runs when this node becomes an account's owner. After an exception or a
  // null result, the log keeps the state and the account's sessions on this node are closed.
  virtual std::unique_ptr<Account> create_account(const std::string& /*name*/) { return nullptr; }
  virtual std::unique_ptr<Account> restore_account(const SavedAccount& /*saved*/) { return nullptr; }
  // The accounts that exist without a logon, such as order books. The Server calls it once, and creates them.
  virtual std::vector<std::string> list_permanent_accounts() const { return {}; }

  // The first and the last call in which get_server() is valid.
  virtual void handle_start() {}
  virtual void handle_stop() {}
  // Admission node: returns a reason to reject an authenticated logon, such as invalid parameters.
  virtual std::optional<Reason> check_logon(const Logon& /*logon*/) { return std::nullopt; }
  // Gateway: returns a reason to refuse a handoff. A resume cannot be refused.
  virtual std::optional<Reason> check_offer(const HandoffOffered& /*offer*/) { return std::nullopt; }
  // A move from this node has ended, whoever requested it.
  virtual void handle_move_report(const MoveReport& /*report*/) {}
  // Adds the application's metrics to a scrape.
  virtual void collect_metrics(MetricWriter& /*writer*/) const {}
  // Answers `hst ctl call NODE REQUEST`. Call `callback` once, now or later, on the server's thread.
  virtual void handle_command(std::string_view /*request*/, const CommandCallback& callback) {
    callback({.is_success = false, .text = "the application has no commands"});
  }

  Server& get_server() const;

 private:
  friend class Server;
  Server* server_ = nullptr;
};

}  // namespace hst

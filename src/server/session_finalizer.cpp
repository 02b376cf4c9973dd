#include "server/session_finalizer.h"

#include "server/account_keeper.h"
#include "server/session_log.h"
#include "server/session_runner.h"
#include "support/exceptions.h"

namespace hst::server {

Bytes SessionFinalizer::deactivate_session(SessionHost& host, ByteView undelivered_output, SessionEnd end) {
  if (!host.session || std::exchange(host.flags.is_deactivated, true)) return {};
  const std::string& name = host.state.account;
  const bool is_state_valid = !host.flags.has_discarded_turn;
  if (host.account != nullptr) host.account = is_state_valid ? context_.accounts.prepare_host(name) : nullptr;
  if (host.is_activated() && !undelivered_output.empty())
    call_handler(host, std::nullopt, [&] { runner_.return_output(host, undelivered_output); });

  // A session that still has its logon was never activated on any node, so the application awaits no end.
  const bool can_run = !host.state.logon && (host.is_activated() || context_.can_commit());
  Bytes final_state;
  if (!is_state_valid) end.is_final = false;
  if (end.is_final && context_.accounts.serves_accounts()) {
    host.account = can_run ? context_.accounts.prepare_host(name) : nullptr;
    if (host.account == nullptr ||
        host.account->get_session_stage(host.connection_id) != SessionStage::kOpen) {
      if (!host.state.logon) final_state = record_final_state(host);
      end = {.cause = CloseCause::kFenced, .unsaved_size = end.unsaved_size};
    } else if (!host.flags.is_resumable) {
      // If the account has been taken from this node, its new owner repeats the handlers on this state.
      record_final_state(host);
    }
  }
  if (end.is_final && can_run) {
    run_final_handlers(host, end, [this, connection = host.connection_id, epoch = host.epoch] {
      ReplicatedLog& log = *context_.replicated_log;
      log.confirm_session_end({connection, epoch, log.get_incarnation()});
    });
  } else if (host.is_activated()) {
    call_handler(host, std::nullopt, [&] { host.session->handle_deactivation(end); });
  }
  host.runner = nullptr;
  host.account = nullptr;
  host.flags.awaits_account = false;
  return final_state;
}

Bytes SessionFinalizer::record_final_state(SessionHost& host) try {
  Bytes application_state = save_application_state(context_, host);
  ReplicatedLog& log = *context_.replicated_log;
  log.record_final_state({host.connection_id, host.epoch, log.get_incarnation()},
                         context_.application.get_protocol().state_version,
                         encode_session_state(host.state, application_state, context_.get_time()));
  return application_state;
} catch (...) {
  log_session_problem(context_, host, "cannot save the session", describe_current_exception());
  return {};
}

void SessionFinalizer::apply_end(ConnectionId connection, const PendingSessionEnd& end,
                                 std::function<void()> callback) {
  SessionHost host{.connection_id = connection, .activation_cause = ActivationCause::kResume};
  host.state.account = end.account;
  host.flags.is_deactivated = true;
  host.flags.is_runnable = true;  // It is in no SessionTable, so it must get no turn.
  if (context_.application.get_protocol().has_accounts) {
    host.account = context_.can_commit() ? context_.accounts.prepare_host(end.account) : nullptr;
    if (host.account == nullptr) return;
  }
  const bool is_open =
      host.account == nullptr || host.account->get_session_stage(connection) == SessionStage::kOpen;
  try {
    if (is_open && !end.state.application_state.empty()) {
      DecodedState decoded = decode_session_state(end.state, context_.get_time());
      if (!decoded.state.logon)
        host.session = restore_session(context_.application, decoded, end.state.state_version);
      // The connection of a closed session still sends its output.
      if (!decoded.state.has_ended) host.state.output = std::move(decoded.state.output);
    }
  } catch (...) {
    log_session_problem(context_, host, "cannot restore the ended session", describe_current_exception());
  }
  run_final_handlers(host, {.cause = end.cause, .reason_code = end.reason_code, .is_final = true},
                     std::move(callback));
}

void SessionFinalizer::run_final_handlers(SessionHost& host, const SessionEnd& end,
                                          std::function<void()> callback) {
  const ConnectionId connection = host.connection_id;
  if (host.session && !host.is_activated()) {
    host.attach_session(runner_);
    call_handler(host, SessionStage::kDeactivated, [&] {
      host.session->handle_activation(host.activation_cause);
      if (!host.state.has_ended) runner_.return_output(host, host.state.output.get_bytes());
    });
  }
  if (host.session) {
    call_handler(host, SessionStage::kDeactivated, [&] {
      host.session->handle_deactivation(end);
      if (host.account != nullptr) host.account->set_session_stage(connection, SessionStage::kDeactivated);
    });
  }
  if (host.account == nullptr) return;
  call_handler(host, SessionStage::kEnded, [&] { host.account->apply_session_end(connection, end); });
  if (host.account == nullptr) return;
  ++uncommitted_end_count_;
  host.account->watch_commit([this, callback = std::move(callback)](ChangeOutcome outcome) {
    --uncommitted_end_count_;
    if (outcome == ChangeOutcome::kCommitted) callback();
  });
}

void SessionFinalizer::call_handler(SessionHost& host, std::optional<SessionStage> failure_stage,
                                    const std::function<void()>& handler) try {
  handler();
  if (host.account != nullptr) host.account->record_changes();
} catch (...) {
  log_session_problem(context_, host, "session handler failed", describe_current_exception());
  AccountHost* account = std::exchange(host.account, nullptr);
  if (account == nullptr) return;
  if (failure_stage) account->record_only_stage(host.connection_id, *failure_stage);
  context_.accounts.reload_account(host.state.account);
}

}  // namespace hst::server

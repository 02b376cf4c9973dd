// A Session's calls change only its SessionHost. The SessionRunner passes the result to the Endpoint at the
// end of a turn, together with the record of the state. So the calls on a frozen session take effect together
// if it stays. If it leaves, only close() does.
#include "hst/session.h"

#include "server/account_host.h"
#include "server/session_runner.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

using server::SessionHost;

bool has_output_capacity(const SessionHost& host, std::size_t size) {
  const server::Context& context = host.runner->get_context();
  const std::size_t queued_size = host.state.output.get_size() + size;
  const std::size_t max_size = context.settings.max_queued_output_size;
  if (queued_size <= max_size) return true;
  const bool is_frozen = host.phase == server::SessionPhase::kFrozen;
  return queued_size - max_size <=
         (is_frozen ? host.state.send_capacity_at_freeze : context.endpoint.get_send_capacity(host.handle));
}

}  // namespace

server::MailboxHost* SessionHost::find_mailbox() const {
  return account == nullptr ? nullptr : account->find_mailbox();
}

bool SessionHost::has_unsent_entries() const {
  const MailboxHost* mailbox = find_mailbox();
  return mailbox != nullptr && mailbox->has_unsent_entries(*this);
}

void Session::handle_end_of_input(ByteView unread_input) {
  if (unread_input.empty()) return finish();
  close({ReasonCode::kProtocolViolation, "the stream ends inside an order"});
}

void Session::handle_undelivered_output(ByteView output) {
  log_error("written bytes were not delivered, and the session does not override handle_undelivered_output",
            {{"connection", get_connection_id()}, {"account", get_account()}, {"size", output.size()}});
}

WriteStatus Session::write(ByteView data) {
  SessionHost& host = get_host();
  if (!host.state.is_finished && !has_output_capacity(host, data.size()))
    close({ReasonCode::kBufferLimit, "the unsent output exceeds max_queued_output_size"});
  if (!host.is_owned() || !host.runner->accepts_output(host)) {
    host.runner->return_output(host, data);
    return WriteStatus::kRejected;
  }
  host.state.output.append_bytes(data);
  mark_state_changed();
  return host.phase == server::SessionPhase::kFrozen ? WriteStatus::kHeld : WriteStatus::kAccepted;
}

std::size_t Session::get_send_capacity() const { return get_host().runner->get_send_capacity(*host_); }

void Session::request_writable() {
  get_host().state.needs_writable = true;
  mark_state_changed();
}

void Session::finish() {
  if (get_host().state.close_reason) return;
  if (!std::exchange(get_host().state.is_finished, true)) host_->flags.needs_checkpoint = true;
  mark_state_changed();
}

void Session::close(const Reason& reason) { get_host().runner->request_close(*host_, reason); }

void Session::set_timer(std::uint64_t timer_key, Duration delay) {
  get_host().state.timers.set_timer(timer_key, get_time(), delay);
  if (host_->changes) host_->changes->add_timer(timer_key, delay);
  mark_state_changed();
}

void Session::cancel_timer(std::uint64_t timer_key) {
  get_host().state.timers.cancel_timer(timer_key);
  if (host_->changes) host_->changes->add_timer_removal(timer_key);
  mark_state_changed();
}

void Session::pause_input() {
  get_host().flags.is_input_paused = true;
  mark_state_changed();
}

void Session::resume_input() {
  get_host().flags.is_input_paused = false;
  mark_state_changed();
}

void Session::replace_record(ByteView record) { get_host().runner->replace_record(*host_, record); }

bool Session::subscribe(std::string_view subscriber, std::optional<std::uint64_t> next_number) {
  if (get_host().flags.is_deactivated) return false;
  if (!has_account_state() || !host_->account->is_running(get_connection_id()))
    throw_invalid_input("subscribe() needs ApplicationProtocol::has_accounts, and a turn of the session");
  return host_->account->get_mailbox().subscribe(*host_, subscriber, next_number);
}

void Session::mark_state_changed() { get_host().runner->mark_changed(*host_); }

SessionId Session::get_id() const { return get_host().handle; }

ConnectionId Session::get_connection_id() const { return get_host().connection_id; }

const std::string& Session::get_account() const { return get_host().state.account; }

bool Session::has_account_state() const {
  return get_host().account != nullptr && host_->account->find_account() != nullptr;
}

Account& Session::expose_account() const {
  if (!has_account_state())
    throw_invalid_input("get_account_state() was called while this node does not have the state of {:?}",
                        get_account());
  host_->account->mark_changed();
  return *host_->account->find_account();
}

TimePoint Session::get_time() const { return get_host().runner->get_context().get_time(); }

SessionHost& Session::get_host() const {
  if (host_ == nullptr || !host_->is_activated())
    throw_invalid_input("a Session was used before handle_activation() or after handle_deactivation()");
  return *host_;
}

void IncrementalSession::record_change(ByteView change) {
  if (!is_resumable()) return;
  host_->changes->add_application_change(change);
  mark_state_changed();
}

bool IncrementalSession::is_resumable() const { return get_host().changes != nullptr; }

}  // namespace hst

#include "server/account_host.h"

#include <algorithm>
#include <ranges>

#include "hst/state_codec.h"
#include "server/account_keeper.h"
#include "support/errors.h"
#include "support/exceptions.h"
#include "support/logging.h"

namespace hst {
namespace server {
namespace {

// Of the sessions that are not open, an account keeps this many final ones, and as many others.
constexpr std::size_t kMaxAbsentSessionCount = 256;
// The offset of a connection that was unlisted after its logon. The application never sees such an entry.
constexpr StreamOffset kUnknownInputOffset{UINT64_MAX};
// A checkpoint also repeats the account's name, so a small state has one only after several changes.
constexpr std::size_t kMinAccountChangesSize = 512;

// A checkpoint and a change are both a sequence of items.
enum class AccountItem : std::uint8_t {
  kApplicationState,
  kApplicationChange,
  kSession,
  kMailbox,
  kSessionStage,
  kMessages = 8,
  // The following items replace all earlier ones but kMessages, like those of a checkpoint.
  kRestart,
};

void write_session_item(Bytes& output, const SessionProgress& progress) {
  StateWriter(output).write_fields(AccountItem::kSession, progress.connection, progress.input_offset,
                                   progress.is_final);
}

// It follows an item of that session.
void write_stage_item(Bytes& output, ConnectionId connection, SessionStage stage) {
  StateWriter(output).write_fields(AccountItem::kSessionStage, connection, stage);
}

bool awaits_end(SessionStage stage) {
  return stage == SessionStage::kOpen || stage == SessionStage::kDeactivated;
}

// The views refer to the AccountAcquired.
struct DecodedAccount {
  std::optional<ByteView> application_state;
  std::vector<ByteView> application_changes;
  std::vector<SessionProgress> sessions;
  std::map<ConnectionId, SessionStage> session_stages;
  std::vector<ByteView> mailbox_changes;
  std::vector<ByteView> message_records;
  std::size_t restart_count = 0;
};

void read_account_items(ByteView input, DecodedAccount& decoded) {
  for (StateReader reader(input); !reader.is_at_end();) {
    const auto item = reader.read_field<AccountItem>();
    if (item == AccountItem::kApplicationState) {
      decoded.application_state = reader.read_field<ByteView>();
    } else if (item == AccountItem::kApplicationChange) {
      decoded.application_changes.push_back(reader.read_field<ByteView>());
    } else if (item == AccountItem::kSession) {
      SessionProgress& progress = decoded.sessions.emplace_back();
      reader.read_fields(progress.connection, progress.input_offset, progress.is_final);
    } else if (item == AccountItem::kSessionStage) {
      reader.read_fields(decoded.session_stages[reader.read_field<ConnectionId>()]);
    } else if (item == AccountItem::kMailbox) {
      decoded.mailbox_changes.push_back(reader.read_field<ByteView>());
    } else if (item == AccountItem::kMessages) {
      decoded.message_records.push_back(reader.read_field<ByteView>());
    } else if (item == AccountItem::kRestart) {
      decoded = {.message_records = std::move(decoded.message_records),
                 .restart_count = decoded.restart_count + 1};
    } else {
      throw_invalid_input("the account's state has the unknown item type {}", static_cast<int>(item));
    }
  }
}

std::unique_ptr<Account> make_account(Application& application, const std::string& name,
                                      const DecodedAccount& decoded, std::uint32_t state_version) {
  if (!decoded.application_state) return application.create_account(name);
  if (!application.can_restore(state_version))
    throw_invalid_input("the application cannot restore state_version {}", state_version);
  std::unique_ptr<Account> account =
      application.restore_account({name, state_version, *decoded.application_state});
  auto* incremental_account = dynamic_cast<IncrementalAccount*>(account.get());
  for (const ByteView change : decoded.application_changes) {
    if (incremental_account == nullptr)
      throw_invalid_input("the state has changes, but the account is not an IncrementalAccount");
    incremental_account->apply_change(change, state_version);
  }
  return account;
}

}  // namespace

void AccountHost::restore_account(const AccountAcquired& acquired) {
  DecodedAccount decoded;
  read_account_items(acquired.checkpoint, decoded);
  for (const Bytes& change : acquired.changes) {
    read_account_items(change, decoded);
    changes_size_ += change.size();
  }
  std::unique_ptr<Account> account =
      make_account(context_.application, name_, decoded, acquired.state_version);
  for (const SessionProgress& progress : decoded.sessions)
    sessions_[progress.connection] = {progress, ++sequence_number_};
  for (const auto& [connection, stage] : decoded.session_stages) sessions_.at(connection).stage = stage;
  restore_mailbox(decoded.mailbox_changes);
  if (!decoded.message_records.empty())
    message_host_ = std::make_unique<MessageHost>(context_, *this, decoded.message_records);
  checkpoint_size_ = acquired.checkpoint.size();
  // A change in another version than its checkpoint's could not be applied.
  state_version_ = context_.application.get_protocol().state_version;
  needs_checkpoint_ = !decoded.application_state || acquired.state_version != state_version_;
  // Each owner starts a pass, and one that leaves before its end removes nothing from the row.
  needs_checkpoint_ |= decoded.restart_count > 2;
  activate_account(std::move(account));
}

void AccountHost::replace_account() {
  const Bytes state = account_->save_state();
  // The changes of handle_deactivation() are discarded.
  std::map<ConnectionId, SessionEntry> sessions = sessions_;
  const Bytes mailbox = mailbox_ ? mailbox_->encode_checkpoint() : Bytes{};
  std::unique_ptr<MessageHost> message_host = std::move(message_host_);
  destroy_account();
  message_host_ = std::move(message_host);
  if (!mailbox.empty()) restore_mailbox(std::array{ByteView{mailbox}});
  sessions_ = std::move(sessions);
  change_.clear();
  activate_account(make_account(context_.application, name_, {.application_state = state}, state_version_));
}

void AccountHost::restore_mailbox(std::span<const ByteView> changes) {
  for (const ByteView change : changes) get_mailbox().apply_change(change);
  if (mailbox_) mailbox_->queue_sessions();
}

MailboxHost& AccountHost::get_mailbox() {
  if (!mailbox_) mailbox_ = std::make_unique<MailboxHost>(context_, *this);
  return *mailbox_;
}

void AccountHost::add_mailbox_change(ByteView change) {
  if (running_session_ == nullptr && !is_in_message_turn_ && change_.empty())
    context_.accounts.queue_record(name_);
  StateWriter(change_).write_fields(AccountItem::kMailbox, change);
}

MessageHost& AccountHost::get_message_host() {
  if (!message_host_)
    message_host_ = std::make_unique<MessageHost>(context_, *this, std::span<const ByteView>{});
  return *message_host_;
}

void AccountHost::activate_account(std::unique_ptr<Account> account) {
  if (!account) throw_invalid_input("create_account() or restore_account() returned null");
  is_incremental_ = dynamic_cast<IncrementalAccount*>(account.get()) != nullptr;
  account_ = std::move(account);
  account_->host_ = this;
  mark_changed();
  account_->handle_activation();
}

void AccountHost::destroy_account() {
  if (!account_) return message_host_.reset();
  try {
    account_->handle_deactivation();
  } catch (...) {
    log_warning("account handler failed", {{"account", name_}, {"reason", describe_current_exception()}});
  }
  account_.reset();
  mailbox_.reset();
  message_host_.reset();
  for (Account::OutcomeCallback& callback : std::exchange(outcome_callbacks_, {}))
    context_.accounts.get_change_watcher().report_void_changes(std::move(callback));
}

bool AccountHost::accepts_session(const SessionHost& session) const {
  if (const auto entry = sessions_.find(session.connection_id); entry != sessions_.end())
    return !entry->second.progress.is_final && entry->second.stage <= SessionStage::kOpen;
  // Otherwise it is older than the application's accounts, unless its entry was removed. Each removal leaves
  // at least this many.
  return session.state.logon || sessions_.size() < kMaxAbsentSessionCount;
}

SessionStage AccountHost::get_session_stage(ConnectionId connection) const {
  const auto entry = sessions_.find(connection);
  return entry == sessions_.end() ? SessionStage::kNew : entry->second.stage;
}

void AccountHost::set_session_stage(ConnectionId connection, SessionStage stage) {
  SessionEntry& entry = sessions_.at(connection);
  update_session(entry.progress);
  write_stage_item(change_, connection, entry.stage = stage);
}

void AccountHost::record_only_stage(ConnectionId connection, SessionStage stage) {
  Bytes change;
  write_stage_item(change, connection, stage);
  context_.replicated_log->get_account_store().record_state(epoch_,
                                                            {.version = state_version_, .data = change});
}

void AccountHost::apply_session_end(ConnectionId connection, const SessionEnd& end) {
  if (!awaits_end(get_session_stage(connection))) return;
  set_session_stage(connection, SessionStage::kEnded);
  if (mailbox_) mailbox_->end_subscription(connection, end.cause);
  mark_changed();
  account_->handle_session_end(connection, end);
}

void AccountHost::watch_commit(Account::OutcomeCallback callback) {
  context_.replicated_log->get_account_store().record_state(epoch_, {.version = state_version_});
  context_.accounts.get_change_watcher().watch_changes(epoch_, std::move(callback));
}

void AccountHost::update_session(const SessionProgress& progress) {
  SessionEntry& entry = sessions_[progress.connection];
  entry = {progress, ++sequence_number_, entry.stage};
  write_session_item(change_, progress);
}

// An exception discards the turn's changes, so the earlier ones are recorded first.
void AccountHost::start_turn(const SessionHost& session) {
  if (has_unrecorded_changes()) record_changes();
  running_session_ = &session;
  const ConnectionId connection = session.connection_id;
  if (get_session_stage(connection) != SessionStage::kNew) return;
  // Only a count from the logon on is exact.
  if (!sessions_.contains(connection))
    update_session({connection, session.state.logon ? StreamOffset{} : kUnknownInputOffset});
  set_session_stage(connection, SessionStage::kOpen);
}

void AccountHost::record_turn(const SessionHost& session, std::size_t input_size) {
  running_session_ = nullptr;
  if (const auto entry = sessions_.find(session.connection_id);
      input_size > 0 && entry != sessions_.end() &&
      entry->second.progress.input_offset != kUnknownInputOffset)
    update_session({session.connection_id, entry->second.progress.input_offset + input_size});
  record_changes();
  context_.replicated_log->get_account_store().bind_connection(epoch_, session.connection_id, session.epoch);
}

void AccountHost::start_message_turn(bool changes_state) {
  is_in_message_turn_ = true;
  is_changed_ = changes_state;
}

void AccountHost::record_message_turn() {
  is_in_message_turn_ = false;
  record_changes();
}

// With `needs_checkpoint_`, the row may have another state_version than a change would give it.
void AccountHost::record_only_messages() {
  if (!message_host_ || needs_checkpoint_) return;
  change_.clear();
  submit_change(MessageHost::RecordKind::kChanges);
}

void AccountHost::prepare_release() {
  if (message_host_) message_host_->prepare_release();
  record_only_messages();
}

void AccountHost::record_changes() {
  if (account_ && has_unrecorded_changes()) write_changes();
  for (Account::OutcomeCallback& callback : std::exchange(outcome_callbacks_, {}))
    context_.accounts.get_change_watcher().watch_changes(epoch_, std::move(callback));
}

// The counters of many peers follow a restart in a pass, after which the row drops all that precedes it.
void AccountHost::write_changes() {
  using RecordKind = MessageHost::RecordKind;
  RecordKind kind = RecordKind::kChanges;
  if (needs_checkpoint_) {
    kind = RecordKind::kAll;
  } else if (changes_size_ > std::max(checkpoint_size_, kMinAccountChangesSize) &&
             !(message_host_ && message_host_->is_in_pass())) {
    kind = message_host_ && message_host_->needs_pass() ? RecordKind::kOutboxes : RecordKind::kAll;
  }
  if (kind != RecordKind::kChanges) {
    change_ = encode_checkpoint();
    if (kind == RecordKind::kOutboxes)
      change_.insert(change_.begin(), static_cast<std::uint8_t>(AccountItem::kRestart));
  } else if (is_changed_ && !is_incremental_) {
    StateWriter(change_).write_fields(AccountItem::kApplicationState, account_->save_state());
  }
  is_changed_ = needs_checkpoint_ = false;
  submit_change(kind);
}

void AccountHost::submit_change(MessageHost::RecordKind kind) {
  const auto write_message_item = [this](ByteView record) {
    if (!record.empty()) StateWriter(change_).write_fields(AccountItem::kMessages, record);
    return record.size();
  };
  if (message_host_) write_message_item(message_host_->write_record(kind));
  if (kind == MessageHost::RecordKind::kChanges) {
    changes_size_ += change_.size();
  } else {
    checkpoint_size_ = change_.size();
    changes_size_ = 0;
  }
  if (change_.empty()) return;
  if (message_host_) checkpoint_size_ += write_message_item(message_host_->write_counters(change_.size()));
  const bool is_checkpoint = kind == MessageHost::RecordKind::kAll;
  context_.replicated_log->get_account_store().record_state(epoch_, {is_checkpoint, state_version_, change_});
  if (message_host_) message_host_->handle_record();
  change_.clear();
  if (change_.capacity() > kMinAccountChangesSize) change_.shrink_to_fit();
}

Bytes AccountHost::encode_checkpoint() {
  Bytes checkpoint = encode_state(AccountItem::kApplicationState, account_->save_state());
  if (mailbox_) StateWriter(checkpoint).write_fields(AccountItem::kMailbox, mailbox_->encode_checkpoint());
  remove_old_sessions();
  for (const SessionProgress& progress : list_entries()) {
    write_session_item(checkpoint, progress);
    write_stage_item(checkpoint, progress.connection, get_session_stage(progress.connection));
  }
  return checkpoint;
}

void AccountHost::remove_old_sessions() {
  if (sessions_.size() <= kMaxAbsentSessionCount) return;
  // Of the entries that are not final, that are, and that have no offset. None displaces another kind.
  std::array<std::size_t, 3> counts{};
  const std::vector<SessionProgress> sessions = list_entries();
  for (const SessionProgress& progress : std::views::reverse(sessions)) {
    if (awaits_end(get_session_stage(progress.connection))) continue;
    const std::size_t kind_index =
        progress.input_offset == kUnknownInputOffset ? 2 : (progress.is_final ? 1 : 0);
    if (++counts[kind_index] > kMaxAbsentSessionCount) sessions_.erase(progress.connection);
  }
}

void AccountHost::mark_changed() {
  const bool was_changed = std::exchange(is_changed_, true);
  if (running_session_ != nullptr || is_in_message_turn_) return;
  if (!was_changed) context_.accounts.queue_record(name_);
  std::ranges::move(context_.accounts.get_change_watcher().join_groups(),
                    std::back_inserter(outcome_callbacks_));
}

void AccountHost::request_outcome(Account::OutcomeCallback callback) {
  outcome_callbacks_.push_back(std::move(callback));
  mark_changed();
}

void AccountHost::add_change(ByteView change) {
  StateWriter(change_).write_fields(AccountItem::kApplicationChange, change);
  mark_changed();
}

std::vector<SessionProgress> AccountHost::list_sessions() const {
  std::vector<SessionProgress> sessions = list_entries();
  std::erase_if(sessions,
                [](const SessionProgress& progress) { return progress.input_offset == kUnknownInputOffset; });
  return sessions;
}

std::vector<SessionProgress> AccountHost::list_entries() const {
  std::map<std::uint64_t, SessionProgress> ordered_sessions;
  for (const auto& [connection, entry] : sessions_) ordered_sessions[entry.sequence_number] = entry.progress;
  const auto values = std::views::values(ordered_sessions);
  return {values.begin(), values.end()};
}

std::optional<StreamOffset> AccountHost::end_session(ConnectionId connection) {
  if (is_running(connection))
    throw_invalid_input("end_session() was called for the connection whose handler is running");
  const auto entry = sessions_.find(connection);
  // An unlisted connection may be a logon that waits for the account on another node.
  const StreamOffset final_offset =
      entry == sessions_.end() ? kUnknownInputOffset : entry->second.progress.input_offset;
  update_session({connection, final_offset, /*is_final=*/true});
  mark_changed();
  for (SessionHost* session : context_.sessions.find_hosts(name_)) {
    if (session->connection_id == connection && session->is_owned())
      context_.accounts.close_ended_session(*session);
  }
  return final_offset == kUnknownInputOffset ? std::nullopt : std::optional{final_offset};
}

}  // namespace server

const std::string& Account::get_name() const { return get_host().get_name(); }

void Account::mark_state_changed() { get_host().mark_changed(); }

void Account::request_outcome(OutcomeCallback callback) { get_host().request_outcome(std::move(callback)); }

Mailbox& Account::get_mailbox() { return get_host().get_mailbox(); }

void Account::handle_message(std::string_view, ByteView) { get_host().get_message_host().refuse_message(); }

Status Account::send_message(std::string_view receiver, ByteView message) {
  return get_host().get_message_host().send_message(receiver, message);
}

std::size_t Account::get_send_capacity(std::string_view receiver) const {
  const server::MessageHost* host = get_host().find_message_host();
  return host == nullptr ? kMaxOutboxSize : host->get_send_capacity(receiver);
}

bool Account::is_suspended() const {
  const server::MessageHost* host = get_host().find_message_host();
  return host != nullptr && host->is_suspended();
}

void Account::end_suspension() { get_host().get_message_host().end_suspension(); }

std::vector<SessionProgress> Account::list_sessions() const { return get_host().list_sessions(); }

std::optional<StreamOffset> Account::end_session(ConnectionId connection) {
  return get_host().end_session(connection);
}

server::AccountHost& Account::get_host() const {
  if (host_ == nullptr) throw_invalid_input("an Account was used before handle_activation()");
  return *host_;
}

void IncrementalAccount::record_change(ByteView change) { get_host().add_change(change); }

}  // namespace hst

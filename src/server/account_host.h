#pragma once

#include <map>

#include "hst/account.h"
#include "hst/account_store.h"
#include "server/context.h"
#include "server/mailbox_host.h"
#include "server/message_host.h"

namespace hst::server {

// Which of a session's handlers the account's state includes. The values are stored.
enum class SessionStage : std::uint8_t {
  kNew,          // No turn has committed, so no handler is due.
  kOpen,         // Its entry stays until its end.
  kDeactivated,  // Only Account::handle_session_end() is due.
  kEnded,
};

// An account that this node owns: the Server's side of its Account, and the records of its state.
class AccountHost {
 public:
  AccountHost(const Context& context, std::string name, Epoch epoch)
      : context_(context), name_(std::move(name)), epoch_(epoch) {}

  const std::string& get_name() const { return name_; }
  Epoch get_epoch() const { return epoch_; }
  // Null unless restore_account() has succeeded. The log keeps the state either way.
  Account* find_account() const { return account_.get(); }

  // Creates or restores the Account, and activates it. Throws if the application does, or cannot read the
  // state.
  void restore_account(const AccountAcquired& acquired);
  // Deactivates the Account, and activates a new object with its state. Call record_changes() first. Throws
  // as restore_account() does.
  void replace_account();
  void destroy_account();
  // False if the session has been ended, or may have been removed from the list.
  bool accepts_session(const SessionHost& session) const;
  SessionStage get_session_stage(ConnectionId connection) const;
  // Requires that the session is listed.
  void set_session_stage(ConnectionId connection, SessionStage stage);
  // Records that stage without the unrecorded changes. The account must then be reloaded.
  void record_only_stage(ConnectionId connection, SessionStage stage);
  // Calls Account::handle_session_end() if that is due.
  void apply_session_end(ConnectionId connection, const SessionEnd& end);
  // Reports the outcome of a new, empty record. Its commit proves that this node had the latest state.
  void watch_commit(Account::OutcomeCallback callback);
  // Until record_turn(), which records the changes, none needs to be queued.
  void start_turn(const SessionHost& session);
  // Both throw if Account::save_state() does, and then record nothing.
  void record_changes();
  void record_turn(const SessionHost& session, std::size_t input_size);

  bool is_running(ConnectionId connection) const {
    return running_session_ != nullptr && running_session_->connection_id == connection;
  }

  // Null until the account has used its mailbox.
  MailboxHost* find_mailbox() const { return mailbox_.get(); }
  MailboxHost& get_mailbox();
  // Unlike add_change(), it does not cause a call of Account::save_state().
  void add_mailbox_change(ByteView change);

  // Null until the account has sent or received a message.
  MessageHost* find_message_host() const { return message_host_.get(); }
  MessageHost& get_message_host();
  bool has_unrecorded_changes() const {
    return is_changed_ || !change_.empty() || (message_host_ && message_host_->needs_record());
  }
  // Like start_turn() and record_turn(), for the turn of a message.
  void start_message_turn(bool changes_state);
  void record_message_turn();
  // Records the MessageHost's changes, and discards all others.
  void record_only_messages();
  // This node is about to give the account up. It discards the unrecorded changes.
  void prepare_release();

  // For Account.
  void mark_changed();
  void add_change(ByteView change);
  void request_outcome(Account::OutcomeCallback callback);
  std::vector<SessionProgress> list_sessions() const;
  std::optional<StreamOffset> end_session(ConnectionId connection);

 private:
  struct SessionEntry {
    SessionProgress progress;
    std::uint64_t sequence_number = 0;  // Of its last update.
    SessionStage stage = SessionStage::kNew;
  };

  void restore_mailbox(std::span<const ByteView> changes);
  void activate_account(std::unique_ptr<Account> account);
  void write_changes();
  void submit_change(MessageHost::RecordKind kind);
  std::vector<SessionProgress> list_entries() const;
  void update_session(const SessionProgress& progress);
  void remove_old_sessions();
  Bytes encode_checkpoint();

  const Context& context_;
  const std::string name_;
  const Epoch epoch_;
  std::unique_ptr<Account> account_;
  std::unique_ptr<MailboxHost> mailbox_;
  std::unique_ptr<MessageHost> message_host_;
  std::map<ConnectionId, SessionEntry> sessions_;
  const SessionHost* running_session_ = nullptr;
  std::uint32_t state_version_ = 0;
  std::uint64_t sequence_number_ = 0;
  Bytes change_;
  std::vector<Account::OutcomeCallback> outcome_callbacks_;  // For the changes that are not recorded yet.
  std::size_t checkpoint_size_ = 0;
  std::size_t changes_size_ = 0;  // Since the checkpoint.
  bool is_in_message_turn_ = false;
  bool is_incremental_ = false;
  bool is_changed_ = false;
  bool needs_checkpoint_ = false;
};

}  // namespace hst::server

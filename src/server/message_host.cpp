#include "server/message_host.h"

#include "hst/log_payload.h"
#include "server/account_keeper.h"
#include "server/message_service.h"
#include "support/exceptions.h"
#include "support/logging.h"

namespace hst::server {
namespace {

using messages::Disposition;

constexpr std::uint64_t kMaxFailoverCount = 3;
// An owner that handles messages for this long has made progress. The senders that waited for it have
// repeated their messages by then, and unrelated failures are rarely that close.
constexpr Duration kProbationDuration = std::chrono::milliseconds{200};
// A checkpoint of this many counters has about 10 kB.
constexpr std::size_t kMaxCheckpointPeerCount = 1024;
// Consecutive names share their prefixes only within a part.
constexpr std::size_t kMinPassPartSize = 1024;
constexpr std::size_t kMaxPassPartSize = std::size_t{64} << 10;

}  // namespace

MessageHost::MessageHost(const Context& context, AccountHost& account, std::span<const ByteView> records)
    : context_(context), account_(account), ledger_(account.get_name(), account.get_epoch()) {
  for (const ByteView record : records) ledger_.apply_record(record);
  context_.messages->get_transmitter().watch_commit(ledger_, ledger_.list_outboxes());
}

MessageHost::~MessageHost() { context_.messages->get_transmitter().remove_ledger(ledger_); }

MessageStore& MessageHost::get_store() const {
  return context_.replicated_log->get_account_store().get_message_store();
}

Status MessageHost::send_message(std::string_view receiver, ByteView message) {
  if (!is_valid_account(receiver) || message.size() > kMaxAccountMessageSize) return Status::kInvalidArgument;
  if (message.size() + kAccountMessageOverhead > get_send_capacity(receiver)) return Status::kLimitExceeded;
  messages::Outbox& outbox = ledger_.add_message(receiver, message, /*return_reason=*/{});
  if (!outbox.is_open() && context_.messages->get_transmitter().is_known_account(receiver))
    ledger_.open_outbox(outbox);
  ++context_.messages->get_counters().sent_count;
  account_.mark_changed();
  return Status::kOk;
}

void MessageHost::end_suspension() {
  if (!is_suspended()) return;
  ledger_.set_health({});
  probation_position_.reset();
  account_.mark_changed();
}

// --- Turns ---

// An exception discards the turn's changes, so the earlier ones are recorded first.
bool MessageHost::try_record_changes() {
  return !account_.has_unrecorded_changes() || context_.accounts.try_record_account(ledger_.get_account());
}

Disposition MessageHost::receive_message(const messages::Envelope& envelope) {
  const AccountStore& store = context_.replicated_log->get_account_store();
  const Epoch epoch = ledger_.get_epoch();
  const MessageHeader& header = envelope.header;
  const std::uint64_t next_number = ledger_.get_handled_count(header.sender) + 1;
  if (header.sequence_number >= next_number) {
    if (!probation_position_ && !start_probation()) return {};
    if (*probation_position_ > 0) {
      const std::optional<ChangeOutcome> outcome = store.find_outcome(epoch, *probation_position_);
      if (!outcome) return {Disposition::Kind::kDeferred, epoch, *probation_position_};
      if (outcome != ChangeOutcome::kCommitted) return {};
      probation_position_ = 0;
      probation_timer_.set_timeout(kProbationDuration);
    }
    // A returned message cannot be returned again, so it waits for the end of a suspension.
    if (header.sequence_number > next_number || (is_suspended() && header.return_reason)) return {};
    if (!try_record_changes()) return {};
    ledger_.increment_handled_count(header.sender);
    run_turn(header, envelope.data);
  }
  const std::optional<std::uint64_t> position = store.find_end_position(epoch);
  return position ? Disposition{Disposition::Kind::kAccepted, epoch, *position} : Disposition{};
}

void MessageHost::return_first_message(messages::Outbox& outbox) {
  if (!try_record_changes()) return;
  const Bytes message = outbox.get_message(outbox.begin_index).data;
  context_.messages->get_transmitter().remove_messages(outbox, outbox.begin_index + 1);
  run_turn({outbox.receiver, 0, ReturnReason::kUnknownReceiver}, message);
}

void MessageHost::run_turn(const MessageHeader& header, ByteView message) try {
  MessageService::Counters& counters = context_.messages->get_counters();
  const bool is_handled = header.return_reason || !is_suspended();
  is_refused_ = !is_handled;
  account_.start_message_turn(/*changes_state=*/is_handled);
  if (header.return_reason) {
    ++counters.returned_counts[to_string(*header.return_reason)];
    account_.find_account()->handle_returned_message(header.sender, message, *header.return_reason);
    is_refused_ = false;
  } else if (is_handled) {
    account_.find_account()->handle_message(header.sender, message);
  }
  if (is_refused_)
    ledger_.add_message(header.sender, message,
                        is_handled ? ReturnReason::kHandlerFailed : ReturnReason::kSuspended);
  account_.record_message_turn();
  if (is_refused_) return;
  if (!header.return_reason) ++counters.handled_count;
  buffer_.clear();
  append_log_payload(buffer_, {ledger_.get_account(), message, ledger_.get_epoch(), header});
  get_store().record_message(ledger_.get_epoch(), buffer_);
} catch (...) {
  log_warning("message handler failed", {{"account", ledger_.get_account()},
                                         {"sender", std::string{header.sender}},
                                         {"reason", describe_current_exception()}});
  ledger_.discard_unrecorded_messages();
  if (!header.return_reason) ledger_.add_message(header.sender, message, ReturnReason::kHandlerFailed);
  account_.record_only_messages();
  context_.accounts.reload_account(std::string{ledger_.get_account()});
}

bool MessageHost::start_probation() {
  const std::uint64_t failover_count = ledger_.get_health().failover_count;
  if (failover_count >= kMaxFailoverCount) {
    log_error("account suspended", {{"account", ledger_.get_account()},
                                    {"reason", "its last owners failed soon after their first message"}});
    ++context_.messages->get_counters().suspension_count;
    ledger_.set_health({.is_suspended = true});
  } else if (!is_suspended()) {
    ledger_.set_health({.failover_count = failover_count + 1});
  }
  if (!try_record_changes()) return false;
  probation_position_ = context_.replicated_log->get_account_store().find_end_position(ledger_.get_epoch());
  return probation_position_.has_value();
}

void MessageHost::end_probation() {
  if (ledger_.get_health().failover_count == 0) return;
  ledger_.set_health({});
  context_.accounts.queue_record(ledger_.get_account());
}

void MessageHost::prepare_release() {
  ledger_.discard_unrecorded_messages();
  if (probation_position_) end_probation();
}

// --- Records ---

bool MessageHost::needs_pass() const { return ledger_.get_peer_count() > kMaxCheckpointPeerCount; }

ByteView MessageHost::write_record(RecordKind kind) {
  if (kind == RecordKind::kChanges && !ledger_.has_changes()) return {};
  if (kind != RecordKind::kChanges) is_in_pass_ = kind == RecordKind::kOutboxes;
  if (kind == RecordKind::kOutboxes) get_store().mark_obsolete_state(ledger_.get_epoch());
  buffer_.clear();
  recorded_outboxes_ = ledger_.write_record(buffer_, kind);
  return buffer_;
}

ByteView MessageHost::write_counters(std::size_t change_size) {
  if (!is_in_pass_) return {};
  pass_credit_ += change_size;
  if (pass_credit_ < kMinPassPartSize) return {};
  const std::size_t size = std::min(pass_credit_, kMaxPassPartSize);
  pass_credit_ -= size;
  buffer_.clear();
  is_pass_complete_ = ledger_.write_counters(buffer_, size);
  return buffer_;
}

void MessageHost::handle_record() {
  if (!recorded_outboxes_.empty())
    context_.messages->get_transmitter().watch_commit(ledger_, std::exchange(recorded_outboxes_, {}));
  if (buffer_.capacity() > kMinPassPartSize && !is_in_pass_) buffer_ = Bytes{};
  if (!std::exchange(is_pass_complete_, false)) return;
  is_in_pass_ = false;
  pass_credit_ = 0;
  get_store().remove_obsolete_state(ledger_.get_epoch());
}

}  // namespace hst::server

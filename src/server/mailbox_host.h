#pragma once

#include <deque>
#include <map>

#include "hst/mailbox.h"
#include "server/context.h"

namespace hst::server {

class AccountHost;

// The Server's side of an account's Mailbox.
//
// A subscriber's `next_number` advances in the turn that writes the entries to its connection, so both commit
// together, and a handoff or resume neither skips nor repeats one. Its `acknowledged_number` follows the
// connection's saved offset, and is where another connection starts unless its terminal names a number.
class MailboxHost final : public Mailbox {
 public:
  MailboxHost(const Context& context, AccountHost& account) : context_(context), account_(account) {}

  bool try_append(ByteView data) override;
  std::size_t get_capacity() const override { return max_size_ - std::min(max_size_, size_); }
  void set_max_size(std::size_t max_size) override { max_size_ = max_size; }
  void add_subscriber(std::string_view name) override;
  void remove_subscriber(std::string_view name) override;
  std::optional<SubscriberStatus> find_subscriber(std::string_view name) const override;
  std::vector<SubscriberStatus> list_subscribers() const override;
  std::uint64_t get_first_number() const override { return first_number_; }
  std::uint64_t get_next_number() const override { return first_number_ + entries_.size(); }

  // As Session::subscribe(). All three require that the turn of `session` is running.
  bool subscribe(const SessionHost& session, std::string_view name, std::optional<std::uint64_t> next_number);
  // Passes entries to Session::handle_mailbox_entry() while `session` has send capacity. Returns their count.
  std::size_t deliver_entries(SessionHost& session);
  bool has_unsent_entries(const SessionHost& session) const;
  // The terminal of `session` has the bytes before `saved_offset`.
  void acknowledge_output(const SessionHost& session, StreamOffset saved_offset);
  void detach_connection(ConnectionId connection);
  void end_subscription(ConnectionId connection, CloseCause cause);

  // A checkpoint is a change to an empty mailbox.
  Bytes encode_checkpoint() const;
  // Repeats what AccountHost::add_mailbox_change() has received. Throws Error if `change` is malformed.
  void apply_change(ByteView change);
  // Gives each subscribed session a turn. Call it after the last apply_change().
  void queue_sessions();

 private:
  // The entries before `end_number` precede `end_offset` in the connection's stream.
  struct SentRange {
    std::uint64_t end_number;
    StreamOffset end_offset;
  };
  struct Subscriber {
    std::uint64_t acknowledged_number = 0;
    std::uint64_t next_number = 0;
    std::uint64_t sent_end_number = 0;  // No connection was sent an entry from this number on.
    ConnectionId connection;            // Zero without a session.
    // The other fields are not saved. They refer to the session's latest turn on this node.
    ConnectionHandle handle;
    std::deque<SentRange> sent_ranges;
  };
  using Subscribers = std::map<std::string, Subscriber, std::less<>>;

  static SubscriberStatus make_status(const Subscribers::value_type& subscriber);
  static void write_subscriber(Bytes& output, const Subscribers::value_type& subscriber);
  Subscribers::value_type* find_subscription(ConnectionId connection) const;
  void set_connection(Subscribers::value_type& subscriber, ConnectionId connection);
  void record_subscriber(const Subscribers::value_type& subscriber);
  void record_operation(ByteView operation);
  void release_acknowledged_entries();
  void poll_acknowledgements();

  const Context& context_;
  AccountHost& account_;
  std::deque<Bytes> entries_;
  std::uint64_t first_number_ = 1;
  std::size_t size_ = 0;
  std::size_t max_size_ = kDefaultMaxSize;
  Subscribers subscribers_;
  std::map<ConnectionId, Subscribers::value_type*> subscriptions_;
  Timer acknowledgement_timer_{context_.timers, [this] { poll_acknowledgements(); }};
};

}  // namespace hst::server

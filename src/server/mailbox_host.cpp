#include "server/mailbox_host.h"

#include <algorithm>
#include <ranges>

#include "hst/state_codec.h"
#include "server/account_host.h"
#include "server/session_runner.h"
#include "support/errors.h"

namespace hst::server {
namespace {

// A turn for each ACK would add a commit to each entry. A busy session's turns read its saved offset sooner.
constexpr Duration kAcknowledgementPollInterval = std::chrono::milliseconds{100};
// Bounds a turn whose handle_mailbox_entry() writes little or nothing.
constexpr std::size_t kMaxEntryCountPerDelivery = 1024;

// A change is a sequence of operations.
enum class MailboxOperation : std::uint8_t { kAppend, kRelease, kSetSubscriber, kRemoveSubscriber };

StreamOffset get_output_end_offset(const SessionHost& session) {
  return session.written_offset + session.state.output.get_size();
}

}  // namespace

bool MailboxHost::try_append(ByteView data) {
  if (data.size() + kEntryOverhead > get_capacity()) return false;
  record_operation(encode_state(MailboxOperation::kAppend, data));
  for (const auto& [connection, subscriber] : subscriptions_) {
    SessionHost* session = context_.sessions.find_host(subscriber->second.handle);
    if (session != nullptr && session->is_activated()) session->runner->mark_changed(*session);
  }
  return true;
}

void MailboxHost::add_subscriber(std::string_view name) {
  if (subscribers_.contains(name)) return;
  record_subscriber(*subscribers_.emplace(name, Subscriber{first_number_, first_number_}).first);
}

void MailboxHost::remove_subscriber(std::string_view name) {
  const auto subscriber = subscribers_.find(name);
  if (subscriber == subscribers_.end()) return;
  const ConnectionId connection = subscriber->second.connection;
  if (connection != ConnectionId{} && !account_.is_running(connection)) account_.end_session(connection);
  record_operation(encode_state(MailboxOperation::kRemoveSubscriber, name));
  release_acknowledged_entries();
}

SubscriberStatus MailboxHost::make_status(const Subscribers::value_type& subscriber) {
  const auto& [name, position] = subscriber;
  return {name, position.acknowledged_number, position.next_number,
          position.connection == ConnectionId{} ? std::nullopt : std::optional{position.connection}};
}

std::optional<SubscriberStatus> MailboxHost::find_subscriber(std::string_view name) const {
  const auto subscriber = subscribers_.find(name);
  return subscriber == subscribers_.end() ? std::nullopt : std::optional{make_status(*subscriber)};
}

std::vector<SubscriberStatus> MailboxHost::list_subscribers() const {
  std::vector<SubscriberStatus> statuses;
  std::ranges::transform(subscribers_, std::back_inserter(statuses), make_status);
  return statuses;
}

// --- Sessions ---

bool MailboxHost::subscribe(const SessionHost& session, std::string_view name,
                            std::optional<std::uint64_t> next_number) {
  const auto subscriber = subscribers_.find(name);
  if (subscriber == subscribers_.end()) return false;
  if (next_number && (*next_number < first_number_ || *next_number > get_next_number())) return false;
  Subscriber& position = subscriber->second;
  if (position.connection == session.connection_id && !next_number) return true;
  if (position.connection != session.connection_id) {
    if (position.connection != ConnectionId{}) account_.end_session(position.connection);
    detach_connection(session.connection_id);
    set_connection(*subscriber, session.connection_id);
  }
  if (next_number) position.acknowledged_number = position.sent_end_number = *next_number;
  position.next_number = position.acknowledged_number;
  position.handle = session.handle;
  position.sent_ranges.clear();
  record_subscriber(*subscriber);
  release_acknowledged_entries();
  return true;
}

std::size_t MailboxHost::deliver_entries(SessionHost& session) {
  Subscribers::value_type* subscriber = find_subscription(session.connection_id);
  if (subscriber == nullptr) return 0;
  if (Subscriber& position = subscriber->second;
      std::exchange(position.handle, session.handle) != session.handle)
    position.sent_ranges = {{position.next_number, get_output_end_offset(session)}};
  if (const std::optional<ConnectionInfo> info = context_.endpoint.get_info(session.handle))
    acknowledge_output(session, info->saved_offset);
  std::size_t count = 0;
  for (; count < kMaxEntryCountPerDelivery && has_unsent_entries(session) &&
         session.runner->get_send_capacity(session) > 0;
       ++count) {
    Subscriber& position = subscriber->second;
    const std::uint64_t number = position.next_number++;
    const bool is_possible_duplicate = number < position.sent_end_number;
    position.sent_end_number = std::max(position.sent_end_number, position.next_number);
    // The handler may release the entry, or change the subscription.
    const Bytes data = entries_[number - first_number_];
    session.session->handle_mailbox_entry({number, data, is_possible_duplicate});
    subscriber = find_subscription(session.connection_id);
    if (subscriber == nullptr) return count + 1;
    std::uint64_t& next_number = subscriber->second.next_number;
    // A close may have rejected the handler's output.
    if (session.state.close_reason) next_number = std::min(next_number, number);
    subscriber->second.sent_ranges.push_back({next_number, get_output_end_offset(session)});
  }
  if (count > 0) {
    record_subscriber(*subscriber);
    session.runner->mark_changed(session);
  }
  if (!subscriber->second.sent_ranges.empty())
    acknowledgement_timer_.set_timeout(kAcknowledgementPollInterval);
  return count;
}

bool MailboxHost::has_unsent_entries(const SessionHost& session) const {
  const Subscribers::value_type* subscriber = find_subscription(session.connection_id);
  return subscriber != nullptr && subscriber->second.next_number < get_next_number() &&
         !session.state.is_finished && !session.state.close_reason;
}

void MailboxHost::acknowledge_output(const SessionHost& session, StreamOffset saved_offset) {
  Subscribers::value_type* subscriber = find_subscription(session.connection_id);
  if (subscriber == nullptr || subscriber->second.handle != session.handle) return;
  Subscriber& position = subscriber->second;
  const std::uint64_t previous_number = position.acknowledged_number;
  for (auto& ranges = position.sent_ranges; !ranges.empty() && ranges.front().end_offset <= saved_offset;
       ranges.pop_front())
    position.acknowledged_number = ranges.front().end_number;
  if (position.acknowledged_number == previous_number) return;
  record_subscriber(*subscriber);
  if (previous_number == first_number_) release_acknowledged_entries();
}

void MailboxHost::poll_acknowledgements() {
  for (const auto& [connection, subscriber] : subscriptions_) {
    const SessionHost* session = context_.sessions.find_host(subscriber->second.handle);
    const std::optional<ConnectionInfo> info = context_.endpoint.get_info(subscriber->second.handle);
    if (session == nullptr || !info) continue;
    acknowledge_output(*session, info->saved_offset);
    if (!subscriber->second.sent_ranges.empty())
      acknowledgement_timer_.set_timeout(kAcknowledgementPollInterval);
  }
}

void MailboxHost::detach_connection(ConnectionId connection) {
  Subscribers::value_type* subscriber = find_subscription(connection);
  if (subscriber == nullptr) return;
  set_connection(*subscriber, {});
  subscriber->second.next_number = subscriber->second.acknowledged_number;
  record_subscriber(*subscriber);
}

// The terminal of a completed stream has every sent entry, even if another node saw its last acknowledgement.
void MailboxHost::end_subscription(ConnectionId connection, CloseCause cause) {
  Subscribers::value_type* subscriber = find_subscription(connection);
  if (subscriber == nullptr) return;
  if (cause == CloseCause::kCompleted)
    subscriber->second.acknowledged_number = subscriber->second.next_number;
  detach_connection(connection);
  release_acknowledged_entries();
}

void MailboxHost::queue_sessions() {
  for (SessionHost* session : context_.sessions.find_hosts(account_.get_name())) {
    if (session->is_activated() && subscriptions_.contains(session->connection_id))
      session->runner->queue_runnable(*session);
  }
}

MailboxHost::Subscribers::value_type* MailboxHost::find_subscription(ConnectionId connection) const {
  const auto subscription = subscriptions_.find(connection);
  return subscription == subscriptions_.end() ? nullptr : subscription->second;
}

void MailboxHost::set_connection(Subscribers::value_type& subscriber, ConnectionId connection) {
  subscriptions_.erase(std::exchange(subscriber.second.connection, connection));
  if (connection != ConnectionId{}) subscriptions_[connection] = &subscriber;
}

// --- The saved state ---

void MailboxHost::release_acknowledged_entries() {
  if (subscribers_.empty()) return;
  std::uint64_t end_number = get_next_number();
  for (const auto& [name, position] : subscribers_)
    end_number = std::min(end_number, position.acknowledged_number);
  if (end_number > first_number_) record_operation(encode_state(MailboxOperation::kRelease, end_number));
}

void MailboxHost::write_subscriber(Bytes& output, const Subscribers::value_type& subscriber) {
  const auto& [name, position] = subscriber;
  StateWriter(output).write_fields(MailboxOperation::kSetSubscriber, name, position.acknowledged_number,
                                   position.next_number, position.sent_end_number, position.connection);
}

void MailboxHost::record_subscriber(const Subscribers::value_type& subscriber) {
  Bytes operation;
  write_subscriber(operation, subscriber);
  account_.add_mailbox_change(operation);
}

void MailboxHost::record_operation(ByteView operation) {
  apply_change(operation);
  account_.add_mailbox_change(operation);
}

Bytes MailboxHost::encode_checkpoint() const {
  Bytes checkpoint = encode_state(MailboxOperation::kRelease, first_number_);
  checkpoint.reserve(size_);
  for (const Bytes& entry : entries_) StateWriter(checkpoint).write_fields(MailboxOperation::kAppend, entry);
  for (const Subscribers::value_type& subscriber : subscribers_) write_subscriber(checkpoint, subscriber);
  return checkpoint;
}

void MailboxHost::apply_change(ByteView change) {
  for (StateReader reader(change); !reader.is_at_end();) {
    const auto operation = reader.read_field<MailboxOperation>();
    if (operation == MailboxOperation::kAppend) {
      size_ += entries_.emplace_back(reader.read_field<Bytes>()).size() + kEntryOverhead;
    } else if (operation == MailboxOperation::kRelease) {
      const auto end_number = reader.read_field<std::uint64_t>();
      for (; first_number_ < end_number && !entries_.empty(); ++first_number_, entries_.pop_front())
        size_ -= entries_.front().size() + kEntryOverhead;
      first_number_ = end_number;
    } else if (operation == MailboxOperation::kSetSubscriber) {
      Subscribers::value_type& subscriber = *subscribers_.try_emplace(reader.read_field<std::string>()).first;
      Subscriber& position = subscriber.second;
      reader.read_fields(position.acknowledged_number, position.next_number, position.sent_end_number);
      set_connection(subscriber, reader.read_field<ConnectionId>());
    } else if (operation == MailboxOperation::kRemoveSubscriber) {
      const auto subscriber = subscribers_.extract(reader.read_field<std::string>());
      if (subscriber) subscriptions_.erase(subscriber.mapped().connection);
    } else {
      throw_invalid_input("the mailbox's state has the unknown operation {}", static_cast<int>(operation));
    }
  }
}

}  // namespace hst::server

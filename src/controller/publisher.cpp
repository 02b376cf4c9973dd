#include "controller/publisher.h"

#include <algorithm>

#include "controller/log_records.h"
#include "controller/record_kinds.h"
#include "controller/span_records.h"
#include "support/errors.h"

namespace hst::controller {
namespace {

// Bounds the time of a page for a client that reads few of the records.
constexpr std::size_t kMaxScannedRecordCount = 20 * kMaxPageRecordCount;

bool is_subscribed(const ClientLink& link, std::string_view key) {
  return !link.get_node_name().empty() ||
         std::ranges::any_of(link.subscription.prefixes,
                             [&](const std::string& prefix) { return key.starts_with(prefix); });
}

}  // namespace

Publisher::~Publisher() {
  for (PendingCommand& command : commands_) timers_.cancel_timer(command.timer);
}

void Publisher::add_subscriber(ClientLink& link) {
  const ConnectionHandle handle = link.channel.get_handle();
  const Version& version = link.subscription.version;
  // After a rebuild it gets every record, deleted ones included, and the store has every key of its view.
  const bool takes_delta = state_.get_view().descends_from(version);
  subscribers_[handle] = {.link = &link, .next_position = {takes_delta ? version.number + 1 : 0, {}}};
  due_handles_.insert(handle);
  node_handles_[link.get_node_name()].push_back(handle);
  revoked_nodes_.erase(link.get_node_name());
}

void Publisher::remove_link(const ClientLink& link) {
  const ConnectionHandle handle = link.channel.get_handle();
  if (subscribers_.erase(handle) > 0) std::erase(node_handles_[link.get_node_name()], handle);
  due_handles_.erase(handle);
  commands_.remove_if([&](PendingCommand& command) {
    if (command.link == &link) timers_.cancel_timer(command.timer);
    return command.link == &link;
  });
  update_commands(link.get_node_name());
}

void Publisher::handle_page_request(const ClientLink& link) {
  const auto entry = subscribers_.find(link.channel.get_handle());
  if (entry == subscribers_.end()) return;
  entry->second.awaits_page_request = false;
  due_handles_.insert(entry->first);
}

void Publisher::handle_confirmation(const ClientLink& link, const ConfirmVersion& confirmation) {
  const auto entry = subscribers_.find(link.channel.get_handle());
  if (entry == subscribers_.end() || confirmation.version.term_id != state_.get_view().version.term_id)
    return;
  entry->second.confirmation = confirmation;
  update_commands(link.get_node_name());
}

void Publisher::handle_lookup(const ClientLink& link, std::vector<std::string> keys) {
  const auto entry = subscribers_.find(link.channel.get_handle());
  if (entry == subscribers_.end()) return;
  if (keys.size() > kMaxPageRecordCount) throw_invalid_input("a lookup has {} keys", keys.size());
  entry->second.lookup_keys = std::move(keys);
  due_handles_.insert(entry->first);
}

void Publisher::mark_verified() {
  is_verified_ = true;
  for (auto& [handle, subscriber] : subscribers_) {
    subscriber.owes_last_page = true;
    due_handles_.insert(due_handles_.end(), handle);
  }
}

void Publisher::send_updates() {
  const std::uint64_t first_number = std::exchange(published_number_, state_.get_view().version.number) + 1;
  if (state_.get_shared_commit_number() >= first_number) {
    for (const auto& [handle, subscriber] : subscribers_) due_handles_.insert(due_handles_.end(), handle);
  } else if (std::vector<std::string_view> names = state_.list_readers_since(first_number); !names.empty()) {
    names.emplace_back();  // The tools.
    for (const std::string_view name : names) {
      if (const auto entry = node_handles_.find(name); entry != node_handles_.end())
        due_handles_.insert(entry->second.begin(), entry->second.end());
    }
  }
  for (const ConnectionHandle handle : std::exchange(due_handles_, {})) {
    send_page(subscribers_.at(handle));
    answer_lookup(subscribers_.at(handle));
  }
}

const ClusterState::CommitOrder& Publisher::get_private_order(const ClientLink& link) const {
  const bool is_tool_with_private_records =
      link.get_node_name().empty() &&
      std::ranges::any_of(link.subscription.prefixes, [](const std::string& prefix) {
        return prefix.empty() || find_private_kind(prefix) != nullptr;
      });
  return is_tool_with_private_records ? state_.get_private_order()
                                      : state_.get_reader_order(link.get_node_name());
}

void Publisher::add_record(const Subscriber& subscriber, std::string_view key, RecordMap& records) const {
  const auto entry = state_.get_view().records.find(key);
  if (entry == state_.get_view().records.end()) return;
  const RecordKind* kind = subscriber.link->get_node_name().empty() ? find_private_kind(key) : nullptr;
  Record& record = records.insert(*entry).first->second;
  if (kind != nullptr && kind->redact_value != nullptr && !record.value.empty())
    record.value = kind->redact_value(record.value);
}

void Publisher::answer_lookup(Subscriber& subscriber) const {
  if (subscriber.lookup_keys.empty()) return;
  FoundRecords answer;
  for (const std::string& key : std::exchange(subscriber.lookup_keys, {})) {
    if (find_private_kind(key) == nullptr) continue;
    const RecordMap& records = state_.get_view().records;
    for (auto entry = records.lower_bound(key);
         entry != records.end() && answer.records.size() < kMaxPageRecordCount &&
         (key.ends_with('/') ? entry->first.starts_with(key) : entry->first == key);
         ++entry) {
      add_record(subscriber, entry->first, answer.records);
    }
  }
  subscriber.link->channel.send_message(answer);
}

std::optional<Incarnation> Publisher::find_passed_log(const Subscriber& subscriber,
                                                      std::string_view key) const {
  const CursorSummary& cursor = subscriber.link->subscription.cursor;
  if (subscriber.has_first_update || cursor.finished_serial == 0 ||
      !(key.starts_with(kLogPrefix) || key.starts_with(kFloorPrefix)))
    return std::nullopt;
  const std::string_view value =
      state_.get_view().get_value(make_key(kLogPrefix, key.substr(key.find('/') + 1)));
  if (value.empty() || decode_log_state(value) != LogState::kFinished ||
      decode_log_serial(value) > cursor.finished_serial)
    return std::nullopt;
  const Incarnation log = decode_log_id(value);
  return cursor.listed_logs.contains(log.get_value()) ? std::nullopt : std::optional{log};
}

// A record that changes between two pages moves behind next_position, so the last page completes a view.
void Publisher::send_page(Subscriber& subscriber) const {
  if (subscriber.awaits_page_request) return;
  const View& view = state_.get_view();
  RecordPage page{.subscription_id = subscriber.link->subscription.id,
                  .version = view.version,
                  .is_verified = is_verified_,
                  .version_tag = view.version_tag};
  const auto find_remainder = [&](const ClusterState::CommitOrder& order) {
    return std::ranges::subrange(
        order.lower_bound({subscriber.next_position.first, subscriber.next_position.second}), order.end());
  };
  auto first = find_remainder(state_.get_shared_order());
  auto second = find_remainder(get_private_order(*subscriber.link));
  for (std::size_t count = 0;; ++count, first.advance(1)) {
    if (first.empty() || (!second.empty() && second.front() < first.front())) std::swap(first, second);
    if (first.empty() || count == kMaxScannedRecordCount || page.records.size() == kMaxPageRecordCount) break;
    const std::string_view key = first.front().second;
    if (!is_subscribed(*subscriber.link, key)) continue;
    if (const std::optional<Incarnation> log = find_passed_log(subscriber, key); !log) {
      add_record(subscriber, key, page.records);
    } else if (key.starts_with(kLogPrefix)) {
      page.passed_logs.push_back(log->get_value());
    }
  }
  page.is_last = first.empty();
  if (page.is_last) {
    subscriber.has_first_update = true;
    subscriber.next_position = {view.version.number + 1, {}};
  } else {
    subscriber.next_position = first.front();
  }
  subscriber.awaits_page_request = !page.is_last;
  if (std::exchange(subscriber.owes_last_page, !page.is_last) || !page.is_last || !page.records.empty())
    subscriber.link->channel.send_message(page);
}

const Publisher::Subscriber* Publisher::find_node(const std::string& name) const {
  const auto entry = node_handles_.find(name);
  return entry == node_handles_.end() || entry->second.empty() ? nullptr
                                                               : &subscribers_.at(entry->second.back());
}

ClientLink* Publisher::find_node_link(const std::string& name) const {
  const Subscriber* node = find_node(name);
  return node == nullptr ? nullptr : node->link;
}

bool Publisher::has_node_confirmed(const std::string& name, std::uint64_t number) const {
  const Subscriber* node = find_node(name);
  return node != nullptr && node->confirmation.version.number >= number;
}

bool Publisher::has_confirmed(const std::string& name, const PendingCommand& command) const {
  return has_node_confirmed(name, command.commit_number) &&
         (find_node(name)->confirmation.is_saved || !command.needs_every_node);
}

void Publisher::report_commit(ClientLink& link, const Command& command) {
  const auto pending =
      commands_.insert(commands_.end(), {.link = &link,
                                         .result = {.id = command.id,
                                                    .is_last = false,
                                                    .override_count = state_.get_override_count(),
                                                    .revocation_count = state_.get_revocation_count()},
                                         .commit_number = state_.get_shared_commit_number(),
                                         .needs_every_node = command.needs_every_node});
  link.channel.send_message(pending->result);
  const auto await_node = [&](const std::string& name) {
    if (state_.find_member(name) != nullptr && !revoked_nodes_.contains(name) &&
        (command.needs_every_node || find_node(name) != nullptr) && !has_confirmed(name, *pending)) {
      pending->awaited_nodes.insert(name);
    }
  };
  if (command.awaited_nodes) {
    std::ranges::for_each(*command.awaited_nodes, await_node);
  } else {
    for (const auto& [name, record] : state_.get_nodes()) await_node(name);
  }
  if (pending->awaited_nodes.empty()) return finish_command(pending);
  pending->timer = timers_.add_timer(timers_.get_time() + command.confirmation_timeout,
                                     [this, pending] { finish_command(pending); });
}

void Publisher::update_commands(const std::string& name) {
  for (auto next = commands_.begin(); next != commands_.end();) {
    const auto command = next++;
    if (has_confirmed(name, *command) || (!command->needs_every_node && find_node(name) == nullptr))
      command->awaited_nodes.erase(name);
    if (command->awaited_nodes.empty()) finish_command(command);
  }
}

void Publisher::finish_command(CommandIterator command) {
  CommandResult& result = command->result;
  for (const auto& [name, record] : state_.get_nodes()) {
    if (record.state == MemberState::kRemoved) continue;
    if (revoked_nodes_.contains(name)) {
      result.revoked_nodes.push_back(name);
    } else if (!has_confirmed(name, *command)) {
      result.unconfirmed_nodes.push_back(name);
    } else if (find_node(name)->confirmation.affected_number >= command->commit_number) {
      result.affected_nodes.push_back(name);
    }
  }
  result.is_last = true;
  command->link->channel.send_message(result);
  timers_.cancel_timer(command->timer);
  commands_.erase(command);
}

}  // namespace hst::controller

#include "controller/publisher.h"

#include <algorithm>

namespace hst::controller {
namespace {

// Bounds the time of a page for a client that reads few of the records.
constexpr std::size_t kMaxScannedRecordCount = 20 * kMaxPageRecordCount;

bool is_subscribed(const ClientLink& link, std::string_view key) {
  if (link.get_node_name().empty()) {
    return std::ranges::any_of(link.subscription.prefixes,
                               [&](const std::string& prefix) { return key.starts_with(prefix); });
  }
  const std::string_view reader = get_sole_reader(key);
  return reader.empty() || reader == link.get_node_name();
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
  if (link.get_node_name().empty()) return;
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

void Publisher::send_updates() {
  if (std::exchange(published_number_, state_.get_shared_commit_number()) !=
      state_.get_shared_commit_number()) {
    for (const auto& [handle, subscriber] : subscribers_) due_handles_.insert(due_handles_.end(), handle);
  }
  for (const ConnectionHandle handle : std::exchange(due_handles_, {})) send_page(subscribers_.at(handle));
}

// A record that changes between two pages moves behind next_position, so the last page completes a view.
void Publisher::send_page(Subscriber& subscriber) const {
  if (subscriber.awaits_page_request) return;
  const View& view = state_.get_view();
  const ClusterState::CommitOrder& order = state_.get_commit_order();
  RecordPage page{.subscription_id = subscriber.link->subscription.id, .version = view.version};
  auto entry = order.lower_bound({subscriber.next_position.first, subscriber.next_position.second});
  for (std::size_t count = 0;
       entry != order.end() && count < kMaxScannedRecordCount && page.records.size() < kMaxPageRecordCount;
       ++count, ++entry) {
    if (is_subscribed(*subscriber.link, entry->second))
      page.records.insert(*view.records.find(entry->second));
  }
  page.is_last = entry == order.end();
  if (page.is_last) {
    subscriber.next_position = {view.version.number + 1, {}};
  } else {
    subscriber.next_position = *entry;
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

bool Publisher::has_confirmed(const std::string& name, const PendingCommand& command) const {
  const Subscriber* node = find_node(name);
  return node != nullptr && node->confirmation.version.number >= command.commit_number &&
         (node->confirmation.is_saved || !command.needs_every_node);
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

#include "accounts/account_locator.h"

namespace hst::replication {
namespace {

// Longer than the interval between a search's rounds.
constexpr Duration kInquiryLifetime = 2 * core::kMaxRepeatInterval;
// All gateways may ask for one account at once.
constexpr Duration kMinClaimInterval = 20ms;
// A claim for a row with a successor can repeat the grant, so it waits until an ordinary move has ended.
constexpr Duration kSuccessorTimeout = 500ms;
// Each search repeats its queries, so many of them can overload the nodes whose answers would end them. The
// others wait, and replace those that have had their time slice.
constexpr std::size_t kMaxRunningSearchCount = 256;
constexpr Duration kSearchSlice = 2s;

}  // namespace

MessageEvent AccountLocator::take_event() {
  MessageEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

void AccountLocator::send_frame(const std::string& node_name, ByteView frame) {
  if (node_name == context_.get_node_name()) return handle_frame(node_name, frame);
  context_.send_message(node_name, MessageFrame{frame});
}

// --- This node's searches ---

void AccountLocator::locate_account(const std::string& account, AccountClaim options, bool creates_account) {
  const auto [entry, is_new] = searches_.try_emplace(account);
  Search& search = entry->second;
  // A repeated call keeps the search's position in the queue, and its progress.
  if (is_new) queue_search(search);
  if (search.deadline != kNever) deadlines_.erase({search.deadline, search.query.id});
  search.query = {account, ++last_query_id_, options.failover_timeout, creates_account};
  search.options = std::move(options);
  if (search.deadline != kNever) start_round(search);
  start_waiting_searches();
}

void AccountLocator::cancel_location(const std::string& account) {
  const auto entry = searches_.find(account);
  if (entry == searches_.end()) return;
  if (entry->second.deadline == kNever) waiting_searches_.erase(entry->second.queue_position);
  deadlines_.erase({entry->second.deadline, entry->second.query.id});
  searches_.erase(entry);
  if (!waiting_searches_.empty()) context_.schedule.request_update();
}

void AccountLocator::queue_search(Search& search) {
  deadlines_.erase({std::exchange(search.deadline, kNever), search.query.id});
  search.queue_position = waiting_searches_.insert(waiting_searches_.end(), &search);
}

void AccountLocator::start_waiting_searches() {
  for (; !waiting_searches_.empty() && deadlines_.size() < kMaxRunningSearchCount;
       waiting_searches_.pop_front()) {
    Search& search = *waiting_searches_.front();
    if (!search.rounds) search.rounds.emplace(claimant_.get_scope(), search.query.account, search.options);
    search.slice_end_time = context_.get_time() + kSearchSlice;
    start_round(search);
  }
}

void AccountLocator::start_round(Search& search) {
  for (const std::string& name : search.rounds->start_round()) context_.send_message(name, search.query);
  set_deadline(search, search.rounds->get_deadline());
}

void AccountLocator::set_deadline(Search& search, TimePoint deadline) {
  deadlines_.erase({std::exchange(search.deadline, deadline), search.query.id});
  deadlines_[{deadline, search.query.id}] = &search;
  context_.schedule.request_update_at(deadline);
}

void AccountLocator::handle_reply(const std::string& sender_name, const LocationReply& reply) {
  const ClaimReply& details = reply.details;
  if (details.owns_partition) claimant_.get_scope().set_partition_owner(details.account, sender_name);
  const auto entry = searches_.find(details.account);
  if (entry == searches_.end() || entry->second.query.id != reply.query_id) return;
  if (reply.is_unregistered || details.result == ClaimResult::kRefused) {
    events_.push_back(AccountLocated{details.account, reply.is_unregistered ? "" : sender_name});
    return cancel_location(details.account);
  }
  Search& search = entry->second;
  if (search.deadline == kNever) return;
  // A move costs the messages one round trip, instead of the interval between rounds.
  if (details.known_epoch > search.known_epoch && !details.holder_names.empty()) {
    search.known_epoch = details.known_epoch;
    context_.send_message(details.holder_names.front(), search.query);
  }
  search.rounds->handle_reply(sender_name, details);
  set_deadline(search, search.rounds->get_deadline());
}

// --- Other nodes' searches ---

// A node that cannot commit would not know that it has lost the account.
bool AccountLocator::is_owner(const std::string& account) const {
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  return ownership && !ownership->release_position && context_.log_owner.can_commit();
}

void AccountLocator::handle_query(const std::string& sender_name, const LocationQuery& query) {
  const std::string& account = query.account;
  LocationReply reply{query.id, {.account = account, .result = ClaimResult::kRefused}};
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  const auto [log, epoch] = holder_.find_newest_row(account);
  if (is_owner(account) && ownership->epoch >= epoch) return context_.send_message(sender_name, reply);

  const TimePoint now = context_.get_time();
  Inquiry& inquiry = inquiries_.try_emplace(account, Inquiry{.start_time = now}).first->second;
  inquiry.query_ids[sender_name] = query.id;
  inquiry.query_time = now;
  const AccountOwner::Ownership* partition = owner_.find_ownership(AccountStore::get_partition_name(account));
  if (ownership && ownership->epoch >= epoch && ownership->release_position) {
    reply.details.result = ClaimResult::kRedirected;
    reply.details.known_epoch = Epoch{ownership->epoch.get_value() + 1};
    const std::string* next_owner = holder_.find_next_owner(account);
    reply.details.holder_names = {next_owner ? *next_owner : context_.get_node_name()};
  } else if (log) {
    describe_row(query, inquiry, *log, epoch, reply.details);
  } else if (partition && !partition->release_position &&
             !partition->registered_accounts->contains(account)) {
    return handle_unregistered_account(sender_name, query, partition->epoch);
  } else {
    reply.details = holder_.serve_without_row({.account = account});
  }
  context_.send_message(sender_name, reply);
}

// This node's own claim fences the row only if its owner is silent, and replaces only an abandoned successor.
void AccountLocator::describe_row(const LocationQuery& query, Inquiry& inquiry, const HeldLog& log,
                                  Epoch epoch, ClaimReply& reply) {
  const Successor* successor = log.get_table().find_row(make_account_key(epoch))->successor.get();
  reply.result = ClaimResult::kPending;
  reply.known_epoch = successor ? successor->epoch : epoch;
  reply.holder_names = successor ? successor->member_names : log.get_generation().list_member_names();
  const TimePoint now = context_.get_time();
  const bool is_serving = context_.peers.get_local_peer().get_health().state == LogNodeState::kServing;
  if (now < inquiry.claim_time + kMinClaimInterval || !(is_serving || log.get_id() == context_.incarnation) ||
      (successor && now < inquiry.start_time + kSuccessorTimeout))
    return;
  inquiry.claim_time = now;
  claimant_.send_single_claim(query.account, context_.get_node_name(), epoch, query.failover_timeout);
}

void AccountLocator::handle_unregistered_account(const std::string& sender_name, const LocationQuery& query,
                                                 Epoch partition_epoch) {
  LocationReply reply{query.id, {.account = query.account, .result = ClaimResult::kPending}};
  reply.details.owns_partition = true;
  context_.send_message(sender_name, reply);
  if (query.creates_account) {
    owner_.try_create_account(query.account, /*successor=*/{});
    return context_.send_message(sender_name, ClaimInvitation{query.account, Epoch{}});
  }
  // Another node may have taken the partition, and have created the account.
  owner_.record_empty_change(partition_epoch);
  reply.is_unregistered = true;
  denials_.push_back({partition_epoch, context_.log_owner.get_end_position(), sender_name, std::move(reply)});
}

void AccountLocator::handle_grant(const std::string& account) {
  if (!inquiries_.contains(account) || !is_owner(account)) return;
  const auto inquiry = inquiries_.extract(account);
  for (const auto& [name, query_id] : inquiry.mapped().query_ids)
    context_.send_message(name,
                          LocationReply{query_id, {.account = account, .result = ClaimResult::kRefused}});
}

void AccountLocator::run_update(bool is_tick) {
  while (!deadlines_.empty() && context_.schedule.poll_deadline(deadlines_.begin()->first.first)) {
    Search& search = *deadlines_.begin()->second;
    if (context_.get_time() >= search.slice_end_time && !waiting_searches_.empty()) {
      queue_search(search);
    } else {
      start_round(search);
    }
  }
  start_waiting_searches();
  for (; !denials_.empty(); denials_.pop_front()) {
    const Denial& denial = denials_.front();
    const std::optional<ChangeOutcome> outcome = owner_.find_outcome(denial.partition_epoch, denial.position);
    if (!outcome) {
      // A commit is applied after this update, and requests no further one.
      context_.schedule.request_update_at(context_.get_time() + PeerTable::kProbeInterval);
      break;
    }
    if (outcome == ChangeOutcome::kCommitted) context_.send_message(denial.node_name, denial.reply);
  }
  if (!is_tick) return;
  std::erase_if(inquiries_, [&](const auto& entry) {
    return context_.get_time() >= entry.second.query_time + kInquiryLifetime;
  });
}

}  // namespace hst::replication

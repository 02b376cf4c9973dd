#include "accounts/account_holder.h"

namespace hst::replication {
namespace {

// An invited claim waits for the freeze of a handoff, and then for the commit of the release.
constexpr Duration kClaimLifetime = 30s;
// A claim that has not been repeated for this long starts no further command.
constexpr Duration kRecentClaimAge = 2 * core::kMaxRepeatInterval;
// Of the grants in one link's backlog. The acknowledgements for the claimant's log wait behind them.
constexpr std::size_t kGrantWindowSize = std::size_t{2} << 20;

ClaimReply make_claim_reply(const Claim& claim, ClaimResult result, Epoch known_epoch = {},
                            std::vector<std::string> holder_names = {}) {
  return {claim.account, claim.successor.epoch, result, known_epoch, std::move(holder_names)};
}

bool is_from_holder(const ClaimReply& reply) {
  return reply.result != ClaimResult::kAbsent && reply.result != ClaimResult::kElsewhere &&
         reply.result != ClaimResult::kPartitionHeld;
}

bool is_same_row(const RowReference& left, const RowReference& right) {
  return left.log == right.log && left.epoch == right.epoch;
}

OwnershipId make_ownership_id(const RowReference& row) { return {kAccountConnection, row.epoch, row.log}; }

// Also fences the row if the owner of `log` has been silent for too long for `failover_timeout`.
DeliveryAnswer query_row(HeldLog& log, const OwnershipKey& key, DeliveryStore::ObservedPositions positions,
                         Duration failover_timeout, const Successor* successor = nullptr) {
  return failover_timeout == kInfiniteFailoverTimeout
             ? log.answer_query(key, positions, QueryKind::kProbe, {})
             : log.answer_query(key, positions, QueryKind::kFenceIfSilent, failover_timeout, successor);
}

}  // namespace

const Claim* AccountHolder::find_claim(const std::string& account, const std::string& claimant_name) const {
  const auto requests = requests_.find(account);
  if (requests == requests_.end()) return nullptr;
  const auto request = requests->second.by_claimant.find(claimant_name);
  return request == requests->second.by_claimant.end() ? nullptr : &request->second.claim;
}

bool AccountHolder::release_account(const std::string& account, const std::string& claimant_name,
                                    bool is_idle) {
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  const Claim* claim = find_claim(account, claimant_name);
  if (!ownership || ownership->release_position || !claim || claim->successor.epoch <= ownership->epoch)
    return false;
  if (is_idle) idle_release_times_[make_ownership_id(claim->successor)] = context_.get_time();
  next_owners_.set_next_owner(account, claimant_name);
  owner_.release_account(account, claim->successor);
  return true;
}

void AccountHolder::refuse_claim(const std::string& account, const std::string& claimant_name) {
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  const Claim* claim = find_claim(account, claimant_name);
  if (!ownership || !claim) return;
  const RowReference row = context_.make_reference(context_.incarnation, ownership->epoch, 0);
  context_.send_message(claimant_name,
                        make_claim_reply(*claim, ClaimResult::kRefused, row.epoch, row.member_names));
}

void AccountHolder::handle_claim(const std::string& sender_name, const Claim& claim) {
  Requests& requests = requests_[claim.account];
  requests.by_claimant[sender_name] = {claim, context_.get_time()};
  const std::optional<ClaimReply> reply = serve_claim(sender_name, claim, requests);
  if (!reply || !is_from_holder(*reply)) requests.by_claimant.erase(sender_name);
  if (requests.by_claimant.empty()) requests_.erase(claim.account);
  // Only a search needs a pending result, which keeps it from asking further nodes.
  if (reply && (reply->result != ClaimResult::kPending || claim.has_sessions))
    context_.send_message(sender_name, *reply);
}

// The epochs of an account increase from each row to its successor.
std::pair<HeldLog*, Epoch> AccountHolder::find_newest_row(const std::string& account) const {
  std::pair<HeldLog*, Epoch> newest;
  for (auto& [id, log] : context_.registry.get_logs()) {
    const Epoch epoch = log.get_table().find_account_epoch(account);
    if (epoch > newest.second) newest = {&log, epoch};
  }
  return newest;
}

std::optional<ClaimReply> AccountHolder::serve_claim(const std::string& claimant_name, const Claim& claim,
                                                     Requests& requests) {
  const auto [log, epoch] = find_newest_row(claim.account);
  const AccountOwner::Ownership* ownership = owner_.find_ownership(claim.account);
  if (ownership && ownership->epoch >= epoch) {
    if (claim.successor.epoch <= ownership->epoch)
      return make_claim_reply(claim, ClaimResult::kStaleEpoch, ownership->epoch);
    if (!ownership->release_position && claimant_name != context_.get_node_name()) {
      context_.events.push_back(
          {claim.account, AccountRequested{claimant_name, claim.has_sessions, claim.keeps_sessions}});
    }
    return make_claim_reply(claim, ClaimResult::kPending);
  }
  if (log) return serve_row(claimant_name, claim, requests, *log, epoch);
  return claim.has_sessions ? serve_without_row(claim) : make_claim_reply(claim, ClaimResult::kAbsent);
}

ClaimReply AccountHolder::serve_without_row(const Claim& claim) {
  const std::string partition = AccountStore::get_partition_name(claim.account);
  const AccountOwner::Ownership* ownership = owner_.find_ownership(partition);
  ClaimReply reply = make_claim_reply(claim, ClaimResult::kElsewhere);
  reply.owns_partition = ownership && !ownership->release_position;
  if (claim.has_sessions && owner_.try_create_account(claim.account, claim.successor)) {
    reply.result = ClaimResult::kPending;
  } else if (const std::string* next_owner = next_owners_.find_next_owner(claim.account)) {
    reply.holder_names = {*next_owner};
  } else if (!reply.owns_partition) {
    const auto [log, epoch] = find_newest_row(partition);
    if (!log) return make_claim_reply(claim, ClaimResult::kAbsent);
    const Successor* successor = log->get_table().find_row(make_account_key(epoch))->successor.get();
    reply.result = ClaimResult::kPartitionHeld;
    reply.holder_names = successor ? successor->member_names : log->get_generation().list_member_names();
  }
  return reply;
}

std::optional<ClaimReply> AccountHolder::serve_row(const std::string& claimant_name, const Claim& claim,
                                                   Requests& requests, HeldLog& log, Epoch epoch) {
  const OwnershipKey key = make_account_key(epoch);
  const OwnershipTable& table = log.get_table();
  const OwnershipRow& row = *table.find_row(key);
  RowReference reference = context_.make_reference(log.get_id(), epoch, table.get_position());
  const Successor* recorded = row.successor.get();
  if (recorded && is_same_row(*recorded, claim.successor)) {
    const auto window = grant_windows_.find(claimant_name);
    if (window != grant_windows_.end() && !poll_capacity(claimant_name, window->second)) {
      window->second.deferred_accounts.insert(claim.account);
      context_.schedule.request_update_at(context_.get_time() + PeerTable::kProbeInterval);
      return make_claim_reply(claim, ClaimResult::kPending);
    }
    send_grant(claimant_name, row, std::move(reference));
    return std::nullopt;
  }
  const Epoch known_epoch = recorded ? recorded->epoch : epoch;
  if (claim.successor.epoch <= known_epoch)
    return make_claim_reply(claim, ClaimResult::kStaleEpoch, known_epoch);
  if (!log.get_group().get_local_slot() || log.may_lack_entries())
    return make_claim_reply(claim, ClaimResult::kRedirected, epoch, reference.member_names);

  if (!table.is_fenced(key)) {
    query_row(log, key, {}, claim.failover_timeout, &claim.successor);
    return make_claim_reply(claim, log.has_proposal(key) ? ClaimResult::kPending : ClaimResult::kRedirected,
                            epoch, reference.member_names);
  }
  if (recorded && !is_same_row(*recorded, requests.examined_successor)) {
    requests.examined_successor = *recorded;
    requests.is_replaceable = false;
  }
  if (recorded && !requests.is_replaceable) {
    std::vector<std::string> names = context_.registry.locate_members(requests.examined_successor);
    ActivationQuery query{claim.account, requests.examined_successor, claim.failover_timeout};
    if (idle_release_times_.contains(make_ownership_id(*recorded)))
      query.failover_timeout = std::min(query.failover_timeout, kDefaultClaimFailoverTimeout);
    for (const std::string& name : names) context_.send_message(name, query);
    names.push_back(context_.get_node_name());
    return make_claim_reply(claim, ClaimResult::kRedirected, known_epoch, std::move(names));
  }
  log.propose_command(ResumeCommand{key, recorded ? recorded->epoch : Epoch{}, claim.successor});
  return make_claim_reply(claim, ClaimResult::kPending);
}

// A grant in a large backlog is not repeated while the link is still sending it, or for a claim that has
// crossed its end. Many small states fill a link like one large state.
void AccountHolder::send_grant(const std::string& claimant_name, const OwnershipRow& row,
                               RowReference reference) {
  const OwnershipId successor = make_ownership_id(*row.successor);
  PeerTable& peers = context_.peers;
  const Peer& claimant = peers.get_peer(claimant_name);
  if (const auto earlier = large_grants_.find(successor); earlier != large_grants_.end()) {
    if (peers.is_in_backlog(claimant, earlier->second.end_position) ||
        !std::exchange(earlier->second.has_skipped_claim, true))
      return;
  }
  Grant grant{successor.epoch, successor.incarnation, decode_account_state(*row.state)};
  grant.state.predecessors.push_back(std::move(reference));
  const SendPosition begin = peers.get_send_position(claimant);
  context_.send_message(claimant_name, grant);
  if (!peers.has_large_backlog(claimant)) return;
  const SendPosition end = peers.get_send_position(claimant);
  large_grants_[successor] = {context_.get_time(), end};
  GrantWindow& window = grant_windows_[claimant_name];
  window.sent_size += window.sent_grants.emplace_back(end, end.offset - begin.offset).second;
}

bool AccountHolder::poll_capacity(const std::string& claimant_name, GrantWindow& window) {
  PeerTable& peers = context_.peers;
  const Peer& claimant = peers.get_peer(claimant_name);
  auto& grants = window.sent_grants;
  for (; !grants.empty() && !peers.is_in_backlog(claimant, grants.front().first); grants.pop_front())
    window.sent_size -= grants.front().second;
  return window.sent_size < kGrantWindowSize;
}

void AccountHolder::send_deferred_grants() {
  for (auto entry = grant_windows_.begin(); entry != grant_windows_.end();) {
    auto& [claimant_name, window] = *entry;
    std::set<std::string>& accounts = window.deferred_accounts;
    while (poll_capacity(claimant_name, window) && !accounts.empty())
      serve_recent_claims(accounts.extract(accounts.begin()).value());
    // No event reports that a backlog has shrunk.
    if (!accounts.empty())
      context_.schedule.request_update_at(context_.get_time() + PeerTable::kProbeInterval);
    entry = window.sent_grants.empty() ? grant_windows_.erase(entry) : std::next(entry);
  }
}

void AccountHolder::serve_recent_claims(const std::string& account) {
  const auto entry = requests_.find(account);
  if (entry == requests_.end()) return;
  const auto [log, epoch] = find_newest_row(account);
  const Successor* recorded =
      log ? log->get_table().find_row(make_account_key(epoch))->successor.get() : nullptr;
  std::erase_if(entry->second.by_claimant, [&](const auto& name_and_request) {
    const auto& [name, request] = name_and_request;
    const bool is_granted = recorded && is_same_row(*recorded, request.claim.successor);
    if (!is_granted && context_.get_time() >= request.receive_time + kRecentClaimAge) return true;
    const std::optional<ClaimReply> reply = serve_claim(name, request.claim, entry->second);
    if (reply && reply->result != ClaimResult::kPending) context_.send_message(name, *reply);
    return !reply;
  });
  if (entry->second.by_claimant.empty()) requests_.erase(entry);
}

void AccountHolder::handle_commit(const OwnershipId& row) {
  if (auto node = retirements_.extract(row))
    handle_request(node.mapped().requester_name, node.mapped().request);
  const HeldLog* log = context_.registry.find_log(row.incarnation);
  if (log && log->get_table().has_account_state(row.epoch))
    serve_recent_claims(std::string{decode_account_name(*log->get_table().find_row(to_key(row))->state)});
}

// A row keeps its state, and its log, until its predecessor is retired. A log without that state therefore
// proves that the row was never activated, or else that the predecessor can accept no other successor.
bool AccountHolder::is_replaceable(const ActivationQuery& query) {
  const Successor& successor = query.successor;
  HeldLog* log = context_.registry.find_log(successor.log);
  if (!log) return context_.registry.has_expired_without_loss(successor.log);
  if (log->get_table().has_account_state(successor.epoch)) return false;
  const bool is_own = successor.log == context_.incarnation;
  const AccountOwner::Ownership* ownership = owner_.find_ownership(query.account);
  if (is_own && ownership && ownership->epoch == successor.epoch) return false;
  const OwnershipKey key = make_account_key(successor.epoch);
  const DeliveryStore::ObservedPositions positions{.first = UINT64_MAX, .last = 0};
  const DeliveryAnswer answer = is_own ? log->answer_query(key, positions, QueryKind::kFence, {})
                                       : query_row(*log, key, positions, query.failover_timeout);
  return answer.state == DeliveryState::kNothing;
}

void AccountHolder::handle_query(const std::string& sender_name, const ActivationQuery& query) {
  // The grant has been lost, or is on its way.
  if (query.successor.log == context_.incarnation &&
      claimant_.has_claim(query.account, query.successor.epoch)) {
    return claimant_.send_single_claim(query.account, sender_name, {});
  }
  ActivationReply reply{query.account, query.successor, is_replaceable(query)};
  update_group(reply.successor, context_.registry.find_group(query.successor.log));
  if (reply.is_replaceable || reply.successor.group_version > query.successor.group_version)
    context_.send_message(sender_name, reply);
}

void AccountHolder::handle_reply(const ActivationReply& reply) {
  const auto entry = requests_.find(reply.account);
  if (entry == requests_.end() || !is_same_row(entry->second.examined_successor, reply.successor)) return;
  Requests& requests = entry->second;
  if (reply.successor.group_version > requests.examined_successor.group_version)
    requests.examined_successor = reply.successor;
  if (reply.is_replaceable && !std::exchange(requests.is_replaceable, true))
    serve_recent_claims(reply.account);
}

void AccountHolder::handle_request(const std::string& sender_name, const RetireRequest& request) {
  const RowReference& row = request.row;
  RetireReply reply{request};
  update_group(reply.request.row, context_.registry.find_group(row.log));
  HeldLog* log = context_.registry.find_log(row.log);
  if (!log) {
    reply.is_retired = context_.registry.is_finished(row.log);
  } else if (!log->get_table().is_sealed() && log->get_table().get_position() < row.first_position) {
    log->request_current_table();
  } else if (!log->get_table().has_account_state(row.epoch)) {
    reply.is_retired = true;
  } else {
    log->propose_command(RetireCommand{make_account_key(row.epoch)});
    retirements_[make_ownership_id(row)] = {sender_name, request, context_.get_time()};
  }
  if (reply.is_retired || reply.request.row.group_version > row.group_version)
    context_.send_message(sender_name, reply);
}

void AccountHolder::remove_expired_requests() {
  const auto has_expired = [&](const auto& entry) {
    return context_.get_time() >= entry.second.receive_time + kClaimLifetime;
  };
  std::erase_if(retirements_, has_expired);
  std::erase_if(idle_release_times_,
                [&](const auto& entry) { return context_.get_time() >= entry.second + kClaimLifetime; });
  std::erase_if(large_grants_, [&](const auto& entry) {
    return context_.get_time() >= entry.second.send_time + kClaimLifetime;
  });
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    std::erase_if(entry->second.by_claimant, has_expired);
    entry = entry->second.by_claimant.empty() ? requests_.erase(entry) : std::next(entry);
  }
}

}  // namespace hst::replication

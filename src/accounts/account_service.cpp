#include "accounts/account_service.h"

#include <fmt/format.h>

#include "hst/events.h"

namespace hst::replication {
namespace {

// An ordinary move has ended long before, so an adoption does not compete with it.
constexpr Duration kAdoptionInterval = 1s;
// The claims of one tick then cost a few milliseconds.
constexpr std::size_t kMaxAdoptionsPerTick = 1024;
// Beyond any move or failover.
constexpr std::chrono::seconds kBlockedSearchAge{10};
constexpr std::size_t kMaxDescribedAccountCount = 8;

std::string describe_accounts(const std::vector<std::string>& accounts) {
  std::string text;
  for (std::size_t index = 0; index < std::min(accounts.size(), kMaxDescribedAccountCount); ++index)
    text += fmt::format("{}{:?}", index == 0 ? "" : ", ", accounts[index]);
  if (accounts.size() > kMaxDescribedAccountCount)
    text += fmt::format(" and {} more", accounts.size() - kMaxDescribedAccountCount);
  return text;
}

}  // namespace

std::optional<AccountEvent> AccountService::poll_event() {
  if (context_.events.empty()) return std::nullopt;
  AccountEvent event = std::move(context_.events.front());
  context_.events.pop_front();
  return event;
}

bool AccountService::probe_node(const std::string& node_name) {
  const Peer& peer = context_.monitor_node(node_name);
  return !context_.peers.is_silent(peer) && peer.get_health().state == LogNodeState::kServing;
}

void AccountService::request_release(const std::string& account, const std::string& owner) {
  context_.send_message(owner, ReleaseRequest{account});
}

// Commits would wait behind the states of many sessions with unsent output. The Server repeats the message.
void AccountService::send_session_end_message(const std::string& account, const SessionEndMessage& message) {
  constexpr std::size_t kMinLargeMessageSize = 4096;
  if (message.data.size() >= kMinLargeMessageSize && message.node_name != context_.get_node_name() &&
      context_.peers.has_large_backlog(context_.peers.get_peer(message.node_name)))
    return;
  context_.send_message(message.node_name, SessionEndFrame{account, message.data});
}

void AccountService::offer_account(const std::string& account, const std::string& target) {
  if (const AccountOwner::Ownership* ownership = owner_.find_ownership(account))
    context_.send_message(target, ClaimInvitation{account, ownership->epoch});
}

void AccountService::handle_message(const std::string& sender_name, ByteView message) {
  std::optional<AccountMessageBody> body = decode_tagged<AccountMessageBody>(message);
  if (!body) return;
  std::visit(
      Overloaded{
          [&](const ClaimInvitation& invitation) {
            if (get_node_state() == LogNodeState::kServing)
              claimant_.send_single_claim(invitation.account, sender_name, invitation.epoch);
          },
          [&](const Claim& claim) {
            bootstrap_.start_rounds();  // This node's own application may have no accounts.
            holder_.handle_claim(sender_name, claim);
          },
          [&](const ReleaseRequest& request) {
            context_.events.push_back(
                {request.account, AccountRequested{.claimant = sender_name, .has_unmovable_sessions = true}});
          },
          [&](SessionEndFrame& frame) {
            context_.events.push_back({frame.account, SessionEndMessage{sender_name, std::move(frame.data)}});
          },
          [&](const ClaimReply& reply) { claimant_.handle_reply(sender_name, reply); },
          [&](Grant& grant) {
            const std::string account = grant.state.account;
            claimant_.handle_grant(std::move(grant));
            locator_.handle_grant(account);
          },
          [&](const LocationQuery& query) { locator_.handle_query(sender_name, query); },
          [&](const LocationReply& reply) { locator_.handle_reply(sender_name, reply); },
          [&](const MessageFrame& frame) { locator_.handle_frame(sender_name, frame.data); },
          [&](const ActivationQuery& query) { holder_.handle_query(sender_name, query); },
          [&](const ActivationReply& reply) { holder_.handle_reply(reply); },
          [&](const RetireRequest& request) { holder_.handle_request(sender_name, request); },
          [&](const RetireReply& reply) { owner_.handle_reply(reply); },
          [&](const BootstrapQuery& query) { bootstrap_.handle_query(sender_name, query); },
          [&](const BootstrapReply& reply) { bootstrap_.handle_reply(sender_name, reply); },
      },
      *body);
}

void AccountService::run_update(bool is_tick) {
  for (const OwnershipId& row : context_.registry.take_account_notices()) handle_commit(row);
  owner_.run_update(is_tick);
  if (is_tick) {
    holder_.remove_expired_requests();
    adopt_fenced_rows();
    adopt_orphaned_rows();
  }
  holder_.send_deferred_grants();
  claimant_.run_update();
  locator_.run_update(is_tick);
  for (; !context_.local_messages.empty(); context_.local_messages.pop_front())
    handle_message(context_.get_node_name(), context_.local_messages.front());
  if (bootstrap_.poll_decision()) owner_.create_partitions();
}

void AccountService::handle_commit(const OwnershipId& row) {
  const HeldLog* log = context_.log_owner.find_log();
  if (log && row.incarnation == log->get_id() && log->get_table().is_fenced(to_key(row))) {
    owner_.handle_fence(row.epoch);
    claimant_.handle_fence(row.epoch);
    fenced_rows_.try_emplace(row.epoch, context_.get_time() + kAdoptionInterval);
  }
  holder_.handle_commit(row);
}

// The claim takes the account back if its successor was abandoned, or its log sealed, before the activation.
void AccountService::adopt_fenced_rows() {
  const HeldLog* log = context_.log_owner.find_log();
  for (auto entry = fenced_rows_.begin(); entry != fenced_rows_.end();) {
    if (!log || !log->get_table().has_account_state(entry->first)) {
      entry = fenced_rows_.erase(entry);
      continue;
    }
    auto& [epoch, claim_time] = *entry++;
    if (context_.get_time() < claim_time) continue;
    claim_time = context_.get_time() + kAdoptionInterval;
    const std::string account{
        decode_account_name(*log->get_table().find_row(make_account_key(epoch))->state)};
    claimant_.send_single_claim(account, context_.get_node_name(), epoch);
  }
}

// An account stays with a silent owner until a session needs it, because the owner may only be paused. A
// partition has no sessions to disturb. The members start in turn, the owner's own node first.
void AccountService::adopt_orphaned_rows() {
  std::map<Incarnation, TimePoint> orphaned_logs;
  for (const auto& [id, log] : context_.registry.get_logs()) {
    const OwnershipTable& table = log.get_table();
    const std::optional<std::size_t> slot = log.get_group().get_local_slot();
    if (table.get_account_rows().empty() || !slot || log.may_lack_entries() ||
        !(table.is_sealed() || log.is_orphaned()))
      continue;
    const std::size_t turn = *slot + (get_node_state() == LogNodeState::kServing ? 0 : kMaxMemberCount);
    const TimePoint start_time = orphaned_logs[id] =
        orphaned_logs_.try_emplace(id, context_.get_time() + turn * Schedule::kTickInterval).first->second;
    if (context_.get_time() < start_time || get_node_state() == LogNodeState::kStopping) continue;
    std::size_t count = 0;
    for (const auto& [account, epoch] : table.get_account_rows()) {
      if (count++ == kMaxAdoptionsPerTick || !(table.is_sealed() || is_partition_name(account))) break;
      claimant_.send_single_claim(account, context_.get_node_name(), epoch);
    }
  }
  orphaned_logs_ = std::move(orphaned_logs);
}

std::vector<std::string> AccountService::describe_blockers() const {
  std::vector<std::string> blockers;
  if (std::optional<std::string> text = bootstrap_.describe_blocker()) blockers.push_back(*std::move(text));
  for (const auto& [id, log] : context_.registry.get_logs()) {
    if (!log.may_lack_entries()) continue;
    std::vector<std::string> accounts;
    for (const auto& [account, epoch] : log.get_table().get_account_rows()) {
      if (!log.get_table().find_row(make_account_key(epoch))->successor) accounts.push_back(account);
    }
    const std::size_t partition_count = std::erase_if(accounts, is_partition_name);
    const std::string prefix = fmt::format("log {:016x} of {} may lack entries, which blocks", id.get_value(),
                                           log.get_generation().get_owner_name());
    if (!accounts.empty()) blockers.push_back(fmt::format("{} {}", prefix, describe_accounts(accounts)));
    if (partition_count > 0) {
      blockers.push_back(fmt::format("{} new accounts in {} of {} partitions", prefix, partition_count,
                                     AccountOwner::kPartitionCount));
    }
  }
  if (const std::vector<std::string> accounts = claimant_.list_searches(kBlockedSearchAge);
      !accounts.empty()) {
    blockers.push_back(fmt::format("sessions on {} have waited over {} s for {}", context_.get_node_name(),
                                   kBlockedSearchAge.count(), describe_accounts(accounts)));
  }
  return blockers;
}

std::size_t AccountService::count_dependent_rows() const {
  std::size_t count = owner_.get_count();
  for (const auto& [id, log] : context_.registry.get_logs()) {
    const bool is_awaited =
        id == context_.incarnation || (log.get_table().is_sealed() && !log.may_lack_entries());
    if (is_awaited) count += log.get_table().get_account_rows().size();
  }
  return count;
}

}  // namespace hst::replication

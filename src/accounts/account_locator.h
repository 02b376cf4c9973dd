// The MessageStore of a ReplicatedLog. It finds the owners of accounts without claiming them
// (docs/internals/messages.md, "Routes").
#pragma once

#include <list>

#include "accounts/account_holder.h"
#include "hst/message_store.h"

namespace hst::replication {

class AccountLocator final : public MessageStore {
 public:
  AccountLocator(AccountContext& context, AccountOwner& owner, AccountClaimant& claimant,
                 AccountHolder& holder)
      : context_(context), owner_(owner), claimant_(claimant), holder_(holder) {}

  void handle_query(const std::string& sender_name, const LocationQuery& query);
  void handle_reply(const std::string& sender_name, const LocationReply& reply);
  void handle_frame(const std::string& sender_name, ByteView frame) {
    events_.push_back(FrameReceived{sender_name, {frame.begin(), frame.end()}});
  }
  // Answers the nodes that have asked for `account`, if this node owns it now.
  void handle_grant(const std::string& account);
  void run_update(bool is_tick);

  bool has_events() const override { return !events_.empty(); }
  MessageEvent take_event() override;
  void send_frame(const std::string& node_name, ByteView frame) override;
  void locate_account(const std::string& account, AccountClaim options, bool creates_account) override;
  void cancel_location(const std::string& account) override;
  void record_message(Epoch account_epoch, ByteView payload) override {
    owner_.record_message(account_epoch, payload);
  }
  void mark_obsolete_state(Epoch account_epoch) override { owner_.mark_obsolete_state(account_epoch); }
  void remove_obsolete_state(Epoch account_epoch) override { owner_.remove_obsolete_state(account_epoch); }

 private:
  struct Search {
    LocationQuery query;
    AccountClaim options;
    std::optional<AccountSearch> rounds;  // From its first round on.
    Epoch known_epoch;
    TimePoint deadline = kNever;  // Its key in `deadlines_`, or kNever while it is in `waiting_searches_`.
    std::list<Search*>::iterator queue_position;
    TimePoint slice_end_time;
  };
  // The recent queries for an account that this node does not own.
  struct Inquiry {
    std::map<std::string, std::uint64_t> query_ids;  // By node name.
    TimePoint start_time;
    TimePoint query_time;
    TimePoint claim_time = TimePoint::min();
  };
  // The partition lacked the account. That answer is current once the batch at `position` has committed.
  struct Denial {
    Epoch partition_epoch;
    std::uint64_t position = 0;
    std::string node_name;
    LocationReply reply;
  };

  bool is_owner(const std::string& account) const;
  void describe_row(const LocationQuery& query, Inquiry& inquiry, const HeldLog& log, Epoch epoch,
                    ClaimReply& reply);
  void handle_unregistered_account(const std::string& sender_name, const LocationQuery& query,
                                   Epoch partition_epoch);
  void queue_search(Search& search);
  void start_waiting_searches();
  void start_round(Search& search);
  void set_deadline(Search& search, TimePoint deadline);

  AccountContext& context_;
  AccountOwner& owner_;
  AccountClaimant& claimant_;
  AccountHolder& holder_;
  std::deque<MessageEvent> events_;
  std::map<std::string, Search> searches_;
  std::map<std::pair<TimePoint, std::uint64_t>, Search*> deadlines_;  // With the ID of the search's query.
  std::list<Search*> waiting_searches_;
  // A process does not repeat the IDs of an earlier one.
  std::uint64_t last_query_id_ = context_.incarnation.get_value() >> 16;
  std::map<std::string, Inquiry> inquiries_;
  std::deque<Denial> denials_;
};

}  // namespace hst::replication

#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "peer/background_pacer.h"
#include "peer/offer_queue.h"
#include "peer/peer_link.h"

namespace hst::core {

// Owns an endpoint's peer links, and routes their messages to the handoffs and the replicated store.
class PeerRouter final : public PeerNetwork {
 public:
  PeerRouter(EndpointContext& context, ConnectionTable& table, BackgroundPacer& background_pacer)
      : context_(context), table_(table), background_pacer_(background_pacer) {}
  ~PeerRouter();

  // See Endpoint.
  void open_target_link(const HandoffTarget& target, bool sends_keepalives);
  void probe_target_link(const HandoffTarget& target);
  PeerLinkState get_link_state(const HandoffTarget& target) const;
  Duration get_silence(const HandoffTarget& target) const;
  void apply_peer_filter();
  void close_expired_links(std::chrono::sys_seconds wall_time);
  // Connects the source of `attempt` with `target`.
  std::unique_ptr<PeerSender> open_sender(const HandoffTarget& target, const ConnectionEpoch& attempt,
                                          ConnectionHandle source);
  // Handles the context's link events and link datagrams, and the offers that have credit.
  void dispatch_pending() {
    if (!context_.links.events.empty() || !context_.link_datagrams.empty()) dispatch_all();
    if (!offers_.is_empty()) start_due_arrivals();
  }
  TimePoint get_deadline() const {
    return offers_.is_empty()
               ? kNever
               : std::min(context_.handoff_credit.get_deadline(), backlog_timer_.get_deadline());
  }

  PeerLinkId open_link(const std::string& name, const SocketAddress& peer_address) override;
  void close_link(PeerLinkId link) override;
  void send_message(PeerLinkId link, ByteView message) override;
  std::size_t get_backlog_size(PeerLinkId link) const override;
  void send_background_message(PeerLinkId link, Bytes message) override;
  std::size_t get_background_backlog_size(PeerLinkId link) const override;
  BackgroundTurn take_background_turn(PeerLinkId link, std::size_t max_size) override;
  Duration get_silence(PeerLinkId link, Duration request_age) const override;

 private:
  struct Peer;
  class Sender;
  struct PeerKey {
    SocketAddress address;
    std::string name;
    auto operator<=>(const PeerKey&) const = default;
  };

  struct EndRequest;

  const std::shared_ptr<Peer>& get_target_peer(const HandoffTarget& target);
  ConnectionHandle connect_link(const std::shared_ptr<Peer>& peer, std::optional<PeerLink>& link);
  void send_end_request(const PeerKey& target, EndRequest request);
  // Returns null if the link has failed.
  PeerLink* find_link(PeerLinkId link) const;
  void probe_dormant_links(const std::string& source_name);
  std::string select_member_name(const PeerIdentity& identity) const;
  ServerConnection& schedule_party(ConnectionHandle handle);

  void dispatch_all();
  void handle_event(const Event& event);
  void dispatch_message(ConnectionHandle link, const std::shared_ptr<Peer>& peer, const PeerMessage& message);
  void queue_offer(OfferQueue::Entry entry);
  void start_due_arrivals();
  void start_arrival(const OfferQueue::Entry& entry);
  // Returns whether it has refused the offer.
  bool refuse_unacceptable_offer(const OfferQueue::Entry& entry);
  std::optional<Reason> check_offer(const OfferMessage& offer) const;
  void handle_link_failure(Peer& peer, const Reason& reason);

  EndpointContext& context_;
  ConnectionTable& table_;
  BackgroundPacer& background_pacer_;
  std::map<PeerKey, std::shared_ptr<Peer>> target_peers_;
  std::map<ConnectionHandle, std::shared_ptr<Peer>> peers_by_link_;
  absl::btree_set<std::pair<std::string, ConnectionHandle>> accepted_links_;  // With their openers' names.
  OfferQueue offers_;
  BacklogTimer backlog_timer_;  // Valid while an offer is queued.
};

}  // namespace hst::core

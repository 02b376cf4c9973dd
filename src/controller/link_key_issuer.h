#pragma once

#include "controller/publisher.h"

namespace hst::controller {

// Gives each node the pre-shared keys of its peer links to all others (docs/internals/wire-format.md,
// "Pre-shared keys"). It stores nothing, and no link waits for it.
class LinkKeyIssuer {
 public:
  // `timers` must outlive the issuer.
  explicit LinkKeyIssuer(server::TimerQueue& timers) : timer_(timers, [this] { send_due_keys(); }) {}

  // `link` must exist until remove_link().
  void add_node(ClientLink& link, const IssuerSecret& secret);
  void remove_link(const ClientLink& link);

 private:
  struct Node {
    ClientLink* link = nullptr;
    LinkKeyParty party;
    std::uint64_t next_number = 0;  // It has the keys for the nodes below this number.
  };

  void send_due_keys();
  // Returns the number of keys sent.
  std::size_t send_page(Node& opener);

  std::map<std::uint64_t, Node> nodes_;  // Numbered in the order of their arrival.
  std::map<ConnectionHandle, std::uint64_t> numbers_;
  std::uint64_t next_number_ = 0;
  std::uint64_t last_served_number_ = 0;
  server::Timer timer_;
};

// Passes the keys to `endpoint`. Throws Error if they are malformed.
void apply_link_keys(const LinkKeyPage& page, Endpoint& endpoint);

}  // namespace hst::controller

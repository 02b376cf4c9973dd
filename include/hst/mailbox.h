// An account's output for terminals that may be offline. See docs/guides/mailbox.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "hst/types.h"

namespace hst {

struct MailboxEntry {
  std::uint64_t sequence_number = 0;  // The mailbox numbers its entries from 1, without gaps.
  ByteView data;
  // An earlier connection of the subscriber was sent this entry, and did not acknowledge it.
  bool is_possible_duplicate = false;
};

struct SubscriberStatus {
  std::string name;
  std::uint64_t first_unacknowledged_number = 0;
  std::uint64_t first_unsent_number = 0;
  std::optional<ConnectionId> connection;  // Of the session that has subscribed and has not ended.
};

// A part of an Account's state: its changes commit, move and fail over with the account's other changes. Each
// subscriber reads every entry, in order, through Session::subscribe(). An entry stays until the mailbox has
// a subscriber and the terminals of all subscribers have acknowledged it.
class Mailbox {
 public:
  static constexpr std::size_t kDefaultMaxSize = std::size_t{1} << 20;
  // Each entry counts this much toward the maximum size, in addition to its data.
  static constexpr std::size_t kEntryOverhead = 32;

  // Returns false and changes nothing if the entry exceeds get_capacity().
  [[nodiscard]] virtual bool try_append(ByteView data) = 0;
  [[nodiscard]] bool try_append(std::string_view text) { return try_append(to_bytes(text)); }
  // The maximum size minus the size of the entries.
  virtual std::size_t get_capacity() const = 0;
  // It is not saved, so call it in Account::handle_activation(). It removes no entry.
  virtual void set_max_size(std::size_t max_size) = 0;

  // A new subscriber starts at get_first_number(). Does nothing if `name` exists.
  virtual void add_subscriber(std::string_view name) = 0;
  // Releases the entries that only `name` needs, and ends its session unless that session's handler is
  // running.
  virtual void remove_subscriber(std::string_view name) = 0;
  virtual std::optional<SubscriberStatus> find_subscriber(std::string_view name) const = 0;
  virtual std::vector<SubscriberStatus> list_subscribers() const = 0;

  // The mailbox has the entries in [get_first_number(), get_next_number()).
  virtual std::uint64_t get_first_number() const = 0;
  virtual std::uint64_t get_next_number() const = 0;

 protected:
  ~Mailbox() = default;
};

}  // namespace hst

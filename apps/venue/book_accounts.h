// The accounts of a scenario with `book_count`: each order passes through a Book before it is answered.
#pragma once

#include <map>

#include "apps/venue/book_messages.h"
#include "hst/server.h"

namespace hst::venue {

// Counts the orders, and answers each with a fill.
class Book final : public IncrementalAccount {
 public:
  // An empty `state` is that of a new account.
  explicit Book(ByteView state);

  void handle_message(std::string_view sender, ByteView message) override;
  void apply_change(ByteView change, std::uint32_t state_version) override;
  Bytes save_state() const override;

 private:
  std::uint64_t order_count_ = 0;
};

// Sends a trader's orders to the books. It keeps each fill until the order's session has taken it, because
// different books answer in any order.
class BookTrader final : public IncrementalAccount {
 public:
  BookTrader(Server& server, ByteView state);

  std::uint64_t get_order_count() const { return order_count_; }
  // Sets ticket.order_number. Returns false and changes nothing if too many orders await their fills.
  bool try_send_order(std::string_view book, BookTicket ticket, ByteView order);
  // The number of fills that take_next_fill() has returned for `connection`.
  std::uint32_t get_answered_count(ConnectionId connection) const;
  // Removes the fill of the connection's first unanswered order, if it has arrived.
  std::optional<BookTicket> take_next_fill(ConnectionId connection);

  void handle_activation() override { wake_sessions(); }
  void handle_session_end(ConnectionId connection, const SessionEnd& end) override;
  void handle_message(std::string_view sender, ByteView message) override;
  void apply_change(ByteView change, std::uint32_t state_version) override;
  Bytes save_state() const override;

 private:
  enum class ChangeKind : std::uint8_t { kStart, kOrder, kFill, kAnswer, kEnd };
  struct ConnectionFills {
    std::uint32_t answered_count = 0;
    std::map<std::uint32_t, BookTicket> fills;  // By order index.
  };

  void make_change(ChangeKind kind, const BookTicket& ticket);
  void wake_sessions() const;

  Server& server_;
  std::uint64_t order_count_ = 0;
  std::uint64_t fill_count_ = 0;
  std::map<ConnectionId, ConnectionFills> connections_;  // From the first order to the session's end.
  Bytes buffer_;
};

}  // namespace hst::venue

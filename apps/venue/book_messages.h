// The messages between a trader's account and a book, in a scenario with `book_count`.
#pragma once

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>

#include "apps/venue/messages.h"
#include "support/little_endian.h"

namespace hst::venue {

// An order message is a BookTicket and the terminal's order. Its fill is that ticket.
struct BookTicket {
  ConnectionId connection;
  std::uint64_t order_number = 0;  // The account's count of orders, this one included.
  std::uint64_t sequence = 0;      // Order::sequence.
  std::uint32_t order_index = 0;   // Reply::order_index.
  std::uint32_t order_size = 0;
  std::uint32_t reply_size = 0;
  std::uint32_t reply_count = 0;

  Order get_order() const { return {order_size, sequence, reply_size, reply_count}; }
};
static_assert(std::has_unique_object_representations_v<BookTicket>);

inline void append_ticket(Bytes& output, const BookTicket& ticket) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof ticket>>(ticket);
  output.insert(output.end(), bytes.begin(), bytes.end());
}

// Reads the start of `message`.
inline std::optional<BookTicket> parse_ticket(ByteView message) {
  std::array<std::uint8_t, sizeof(BookTicket)> bytes{};
  if (message.size() < bytes.size()) return std::nullopt;
  std::ranges::copy(message.first(bytes.size()), bytes.begin());
  return std::bit_cast<BookTicket>(bytes);
}

// A connection's orders go to all books in turn, which batches worst, and lets the history check store one
// range for each connection and book.
inline std::uint32_t select_book(ConnectionId connection, std::uint64_t sequence, std::uint32_t book_count) {
  return static_cast<std::uint32_t>((connection.get_value() % book_count + sequence) % book_count);
}

// No terminal class has an account with a colon.
inline constexpr std::string_view kBookPrefix = "book:";

inline std::string get_book_name(std::uint32_t book) {
  return std::string{kBookPrefix} + std::to_string(book);
}

inline std::optional<std::uint32_t> parse_book_name(std::string_view account) {
  std::uint32_t book = 0;
  if (!account.starts_with(kBookPrefix) ||
      std::from_chars(account.data() + kBookPrefix.size(), account.data() + account.size(), book).ec !=
          std::errc{})
    return std::nullopt;
  return book;
}

}  // namespace hst::venue

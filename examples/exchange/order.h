// The lines that traders send, which are also the messages to a book. See docs/guides/exchange.md.
#pragma once

#include <hst/types.h>

#include <optional>
#include <string>

namespace exchange {

enum class Action : std::uint8_t { kBuy, kSell, kCancel };

struct Order {
  Action action = Action::kBuy;
  std::uint64_t id = 0;  // Chosen by the trader. It is unique among the account's open orders.
  std::uint32_t quantity = 0;
  std::uint32_t price = 0;
  std::string symbol{};

  std::uint64_t get_value() const { return std::uint64_t{quantity} * price; }
};

// Parses "buy|sell ID QUANTITY PRICE [SYMBOL]", with a positive quantity and price, or "cancel ID".
std::optional<Order> parse_order(std::string_view line);
// Both results end with a newline.
std::string format_order(const Order& order);
std::string format_cancellation(const Order& order);

// Removes and returns the part of `text` before the first `delimiter`, or all of it. Drops the delimiter.
std::string_view take_field(std::string_view& text, char delimiter);
// The first line of `input` with its newline. It is empty if that has not arrived.
inline std::string_view get_first_line(hst::ByteView input) {
  return hst::to_text(input).substr(0, hst::to_text(input).find('\n') + 1);
}

// The account of a book is this prefix and the symbol.
inline const std::string kBookPrefix = "book:";

}  // namespace exchange

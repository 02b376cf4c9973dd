// The exchange lists one instrument, and takes limit orders that stay open until they are filled or
// their connection fails.
#pragma once

#include <hst/types.h>

#include <optional>
#include <string>
#include <variant>

namespace exchange {

enum class Side : std::uint8_t { kBuy, kSell };

struct Order {
  Side side = Side::kBuy;
  std::uint64_t id = 0;  // Chosen by the trader, and repeated in each reply.
  std::uint32_t quantity = 0;
  std::uint32_t price = 0;

  std::uint64_t get_value() const { return std::uint64_t{quantity} * price; }
};

// An order that has passed the credit check.
struct AcceptedOrder {
  std::string account;
  hst::ConnectionId connection;
  Order order;
};

// The session has ended without the trader's logoff.
struct Disconnect {
  std::string account;
  hst::ConnectionId connection;
};

using EngineInput = std::variant<AcceptedOrder, Disconnect>;

// One side of a trade, or with a `trade_id` of 0 the cancellation of an order's rest.
struct Fill {
  std::uint64_t order_id = 0;
  std::uint32_t quantity = 0;
  std::uint32_t price = 0;
  std::uint64_t trade_id = 0;
  std::uint32_t limit_price = 0;  // The order's, at which it has reserved credit.
};

// Parses "buy|sell ID QUANTITY PRICE", with a positive quantity and price.
std::optional<Order> parse_order(std::string_view line);
// Both results end with a newline.
std::string format_order(const Order& order);
std::string format_fill(const Fill& fill);

// Removes and returns the part of `text` before the first `delimiter`, or all of it. Drops the delimiter.
std::string_view take_field(std::string_view& text, char delimiter);

}  // namespace exchange

#include "order.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <sstream>

namespace exchange {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

template <typename Integer>
bool read_integer(std::istream& words, Integer& value) {
  std::string word;
  words >> word;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), value);
  return error == std::errc{} && end == word.data() + word.size();
}

}  // namespace

std::optional<Order> parse_order(std::string_view line) {
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  std::istringstream words{std::string{line}};
  std::string word;
  words >> word;
  std::ranges::transform(word, word.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (word != "buy" && word != "sell") return std::nullopt;
  Order order{.side = word == "buy" ? Side::kBuy : Side::kSell};
  if (!read_integer(words, order.id) || !read_integer(words, order.quantity) ||
      !read_integer(words, order.price) || words >> word || order.get_value() == 0)
    return std::nullopt;
  return order;
}

std::string format_order(const Order& order) {
  return fmt::format("{} {} {} {}\n", order.side == Side::kBuy ? "buy" : "sell", order.id, order.quantity,
                     order.price);
}

std::string format_fill(const Fill& fill) {
  if (fill.trade_id == 0) return fmt::format("cancelled {} {}\n", fill.order_id, fill.quantity);
  return fmt::format("fill {} {} {} {}\n", fill.order_id, fill.quantity, fill.price, fill.trade_id);
}

std::string_view take_field(std::string_view& text, char delimiter) {
  const std::string_view field = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

}  // namespace exchange

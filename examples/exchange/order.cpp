#include "order.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <sstream>

namespace exchange {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::array<std::string_view, 3> kActionNames{"buy", "sell", "cancel"};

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
  const auto name = std::ranges::find(kActionNames, word);
  Order order{.action = static_cast<Action>(name - kActionNames.begin())};
  if (name == kActionNames.end() || !read_integer(words, order.id)) return std::nullopt;
  if (order.action != Action::kCancel) {
    if (!read_integer(words, order.quantity) || !read_integer(words, order.price) || order.get_value() == 0)
      return std::nullopt;
    words >> order.symbol;
  }
  return words >> word ? std::nullopt : std::optional{order};
}

std::string format_order(const Order& order) {
  if (order.action == Action::kCancel) return fmt::format("cancel {}\n", order.id);
  return fmt::format("{} {} {} {} {}\n", kActionNames.at(static_cast<std::size_t>(order.action)), order.id,
                     order.quantity, order.price, order.symbol);
}

std::string format_cancellation(const Order& order) {
  return fmt::format("cancelled {} {} {}\n", order.id, order.quantity, order.symbol);
}

std::string_view take_field(std::string_view& text, char delimiter) {
  const std::string_view field = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

}  // namespace exchange

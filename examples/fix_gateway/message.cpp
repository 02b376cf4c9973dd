#include "message.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace fix {
namespace {

constexpr char kSeparator = '\001';
constexpr std::string_view kPrefix = "8=FIX.4.4\0019=";
constexpr std::size_t kMaxHeaderSize = 32;  // Allows a BodyLength with leading zeros.
constexpr std::size_t kTrailerSize = 7;

std::uint32_t parse_integer(std::string_view text) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end())
    throw ProtocolError(fmt::format("expected a 32-bit unsigned integer, found \"{}\"", text));
  return value;
}

std::string encode_trailer(std::string_view preceding_bytes) {
  std::uint8_t checksum = 0;
  for (const char byte : preceding_bytes) checksum += byte;
  return fmt::format("10={:03}{}", checksum, kSeparator);
}

Message parse_body(std::string_view body) {
  Message message;
  while (!body.empty()) {
    const std::string_view field = body.substr(0, body.find(kSeparator));
    const std::size_t tag_size = field.find('=');
    if (field.size() == body.size() || tag_size == std::string_view::npos || tag_size + 1 == field.size())
      throw ProtocolError("a field does not have the form TAG=VALUE<SOH>");
    message.fields.push_back(
        {Tag{parse_integer(field.substr(0, tag_size))}, std::string{field.substr(tag_size + 1)}});
    body.remove_prefix(field.size() + 1);
  }
  return message;
}

}  // namespace

const std::string& Message::get_text(Tag tag) const {
  const auto field = std::ranges::find(fields, tag, &Field::tag);
  if (field == fields.end())
    throw ProtocolError(fmt::format("required tag {} is missing", fmt::underlying(tag)));
  return field->value;
}

std::uint32_t Message::get_integer(Tag tag) const { return parse_integer(get_text(tag)); }

std::optional<Message> take_message(std::string_view& input) {
  if (!input.starts_with(kPrefix.substr(0, input.size())))
    throw ProtocolError("a message must start with BeginString=FIX.4.4 and BodyLength");
  const std::size_t length_end = input.substr(0, kMaxHeaderSize).find(kSeparator, kPrefix.size());
  if (length_end == std::string_view::npos) {
    if (input.size() < kMaxHeaderSize) return std::nullopt;
    throw ProtocolError("BodyLength has too many digits");
  }
  const std::size_t body_size = parse_integer(input.substr(kPrefix.size(), length_end - kPrefix.size()));
  if (body_size > kMaxBodySize)
    throw ProtocolError(fmt::format("BodyLength={} exceeds {}", body_size, kMaxBodySize));
  const std::size_t body_end = length_end + 1 + body_size;
  if (input.size() < body_end + kTrailerSize) return std::nullopt;
  if (input.substr(body_end, kTrailerSize) != encode_trailer(input.substr(0, body_end)))
    throw ProtocolError("CheckSum or BodyLength is incorrect");
  Message message = parse_body(input.substr(length_end + 1, body_size));
  input.remove_prefix(body_end + kTrailerSize);
  return message;
}

std::string encode_message(const Message& message) {
  std::string body;
  for (const auto& [tag, value] : message.fields)
    body += fmt::format("{}={}{}", fmt::underlying(tag), value, kSeparator);
  const std::string bytes = fmt::format("{}{}{}{}", kPrefix, body.size(), kSeparator, body);
  return bytes + encode_trailer(bytes);
}

}  // namespace fix

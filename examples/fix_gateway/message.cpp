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
constexpr const char* kMalformedField =
    "a field does not have the form TAG=VALUE<SOH>, or its length field is incorrect";

// A field whose value may contain any byte, and the field that gives its size.
struct DataField {
  std::uint32_t length_tag;
  std::uint32_t data_tag;
};

// Those from 1184 on were added after FIX 4.4, up to 5.0 SP2. Clients also use later tags in 4.4 messages.
constexpr DataField kDataFields[] = {{90, 91},     {93, 89},     {95, 96},     {212, 213},   {348, 349},
                                     {350, 351},   {352, 353},   {354, 355},   {356, 357},   {358, 359},
                                     {360, 361},   {362, 363},   {364, 365},   {445, 446},   {618, 619},
                                     {621, 622},   {1184, 1185}, {1277, 1278}, {1280, 1281}, {1282, 1283},
                                     {1397, 1398}, {1401, 1402}, {1403, 1404}, {1468, 1469}};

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

Tag take_tag(std::string_view& body) {
  const std::size_t tag_size = body.substr(0, body.find(kSeparator)).find('=');
  if (tag_size == std::string_view::npos) throw ProtocolError(kMalformedField);
  const Tag tag{parse_integer(body.substr(0, tag_size))};
  body.remove_prefix(tag_size + 1);
  return tag;
}

std::string take_value(std::string_view& body, std::size_t size) {
  if (size == 0 || size >= body.size() || body[size] != kSeparator) throw ProtocolError(kMalformedField);
  std::string value{body.substr(0, size)};
  body.remove_prefix(size + 1);
  return value;
}

[[noreturn]] void throw_unpaired_field(const DataField& field) {
  throw ProtocolError(
      fmt::format("length tag {} must immediately precede data tag {}", field.length_tag, field.data_tag));
}

Message parse_body(std::string_view body) {
  Message message;
  while (!body.empty()) {
    const Tag tag = take_tag(body);
    message.fields.push_back({tag, take_value(body, body.find(kSeparator))});
    for (const DataField& field : kDataFields) {
      if (tag == Tag{field.data_tag}) throw_unpaired_field(field);
      if (tag != Tag{field.length_tag}) continue;
      if (body.empty() || take_tag(body) != Tag{field.data_tag}) throw_unpaired_field(field);
      const std::size_t size = parse_integer(message.fields.back().value);
      message.fields.push_back({Tag{field.data_tag}, take_value(body, size)});
    }
  }
  return message;
}

}  // namespace

const std::string& Message::get_text(Tag tag) const {
  if (const auto count = std::ranges::count(fields, tag, &Field::tag); count != 1)
    throw ProtocolError(fmt::format("expected tag {} once, found it {} times", fmt::underlying(tag), count));
  return std::ranges::find(fields, tag, &Field::tag)->value;
}

std::uint32_t Message::get_integer(Tag tag) const { return parse_integer(get_text(tag)); }

bool Message::has_flag(Tag tag) const {
  return std::ranges::any_of(fields,
                             [tag](const Field& field) { return field.tag == tag && field.value == "Y"; });
}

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

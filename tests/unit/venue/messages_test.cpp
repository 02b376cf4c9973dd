#include "apps/venue/messages.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace hst::venue {
namespace {

const AccountHash kAccount = hash_account("alice");

Bytes encode_message(const auto&... arguments) {
  Bytes bytes;
  append_message(bytes, arguments...);
  return bytes;
}

TEST(MessagesTest, OrderHeaderHasTheDocumentedLayout) {
  const Bytes expected{24, 0, 0, 0, 1, 0, 3, 0, 2, 1, 0, 0, 0, 0, 0, 0, 65, 0, 0, 0, 7, 0, 0, 0};
  EXPECT_EQ(encode_message(kAccount, Order{.sequence = 258, .reply_size = 65, .reply_count = 7}), expected);
}

TEST(MessagesTest, MessageIsIncompleteUntilItsLastByte) {
  const Bytes bytes = encode_message(LogonRequest{"token", 2.5, 30, 40});
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(std::holds_alternative<Incomplete>(parse_message(ByteView{bytes}.first(size)).message))
        << size;
  }
  EXPECT_EQ(encode_message(std::get<LogonRequest>(parse_message(bytes).message)), bytes);
}

TEST(MessagesTest, HeaderAloneShowsAValueOutOfRange) {
  const std::pair<const char*, Bytes> test_cases[] = {
      {"large order", encode_message(kAccount, Order{.size = kMaxMessageSize + 1})},
      {"large reply", encode_message(kAccount, Order{.reply_size = kMaxMessageSize + 1})},
      {"small reply", encode_message(kAccount, Order{.reply_size = kHeaderSize - 1})},
      {"large logon", encode_message(LogonRequest{std::string(kMaxLogonRequestSize, 'a')})},
      {"NaN rate", encode_message(LogonRequest{.report_rate = NAN})},
      {"negative rate", encode_message(LogonRequest{.report_rate = -1})},
      {"reversed sizes", encode_message(LogonRequest{.min_report_size = 50, .max_report_size = 40})},
  };
  for (const auto& [name, bytes] : test_cases) {
    EXPECT_TRUE(std::holds_alternative<Malformed>(parse_message(ByteView{bytes}.first(kHeaderSize)).message))
        << name;
  }
}

TEST(MessagesTest, PartsConcatenateToTheMessage) {
  const Reply reply{.size = 61, .sequence = 9, .reply_index = 3};
  for (std::size_t begin = 0; begin <= reply.size; ++begin) {
    for (std::size_t end = begin; end <= reply.size; ++end) {
      Bytes bytes;
      for (const MessagePart part : {MessagePart{0, begin}, {begin, end}, {.begin = end}})
        append_message(bytes, kAccount, reply, part);
      ASSERT_EQ(bytes, encode_message(kAccount, reply)) << begin << ' ' << end;
    }
  }
}

TEST(MessagesTest, BodyDependsOnEveryPartOfItsIdentity) {
  Bytes bytes = encode_message(kAccount, Reply{.size = 45, .sequence = 9});
  const MutableByteView body = MutableByteView{bytes}.subspan(kHeaderSize);
  EXPECT_TRUE(verify_body(kAccount, Reply{.sequence = 9}, body));
  EXPECT_FALSE(verify_body(hash_account("bob"), Reply{.sequence = 9}, body));
  EXPECT_FALSE(verify_body(kAccount, Reply{.sequence = 10}, body));
  EXPECT_FALSE(verify_body(kAccount, Reply{.sequence = 9, .reply_index = 1}, body));
  EXPECT_FALSE(verify_body(kAccount, Report{.sequence = 9}, body));
  for (std::uint8_t& byte : body) {
    ++byte;
    EXPECT_FALSE(verify_body(kAccount, Reply{.sequence = 9}, body));
    --byte;
  }
}

TEST(MessagesTest, MutatedInputNeverYieldsBytesOutsideIt) {
  std::mt19937 random_generator{1};
  const Bytes original = encode_message(kAccount, Order{.size = 40});
  int parsed_count = 0;
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    Bytes bytes = original;
    for (int index = 0; index < 2; ++index) bytes[random_generator() % kHeaderSize] = random_generator() % 64;
    bytes.resize(random_generator() % 80);
    bytes.shrink_to_fit();
    const ParsedMessage parsed = parse_message(bytes);
    if (parsed.size == 0) continue;
    ++parsed_count;
    ASSERT_LE(parsed.size, bytes.size());
    ASSERT_EQ(parsed.body.size() + kHeaderSize, parsed.size);
  }
  EXPECT_GT(parsed_count, 10'000);
}

}  // namespace
}  // namespace hst::venue

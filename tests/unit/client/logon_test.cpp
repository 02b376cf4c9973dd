#include "hst/logon.h"

#include <gtest/gtest.h>

#include <string>

namespace hst {
namespace {

TEST(LogonTest, EncodingIsThatOfVersion1) {
  Bytes bytes;
  append_logon_request(bytes, {.token = "ab"});
  EXPECT_EQ(bytes,
            (Bytes{26, 0, 0, 0, 1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 24, 0, 0, 0, 24, 0, 0, 0, 'a', 'b'}));
  bytes.clear();
  append_logon_reply(bytes, {"no"});
  EXPECT_EQ(bytes,
            (Bytes{26, 0, 0, 0, 1, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 'n', 'o'}));
}

TEST(LogonTest, RequestIsIncompleteUntilItsLastByte) {
  Bytes bytes;
  append_logon_request(bytes, {"token", {1, 2, 3}});
  const std::size_t request_size = bytes.size();
  for (std::size_t size = 0; size < request_size; ++size) {
    EXPECT_TRUE(
        std::holds_alternative<IncompleteMessage>(parse_logon_request(ByteView{bytes}.first(size)).message));
  }
  bytes.push_back('x');
  const auto parsed = parse_logon_request(bytes);
  EXPECT_EQ(parsed.size, request_size);
  EXPECT_EQ(std::get<LogonRequest>(parsed.message).token, "token");
  EXPECT_EQ(std::get<LogonRequest>(parsed.message).parameters, (LogonParameters{1, 2, 3}));
}

TEST(LogonTest, HeaderAloneShowsAMalformedRequest) {
  struct TestCase {
    const char* name;
    std::size_t index;
    std::uint8_t value;
  };
  for (const TestCase& test_case :
       {TestCase{"small size", 0, 23}, {"large size", 1, 16}, {"version", 4, 2}, {"type", 6, 2}}) {
    Bytes bytes;
    append_logon_request(bytes, {});
    bytes[test_case.index] = test_case.value;
    EXPECT_TRUE(std::holds_alternative<MalformedMessage>(parse_logon_request(bytes).message))
        << test_case.name;
  }
}

TEST(LogonTest, EdgeRequestOfAnUnknownKindIsMalformedAndConsumesNothing) {
  Bytes bytes;
  append_logon_request(bytes, {.edge = EdgeLogon{}});
  bytes.back() = 0xff;  // The high byte of the kind.
  const auto parsed = parse_logon_request(bytes);
  EXPECT_TRUE(std::holds_alternative<MalformedMessage>(parsed.message));
  EXPECT_EQ(parsed.size, 0U);
}

TEST(LogonTest, LongRejectionIsTruncatedToAValidReply) {
  Bytes bytes;
  append_logon_reply(bytes, {std::string(2 * kMaxLogonReplySize, 'x')});
  EXPECT_EQ(parse_logon_reply(bytes).size, kMaxLogonReplySize);
}

}  // namespace
}  // namespace hst

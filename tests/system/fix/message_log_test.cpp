#include "tests/system/fix/message_log.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>

namespace hst {
namespace {

// Each word of `description` is the direction ('>' to the venue, '<' from it), the MsgType and any ClOrdID.
MessageLog make_log(const std::string& description) {
  MessageLog log;
  std::map<char, int> message_counts;
  for (const absl::string_view word : absl::StrSplit(description, ' ')) {
    log.push_back(fmt::format("8=FIX.4.4\00135={}\00134={}\00149={}\00111={}\001", word[1],
                              ++message_counts[word[0]], word[0] == '>' ? "TRADER" : "VENUE",
                              std::string{word.substr(2)}));
  }
  return log;
}

TEST(MessageLogTest, ReportsEachViolation) {
  EXPECT_THAT(find_violations(make_log(">A <A >D1 >D2 <81 <0 <82 >5 <5")), testing::IsEmpty());
  const struct {
    const char* name;
    const char* description;
    const char* expected_violation;
  } test_cases[] = {
      {"missing report", ">A <A >D1 >D2 <82 >5 <5", "execution report"},
      {"duplicated report", ">A <A >D1 <81 <81 >5 <5", "execution report"},
      {"reordered reports", ">A <A >D1 >D2 <82 <81 >5 <5", "execution report"},
      {"second logon", ">A <A >A <A >5 <5", "Logon"},
      {"unanswered logout", ">A <A >5", "Logout"},
      {"resend request", ">A <A >2 >5 <5", "TRADER sent MsgType=2"},
      {"reject", ">A <A >3 >5 <5", "TRADER sent MsgType=3"},
      {"sequence reset", ">A <A <4 >5 <5", "VENUE sent MsgType=4"},
  };
  for (const auto& [name, description, expected_violation] : test_cases) {
    EXPECT_THAT(find_violations(make_log(description)),
                testing::ElementsAre(testing::HasSubstr(expected_violation)))
        << name;
  }
}

TEST(MessageLogTest, ReportsSequenceGap) {
  MessageLog log = make_log(">A <A <0 >5 <5");
  log.erase(log.begin() + 2);
  EXPECT_THAT(find_violations(log), testing::ElementsAre(testing::HasSubstr("sequence numbers of VENUE")));
}

TEST(MessageLogTest, CountsOnlyChangesOfGateway) {
  MessageLog log;
  for (const char* gateway : {"a", "a", "b", "b", "a"})
    log.push_back(fmt::format("\00135=8\00158={}\001", gateway));
  EXPECT_EQ(count_gateway_changes(log), 2U);
}

}  // namespace
}  // namespace hst

#include "examples/fix_gateway/session.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <numeric>

#include "hst/state_codec.h"
#include "support/files.h"

namespace fix {
namespace {

using testing::ContainsRegex;

const ReportContext kContext{"gateway-1", "alice", "prefix"};

// In `fields`, '|' stands for SOH.
std::string make_request(std::string_view type, std::int64_t sequence_number, std::string_view fields = {}) {
  const std::string body = fmt::format("35={}|34={}|49=TRADER|56=VENUE|{}", type, sequence_number, fields);
  const std::string bytes =
      absl::StrReplaceAll(fmt::format("8=FIX.4.4|9={}|{}", body.size(), body), {{"|", "\001"}});
  return fmt::format("{}10={:03}\001", bytes, std::accumulate(bytes.begin(), bytes.end(), 0) % 256);
}

std::string make_order(std::int64_t sequence_number) {
  return make_request("D", sequence_number, "11=x|55=ACME|54=1|38=100|");
}

Session create_logged_on_session() {
  Session session;
  session.handle_input(make_request("A", 1, "98=0|108=30|"), kContext);
  return session;
}

TEST(SessionTest, DecodedStateContinuesTheSession) {
  Session session = Session::decode_state(create_logged_on_session().encode_state());
  EXPECT_EQ(session.get_heartbeat_interval(), std::chrono::seconds{30});
  const std::string order = make_order(2);
  for (std::size_t size = 0; size < order.size(); ++size)
    ASSERT_FALSE(session.handle_input(order.substr(0, size), kContext)) << size;
  const Response response = session.handle_input(order + make_order(3), kContext).value();
  EXPECT_EQ(response.consumed_size, order.size());
  EXPECT_TRUE(response.is_order_accepted);
  EXPECT_THAT(response.reply,
              ContainsRegex("35=8.34=2.49=VENUE.56=TRADER.*37=prefix-2.*11=x.1=alice.*58=gateway-1"));
}

TEST(SessionTest, RefusesInvalidState) {
  const auto make_state = [](std::uint8_t phase) {
    return hst::encode_state(std::string{"TRADER"}, phase, 30U, 1U, 1U, 0U);
  };
  hst::Bytes state = make_state(2);
  EXPECT_TRUE(Session::decode_state(state).is_logged_out());
  EXPECT_ANY_THROW(Session::decode_state(make_state(3)));
  EXPECT_ANY_THROW(Session::decode_state(hst::ByteView{state}.first(state.size() - 1)));
  state.push_back(0);
  EXPECT_ANY_THROW(Session::decode_state(state));
}

TEST(SessionTest, LogonMayHaveSeparatorInRawData) {
  Session session;
  EXPECT_THAT(session.handle_input(make_request("A", 1, "98=0|108=30|95=3|96=a|b|"), kContext).value().reply,
              ContainsRegex("35=A"));
}

// The tags come from QuickFIX's headers, so that the test does not repeat the gateway's table.
TEST(SessionTest, ContentOfEveryDataFieldIsOpaque) {
  const std::string types = hst::read_file(QUICKFIX_INCLUDE_DIRECTORY "/quickfix/FixFields.h");
  const std::string numbers = hst::read_file(QUICKFIX_INCLUDE_DIRECTORY "/quickfix/FixFieldNumbers.h");
  const auto find_tag = [&](const std::string& name_prefix) {
    return std::stoi(numbers.substr(numbers.find('=', numbers.find("int " + name_prefix))).substr(1));
  };
  std::vector<std::string> definitions =
      absl::StrSplit(absl::StrReplaceAll(types, {{"XMLDATA", "DATA"}}), "DEFINE_DATA(");
  definitions.erase(definitions.begin());
  ASSERT_GE(definitions.size(), 24U);
  for (const std::string& definition : definitions) {
    const std::string name = definition.substr(0, definition.find(')'));
    const std::string fields =
        fmt::format("{}=6|{}=a|38=9|11=x|55=ACME|54=1|38=100|", find_tag(name + "Len"), find_tag(name + " "));
    EXPECT_THAT(create_logged_on_session().handle_input(make_request("D", 2, fields), kContext).value().reply,
                ContainsRegex("35=8.*151=100"))
        << name;
  }
}

TEST(SessionTest, AnswersOtherInputWithoutAcceptingAnOrder) {
  const struct {
    const char* name;
    std::string input;
    const char* expected_reply;
  } test_cases[] = {
      {"heartbeat", make_request("0", 2), "^$"},
      {"test request", make_request("1", 2, "112=probe|"), "35=0.*112=probe"},
      {"unsupported type", make_request("F", 2), "35=3.*45=2.*MsgType=F"},
      {"order without symbol", make_request("D", 2, "11=x|"), "35=3.*tag 55"},
      {"two quantities", make_request("D", 2, "11=x|55=ACME|54=1|38=9|38=100|"), "35=3.*tag 38"},
      {"negative quantity", make_request("D", 2, "11=x|55=ACME|54=1|38=-1|"), "35=3.*OrderQty=-1"},
      {"zero quantity", make_request("D", 2, "11=x|55=ACME|54=1|38=0.0|"), "35=3.*OrderQty=0.0"},
      {"undefined side", make_request("D", 2, "11=x|55=ACME|54=12|38=1|"), "35=3.*Side=12"},
      {"data without length", make_request("0", 2, "213=a|38=9|"), "35=5.*tag 212.*tag 213"},
      {"length without data", make_request("0", 2, "95=1|"), "35=5.*tag 95.*tag 96"},
      {"field between length and data", make_request("0", 2, "95=1|58=a|96=a|"), "35=5.*tag 95.*tag 96"},
      {"length too small", make_request("0", 2, "95=1|96=ab|"), "35=5.*length field"},
      {"length beyond the body", make_request("0", 2, "95=4294967295|96=a|"), "35=5.*length field"},
      {"sequence gap", make_order(3), "35=2.*7=2.16=0"},
      {"possible duplicate", make_request("D", 1, "43=Y|11=x|55=ACME|54=1|38=1|"), "^$"},
      {"resend request", make_request("2", 2, "7=1|16=0|"), "35=4.34=1.*43=Y.122=.*123=Y.36=2"},
      {"resend request after a gap", make_request("2", 3, "7=1|16=9|"), "35=4.34=1.*36=2.*35=2.34=2"},
      {"resend request for unsent messages", make_request("2", 2, "7=2|16=0|"), "35=3.*BeginSeqNo=2"},
      {"decreasing reset", make_request("4", 9, "36=1|"), "35=3.*NewSeqNo=1"},
      {"empty gap fill", make_request("4", 2, "123=Y|36=2|"), "35=3.*NewSeqNo=2"},
      {"repeated sequence number", make_order(1), "35=5.*expected MsgSeqNum=2, found 1"},
      {"incorrect checksum", absl::StrReplaceAll(make_order(2), {{"ACME", "ACMF"}}), "35=5.*CheckSum"},
      {"other sender", absl::StrReplaceAll(make_order(2), {{"TRADER", "RTADER"}}), "35=5.*SenderCompID"},
      {"field without value", make_request("0", 2, "58=|"), "35=5.*TAG=VALUE"},
      {"oversized message", "8=FIX.4.4\0019=4097\001", "35=5.*exceeds 4096"},
      {"unterminated length", "8=FIX.4.4\0019=" + std::string(40, '0'), "35=5.*too many digits"},
      {"other version", "8=FIX.4.2", "35=5.*BeginString"},
  };
  for (const auto& [name, input, expected_reply] : test_cases) {
    const Response response = create_logged_on_session().handle_input(input, kContext).value();
    EXPECT_FALSE(response.is_order_accepted) << name;
    EXPECT_THAT(response.reply, ContainsRegex(expected_reply)) << name;
    const bool is_fatal = std::string_view{expected_reply}.starts_with("35=5");
    EXPECT_EQ(response.error.empty(), !is_fatal) << name;
    EXPECT_EQ(response.consumed_size, is_fatal ? 0 : input.size()) << name;
  }
}

TEST(SessionTest, RecoveryFromAGapAcceptsEachOrderOnceAcrossHandoffs) {
  const std::string repeated_order = make_request("D", 4, "43=Y|11=x|55=ACME|54=1|38=100|");
  const std::pair<std::string, std::string> steps[] = {
      {make_order(4), "35=2.34=2.*7=2.16=0"},
      {make_request("0", 5), "^$"},
      {make_request("4", 2, "43=Y|123=Y|36=4|"), "^$"},
      {repeated_order, "35=8.34=3"},
      {repeated_order, "^$"},
      {make_request("4", 1, "36=20|"), "^$"},
      {make_order(20), "35=8.34=4"},
      {make_order(22), "35=2.34=5.*7=21"},
  };
  Session session = create_logged_on_session();
  for (const auto& [input, expected_reply] : steps) {
    session = Session::decode_state(session.encode_state());
    const Response response = session.handle_input(input, kContext).value();
    EXPECT_THAT(response.reply, ContainsRegex(expected_reply)) << input;
    EXPECT_EQ(response.is_order_accepted, expected_reply.starts_with("35=8")) << input;
  }
}

TEST(SessionTest, GapInsideAResendIsRequestedOnce) {
  Session session = create_logged_on_session();
  const auto send_order = [&](int number) {
    return session.handle_input(make_order(number), kContext).value().reply;
  };
  EXPECT_THAT(send_order(4), ContainsRegex("35=2.*7=2.16=0"));
  EXPECT_THAT(send_order(2), ContainsRegex("35=8"));
  EXPECT_THAT(send_order(4), ContainsRegex("35=2.*7=3.16=0"));
  EXPECT_EQ(send_order(5), "");
}

TEST(SessionTest, LogonCannotContinueAnEarlierSession) {
  EXPECT_THAT(Session{}.handle_input(make_request("A", 7, "98=0|108=30|"), kContext).value().reply,
              ContainsRegex("35=5.*expected MsgSeqNum=1, found 7"));
}

// Each call is one message, after which the history is updated as by the gateway.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    send_request(make_request("A", 1, "98=0|108=30|"));
    send_request(make_order(2));
    session = {};
  }

  std::string send_request(const std::string& request) {
    const Response response =
        session.handle_input(request, {"gateway-1", "alice", "prefix", &history}).value();
    history.advance_numbers(session.get_next_incoming_number(), session.get_next_outgoing_number(),
                            response.is_order_accepted ? response.reply : "");
    return response.reply;
  }

  SessionHistory history;
  Session session;
};

TEST_F(HistoryTest, ReconnectRecoversLostOrdersAndReports) {
  EXPECT_THAT(send_request(make_request("A", 4, "98=0|108=30|")),
              ContainsRegex("35=A.34=3.*35=2.34=4.*7=3.16=0"));
  EXPECT_THAT(send_request(make_request("2", 5, "7=2|16=0|")),
              ContainsRegex("35=8.34=2.*43=Y.*11=x.*35=4.34=3.*36=5"));
  EXPECT_EQ(send_request(make_request("D", 2, "43=Y|11=x|55=ACME|54=1|38=1|")), "");
  EXPECT_THAT(send_request(make_request("D", 3, "43=Y|11=y|55=ACME|54=1|38=1|")),
              ContainsRegex("35=8.34=5.*11=y"));
}

TEST_F(HistoryTest, LowerNumberNeedsTheResetFlag) {
  EXPECT_THAT(send_request(make_request("A", 1, "98=0|108=30|")),
              ContainsRegex("35=5.*expected MsgSeqNum=3"));
  session = {};
  EXPECT_THAT(send_request(make_request("A", 1, "98=0|108=30|141=Y|")), ContainsRegex("35=A.34=1."));
  EXPECT_TRUE(history.reports.empty());
}

TEST_F(HistoryTest, EvictedReportIsNotReplacedWithAGapFill) {
  std::int64_t number = 3;
  send_request(make_request("A", number++, "98=0|108=30|"));
  for (std::size_t index = 0; index < SessionHistory::kMaxReportCount; ++index)
    send_request(make_order(number++));
  EXPECT_THAT(send_request(make_request("2", number, "7=2|16=0|")),
              ContainsRegex("35=5.*MsgSeqNum=2 are no longer"));
}

TEST(SessionTest, AcceptsNoOrderBeforeLogonOrAfterLogout) {
  Session session;
  EXPECT_THAT(session.handle_input(make_order(1), kContext).value().reply,
              ContainsRegex("35=5.*must be a Logon"));
  session = Session::decode_state(session.encode_state());
  const Response response = session.handle_input(make_order(2), kContext).value();
  EXPECT_FALSE(response.is_order_accepted);
  EXPECT_EQ(response.reply, "");
  EXPECT_EQ(response.consumed_size, 0U);
}

TEST(SessionTest, SequenceNumberDoesNotWrap) {
  Session session = create_logged_on_session();
  session.handle_input(make_request("4", 2, "36=4294967294|"), kContext);
  EXPECT_TRUE(session.handle_input(make_order(UINT32_MAX - 1), kContext).value().is_order_accepted);
  const Response response = session.handle_input(make_order(UINT32_MAX), kContext).value();
  EXPECT_FALSE(response.is_order_accepted);
  EXPECT_THAT(response.reply, ContainsRegex("35=5.*MsgSeqNum=4294967295 exceeds"));
  EXPECT_TRUE(session.is_logged_out());
}

}  // namespace
}  // namespace fix

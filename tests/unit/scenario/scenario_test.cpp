#include "loadtest/scenario/scenario.h"

#include <gmock/gmock.h>

#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst::scenario {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::VariantWith;

// Appended text starts on line 7, in the table of the class "retail".
constexpr std::string_view kPreamble = R"(duration = "20s"
admission_count = 2
gateway_count = 4
[[terminals]]
name = "retail"
count = 10
)";

Scenario load_text(const std::string& text) {
  const TemporaryDirectory directory;
  return load_scenario(directory.write_file("test.toml", text), [](const Scenario&) {
    return std::vector<std::string>{"passed", "orders.lost", "orders.rate", "handoffs.duration_ms.max"};
  });
}

Scenario load_with_preamble(const std::string& text) { return load_text(std::string{kPreamble} + text); }

// The event is on line 1.
Scenario load_with_events(const std::string& events) {
  return load_text("events = [" + events + "]\n" + std::string{kPreamble});
}

Action load_action(const std::string& keys) {
  return load_with_events("{at='5s', " + keys + "}").events.at(0).action;
}

TEST(ScenarioTest, ParsesEveryTerminalKey) {
  const Scenario scenario = load_with_preamble(R"([[terminals]]
name = "fast"
count = 4
order_rate = 2000
zipf_exponent = 1.5
rate_cap = 600
batch_size = 3
request_size = [48, "1KiB"]
reply_size = 100
report_rate = 7.5
report_size = "64KiB"
split_write_fraction = 0.25
connect_at = ["1s", "2s"]
pipelined_order_count = 5
invalid_token_fraction = 0.5
reconnect = false
)");
  const TerminalClass& actual = scenario.classes.at(1);
  EXPECT_THAT(std::tie(actual.order_rate, actual.zipf_exponent, actual.rate_cap, actual.batch_size,
                       actual.report_rate),
              FieldsAre(2000, 1.5, 600, 3, 7.5));
  EXPECT_THAT(actual.request_size, FieldsAre(48, 1024));
  EXPECT_THAT(actual.reply_size, FieldsAre(100, 100));
  EXPECT_THAT(actual.report_size, FieldsAre(65536, 65536));
  EXPECT_EQ(actual.split_write_fraction, 0.25);
  EXPECT_THAT(std::tie(actual.connect_at, actual.pipelined_order_count, actual.invalid_token_fraction,
                       actual.reconnect),
              FieldsAre(Range<Duration>{1s, 2s}, 5, 0.5, false));
  EXPECT_EQ(scenario.get_terminal_count(), 14);
  EXPECT_EQ(scenario.get_account_name(9), "retail.9");
  EXPECT_EQ(scenario.get_account_name(10), "fast.0");
  EXPECT_EQ(get_class_name("fast.0"), "fast");
}

TEST(ScenarioTest, ParsesEveryLinkKey) {
  const Scenario scenario = load_with_preamble(R"([terminals.link]
rtt = ["0.3ms", "13ms"]
jitter = "1ms"
loss = 0.3
burst_loss = { loss = 1, duration = "20ms", interval = "1s" }
duplication = 0.1
duplicate_delay = "2ms"
reordering = 0.2
reorder_delay = ["3ms", "4ms"]
mtu = 1400
bandwidth = "100Mbit/s"
queue_size = "64KiB"
nat = "symmetric"
nat_timeout = "10s"
)");
  const Link expected{{300us, 13ms}, 1ms, 0.3,   {1, 20ms, 1s},   0.1, {2ms, 2ms}, 0.2, {3ms, 4ms},
                      1400,          1e8, 65536, Nat::kSymmetric, 10s};
  EXPECT_EQ(scenario.classes.at(0).link, expected);
}

TEST(ScenarioTest, ParsesNodeEvents) {
  EXPECT_THAT(
      load_action(
          "action='drain', nodes='gateway-[0-1]', targets=['gateway-3'], duration='2s', restart_after='1s'"),
      VariantWith<Drain>(FieldsAre(NodeSet{2, 3}, NodeSet{5}, 2s, Duration{1s})));
  EXPECT_THAT(load_action("action='undrain', nodes=['gateway-1', 'admission-1']"),
              VariantWith<Undrain>(FieldsAre(NodeSet{1, 3}, NodeSet{}, 0s)));
  EXPECT_THAT(load_action("action='move', class='retail', rate=50, hop_count=2"),
              VariantWith<Move>(FieldsAre(VariantWith<ClassIndex>(0), 50, std::nullopt, 15s, NodeSet{}, 2)));
  EXPECT_THAT(
      load_action("action='move', nodes='gateway-0', fraction=0.5, targets='gateway-1'"),
      VariantWith<Move>(FieldsAre(VariantWith<NodeSet>(NodeSet{2}), std::nullopt, 0.5, 0s, NodeSet{3}, 1)));
  EXPECT_THAT(load_action("action='kill', nodes='admission-0'"), VariantWith<Kill>(FieldsAre(NodeSet{0})));
  EXPECT_THAT(load_action("action='restart', nodes='gateway-0', disk='stale'"),
              VariantWith<Restart>(FieldsAre(NodeSet{2}, Disk::kStale)));
  EXPECT_THAT(load_action("action='pause', nodes='gateway-0', duration='15s'"),
              VariantWith<Pause>(FieldsAre(NodeSet{2}, 15s)));
  EXPECT_THAT(load_action("action='refuse_handoffs', nodes='gateway-0', duration='1s'"),
              VariantWith<RefuseHandoffs>(FieldsAre(NodeSet{2}, 1s)));
  EXPECT_THAT(load_action("action='pause_reader', nodes='gateway-0', duration='1s'"),
              VariantWith<PauseReader>(FieldsAre(VariantWith<NodeSet>(NodeSet{2}), 1s)));
}

TEST(ScenarioTest, ParsesLinkAndTerminalEvents) {
  EXPECT_THAT(load_action("action='cut', from='retail', to='gateway-0', duration='1s', one_way=true"),
              VariantWith<Cut>(FieldsAre(VariantWith<ClassIndex>(0), VariantWith<NodeSet>(NodeSet{2}), 1s,
                                         true, testing::IsEmpty(), testing::IsEmpty())));
  EXPECT_THAT(load_action("action='set_rate', class='retail', order_rate=9, duration='1s'"),
              VariantWith<SetRate>(FieldsAre(0, 9, 1s)));
  EXPECT_THAT(load_action("action='burst', class='retail', order_count=9, duration='1s', reply_count=4"),
              VariantWith<Burst>(FieldsAre(0, 9, 1s, 4)));
  EXPECT_THAT(load_action("action='rebind', class='retail', fraction=0.5"),
              VariantWith<Rebind>(FieldsAre(0, 0.5)));
  EXPECT_THAT(load_action("action='disconnect', class='retail', graceful=true"),
              VariantWith<Disconnect>(FieldsAre(0, 1, true)));
}

TEST(ScenarioTest, ParsesFailoverKeysAndEvents) {
  EXPECT_EQ(load_with_preamble("").classes[0].failover_timeout, std::nullopt);
  EXPECT_EQ(load_with_preamble("failover_timeout = '100ms'").classes[0].failover_timeout, 100ms);
  EXPECT_THAT(load_action("action='slow_disk', nodes='gateway-0', sync_delay='1s', duration='3s'"),
              VariantWith<SlowDisk>(FieldsAre(NodeSet{2}, 1s, 3s)));
  EXPECT_THAT(load_action("action='limit_cpu', nodes='gateway-0', cores=0.1, duration='3s'"),
              VariantWith<LimitCpu>(FieldsAre(NodeSet{2}, 0.1, std::nullopt, 3s)));
  EXPECT_THAT(load_action("action='clone', nodes='gateway-0', duration='3s'"),
              VariantWith<Clone>(FieldsAre(NodeSet{2}, 3s)));
  EXPECT_THAT(load_action("action='pause', class='retail', fraction=0.5, duration='3s'"),
              VariantWith<PauseTerminals>(FieldsAre(0, 0.5, 3s)));
}

TEST(ScenarioTest, RejectsOverlappingClones) {
  const auto load_clones = [](const std::string& second_time) {
    load_with_events("{at='1s', action='clone', nodes='gateway-0', duration='3s'}, {at='" + second_time +
                     "', action='clone', nodes='gateway-[0-1]', duration='3s'}");
  };
  EXPECT_NO_THROW(load_clones("5s"));
  EXPECT_THAT([&] { load_clones("2s"); }, testing::ThrowsMessage<Error>(HasSubstr("events[1].nodes")));
}

TEST(ScenarioTest, PassesSettingsToAnotherServerProgram) {
  const std::string tables = "[node]\nprogram = './gateway'\n[application.limits]\ncredit = 5\n";
  const Scenario scenario = load_with_preamble(tables);
  EXPECT_TRUE(scenario.program.is_absolute());
  EXPECT_THAT(scenario.application_settings, HasSubstr("[application.limits]\ncredit = 5"));
  const auto load_chain = [&] {
    load_with_preamble(tables +
                       "[[events]]\nat='1s'\naction='move'\nclass='retail'\nfraction=1\nhop_count=2");
  };
  EXPECT_THAT(load_chain, testing::ThrowsMessage<Error>(HasSubstr("events[0].action: with node.program")));
}

TEST(ScenarioTest, BooksRequireAccountStateAndAGatewayForTerminals) {
  const auto load_books = [](const std::string& keys) {
    return load_text(keys + "\n" + std::string{kPreamble});
  };
  EXPECT_EQ(load_books("book_count = 3\nnode.account_state = true").book_count, 3);
  EXPECT_THAT([&] { load_books("book_count = 3"); },
              testing::ThrowsMessage<Error>(HasSubstr("requires node.account_state")));
  EXPECT_THAT([&] { load_books("book_count = 100\nbook_node_count = 100\nnode.account_state = true"); },
              testing::ThrowsMessage<Error>(HasSubstr("book_node_count")));
}

TEST(ScenarioTest, SortsEventsByTimeAndLabelsThem) {
  const Scenario scenario = load_with_events(R"(
      {at='2s', action='cut', from='retail', to='gateway-[0-1]', duration='1s'},
      {at='1s', action='kill', nodes='gateway-0'},
      {at='1s', action='restart', nodes='gateway-0'})");
  std::vector<std::string> labels;
  for (const Event& event : scenario.events) labels.push_back(event.label);
  EXPECT_THAT(labels, ElementsAre("kill gateway-0", "restart gateway-0", "cut retail to gateway-[0-1]"));
}

TEST(ScenarioTest, RestoresOverlappingLinkUpdates) {
  const Scenario scenario = load_with_events(R"(
      {at='1s', action='set_link', class='retail', link={loss=0.1, jitter='1ms'}, duration='3s'},
      {at='2s', action='set_link', class='retail', link={loss=0.2}, duration='4s'},
      {at='3s', action='set_link', link={loss=0.9}})");
  const std::vector<LinkPeriod> periods = get_link_periods(scenario, 0);
  EXPECT_EQ(find_link(periods, -1h), Link{});
  EXPECT_EQ(find_link(periods, 1s), (Link{.jitter = 1ms, .loss = 0.1}));
  EXPECT_EQ(find_link(periods, 3s), (Link{.jitter = 1ms, .loss = 0.2}));
  EXPECT_EQ(find_link(periods, 4s), Link{.loss = 0.2});
  EXPECT_EQ(find_link(periods, 6s), Link{});
  EXPECT_EQ(find_link(get_link_periods(scenario, std::nullopt), 1h), Link{.loss = 0.9});
}

TEST(ScenarioTest, SpreadsBaseRttsOverTheRange) {
  const Link link{.rtt = {10ms, 20ms}};
  std::array<int, 10> counts{};
  for (std::uint32_t index = 0; index < 1000; ++index) ++counts.at(get_base_rtt(link, 7, index) / 1ms - 10);
  for (const int count : counts) EXPECT_NEAR(count, 100, 5);
}

TEST(ScenarioTest, ParsesEachFormOfExpectation) {
  const Scenario scenario = load_with_preamble(R"([expect]
passed = true
"orders.lost" = 0
"orders.rate" = { min = 1, max = 2.5 }
handoffs.duration_ms.max = { max = 2000 }
)");
  EXPECT_THAT(scenario.expectations, ElementsAre(FieldsAre("passed", 1, 1), FieldsAre("orders.lost", 0, 0),
                                                 FieldsAre("orders.rate", 1, 2.5),
                                                 FieldsAre("handoffs.duration_ms.max", std::nullopt, 2000)));
}

TEST(ScenarioTest, AcceptsByteOrderMarkCrlfAndUpperCaseUnits) {
  const Scenario scenario = load_text(
      "\xEF\xBB\xBF"
      "duration = '2 S'\r\n\r\n[[terminals]]\r\nname = 'a'\r\ncount = 1\r\nreply_size = '1KIB'");
  EXPECT_EQ(scenario.duration, 2s);
  EXPECT_EQ(scenario.classes.at(0).reply_size.max, 1024);
}

TEST(ScenarioTest, AcceptsAnUpperCaseAction) {
  EXPECT_EQ(load_text("duration = '2s'\nterminals = [{name = 'a', count = 1}]\n"
                      "events = [{at = '1s', action = 'DRAIN', nodes = 'gateway-0'}]")
                .events.size(),
            1);
}

TEST(ScenarioTest, RejectsMessagesThatExceedTheReceiveBuffer) {
  EXPECT_THAT(
      [] {
        load_text(
            "duration = '2s'\nnode = {receive_buffer_size = '64KiB'}\n"
            "terminals = [{name = 'a', count = 1, reply_size = '65KiB'}]");
      },
      testing::ThrowsMessage<Error>(HasSubstr("reply_size: must be at most")));
}

struct ErrorCase {
  const char* text;
  const char* expected_location;
  const char* expected_problem;
};

void expect_error(const ErrorCase& error_case, const std::function<void()>& operation) {
  SCOPED_TRACE(error_case.text);
  EXPECT_THAT(get_error_message(operation),
              testing::AllOf(HasSubstr(std::string{"test.toml:"} + error_case.expected_location),
                             HasSubstr(error_case.expected_problem)));
}

TEST(ScenarioTest, NamesFileLineAndKeyOfInvalidValues) {
  const ErrorCase error_cases[] = {
      {"order_rat = 1", "7: terminals[0].order_rat", "order_rate"},
      {"order_rate = -1", "7: terminals[0].order_rate", "-1"},
      {"order_rate = nan", "7: terminals[0].order_rate", "nan"},
      {"rate_cap = 5\norder_rate = 51", "8: terminals[0].order_rate", "10 x 5"},
      {"request_size = [200, 100]", "7: terminals[0].request_size", "must not exceed"},
      {"request_size = [100]", "7: terminals[0].request_size", "pair"},
      {"request_size = 8", "7: terminals[0].request_size", "24"},
      {"reply_size = '2MiB'", "7: terminals[0].reply_size", "1MiB"},
      {"connect_at = ['0s', '21s']", "7: terminals[0].connect_at", "20s"},
      {"link = { loss = 30 }", "7: terminals[0].link.loss", "30"},
      {"link = { rtt = 30 }", "7: terminals[0].link.rtt", "duration"},
      {"link = { mtu = 576 }", "7: terminals[0].link.mtu", "1228"},
      {"link = { nat = 'full' }", "7: terminals[0].link.nat", "symmetric"},
      {"[server_link]\nnat = 'symmetric'", "8: server_link.nat", "terminal links"},
      {"[[terminals]]\nname = 'retail'\ncount = 1", "8: terminals[1].name", "already"},
      {"[[terminals]]\nname = 'a.b'\ncount = 1", "8: terminals[1].name", "letters"},
      {"[[terminals]]\nname = 'gateway-0'\ncount = 1", "8: terminals[1].name", "reserved"},
      {"[[terminals]]\nname = 'b'", "7: terminals[1]", "count"},
      {"[node]\nliveness_timeot = '1s'", "8: node.liveness_timeot", "liveness_timeout"},
      {"[node]\napplication = 'echo'", "8: node.application", "orders"},
      {"[expect]\n'orders.lots' = { max = 0 }", "8: expect.", "orders.lost"},
      {"[expect]\n'orders.lost' = { maximum = 0 }", "8: expect.", "max"},
      {"[expect]\n'orders.lost' = { min = 2, max = 1 }", "8: expect.", "must not exceed"},
  };
  for (const ErrorCase& error_case : error_cases)
    expect_error(error_case, [&] { load_with_preamble(error_case.text); });
}

TEST(ScenarioTest, RejectsImpossibleEvents) {
  const ErrorCase error_cases[] = {
      {"action='explode'", "1: events[0].action", "drain"},
      {"action='kill', nodes='gateway-[0-4]'", "1: events[0].nodes", "\"gateway-4\""},
      {"action='kill', nodes='admission-2'", "1: events[0].nodes", "admission-[0-1]"},
      {"action='kill', nodes=[]", "1: events[0].nodes", "at least one"},
      {"action='kill', nodes='gateway-0', duration='1s'", "1: events[0].duration", "unknown key"},
      {"action='pause', nodes='gateway-0'", "1: events[0]", "duration"},
      {"action='drain', nodes='gateway-0', targets='gateway-0'", "1: events[0].targets", "drained"},
      {"action='drain', nodes='gateway-0', targets='admission-0'", "1: events[0].targets", "not a gateway"},
      {"action='move', class='retail'", "1: events[0]", "exactly one"},
      {"action='move', class='retail', rate=1, fraction=1", "1: events[0].fraction", "exactly one"},
      {"action='rebind', class='retial'", "1: events[0].class", "retail"},
      {"action='cut', from='retail', to='retail', duration='1s'", "1: events[0].to", "no link"},
  };
  for (const ErrorCase& error_case : error_cases)
    expect_error(error_case, [&] { load_action(error_case.text); });
  expect_error({"late event", "1: events[0].at", "20s"},
               [] { load_with_events("{at='21s', action='kill', nodes='gateway-0'}"); });
}

}  // namespace
}  // namespace hst::scenario

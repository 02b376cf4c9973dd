#include "controller/span_keeper.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "controller/log_records.h"
#include "controller/protocol.h"
#include "hst/error.h"

namespace hst::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Incarnation kLog{7};
constexpr LogRange kRange{kLog, 0, 10};
constexpr SystemTime kStartTime{std::chrono::days{20'000}};

// A ClusterState and its keeper. Each node has its own failure domain unless `domains` names them.
class SpanKeeperTest : public testing::Test {
 protected:
  void start_cluster(std::size_t node_count, const std::string& domains = {}) {
    for (std::size_t index = 0; index < node_count; ++index) {
      const std::string name =
          node_count <= 26 ? std::string(1, static_cast<char>('a' + index)) : fmt::format("n{}", index);
      const NodeRecord record{
          .index = index,
          .node = {.name = name, .failure_domain = domains.empty() ? name : domains.substr(index, 1)}};
      commit_changes({{make_key(kNodePrefix, name), {encode_node(record)}}});
      reports[name] = {.replica_count = 3, .repair_delay = 60s};
    }
    send_reports();
  }

  void commit_changes(RecordMap changes) {
    if (!changes.empty()) state.apply_changes(changes, {1, state.get_view().version.number + 1});
  }

  void set_state(const std::string& name, MemberState member_state) {
    NodeRecord record = state.get_nodes().at(name);
    record.state = member_state;
    commit_changes({{make_key(kNodePrefix, name), {encode_node(record)}}});
    run_keeper();
  }

  // Returns whether a record has changed.
  bool run_keeper() {
    const Version version = state.get_view().version;
    for (bool has_work = true; has_work;) {
      RecordMap changes = keeper->plan_changes(is_verified, now);
      has_work = !changes.empty() || keeper->get_next_deadline() <= now;
      commit_changes(std::move(changes));
    }
    for (auto& [name, status] : keeper->take_status_changes()) statuses[name] = status;
    return state.get_view().version != version;
  }

  void submit_report(const std::string& name) {
    HolderReport report = reports.at(name);
    report.version_number = state.get_view().version.number;
    report.time = kStartTime + now.time_since_epoch() + clock_offsets[name];
    keeper->handle_report(name, std::get<HolderReport>(decode_message(encode_message(report))), now, now);
  }
  void send_report(const std::string& name) {
    submit_report(name);
    run_keeper();
  }
  // Until every node has confirmed all that names it.
  void send_reports() {
    do {
      for (const auto& [name, report] : reports) submit_report(name);
    } while (run_keeper());
  }

  void report_span(const std::string& name, const LogRange& range, std::vector<std::string> member_names,
                   std::uint64_t size = 100, SystemTime entry_time = {}) {
    reports.at(name).unrecorded_spans = {{range, "", size, entry_time, std::move(member_names)}};
    send_report(name);
    reports.at(name).unrecorded_spans.clear();
  }

  void disconnect_node(const std::string& name) {
    reports.erase(name);
    keeper->handle_disconnection(name, now);
    run_keeper();
  }

  std::string list_names(SpanRole role = SpanRole::kHolder, const LogRange& range = kRange) const {
    std::string names;
    const std::string_view value = state.get_view().get_value(make_span_key(range));
    if (value.empty()) return names;
    for (const auto& [name, actual_role] : decode_span(value).roles) names += actual_role == role ? name : "";
    return names;
  }

  std::vector<LogRange> list_ranges() const {
    SpanUpdate update;
    add_span_changes(state.get_view().records, update);
    std::vector<LogRange> ranges;
    for (const SpanRecord& span : update.spans) ranges.push_back(span.range);
    return ranges;
  }

  FloorRecord read_floor() const { return decode_floor(state.get_view().get_value(make_floor_key(kLog))); }

  ClusterState state;
  TimePoint now{1h};
  std::optional<SpanKeeper> keeper{std::in_place, state, now};
  bool is_verified = true;
  std::map<std::string, HolderReport> reports;
  std::map<std::string, Duration> clock_offsets;
  std::map<std::string, SpanStatus> statuses;
};

TEST_F(SpanKeeperTest, UnrelatedNodeNeitherJoinsNorExpiresASpan) {
  start_cluster(4);
  const LogRecord log{.log = kLog, .members = {{"a"}}, .start_time = 1, .listed_names = {"a", "b", "c"}};
  commit_changes({{make_log_key(kLog), {encode_log(log)}}});
  report_span("a", kRange, {"b", "c"});
  reports.at("d").expired_ranges = {kRange};
  report_span("d", {kLog, 0, 20}, {});
  EXPECT_THAT(list_ranges(), ElementsAre(kRange));
  EXPECT_EQ(list_names(), "abc");
  EXPECT_EQ(state.get_view().get_value(make_floor_key(kLog)), "");
}

TEST_F(SpanKeeperTest, OverlappingReportsGiveDisjointSpans) {
  start_cluster(3);
  report_span("a", {kLog, 5, 20}, {});
  report_span("b", {kLog, 0, 30}, {});
  report_span("c", {kLog, 8, 9}, {});
  EXPECT_THAT(list_ranges(),
              ElementsAre(LogRange{kLog, 0, 5}, LogRange{kLog, 5, 20}, LogRange{kLog, 20, 30}));
  EXPECT_EQ(list_names(SpanRole::kHolder, {kLog, 5, 20}), "abc");
  EXPECT_EQ(list_names(SpanRole::kHolder, {kLog, 0, 5}), "b") << "its other holders may still report it";
  now += kHolderReportDelay;
  run_keeper();
  EXPECT_EQ(list_names(SpanRole::kHolder, {kLog, 0, 5}), "abc");
}

TEST_F(SpanKeeperTest, HolderIsRemovedOnlyAfterAReportThatIncludesItsReplacement) {
  start_cluster(4);
  report_span("a", kRange, {"b", "c"});
  send_reports();
  HolderReport outdated_report = reports.at("d");
  outdated_report.version_number = state.get_view().version.number;
  outdated_report.time = kStartTime + now.time_since_epoch();
  set_state("a", MemberState::kDraining);
  ASSERT_EQ(list_names(), "abcd");
  keeper->handle_report("d", outdated_report, now, now);
  EXPECT_FALSE(run_keeper());
  reports.at("d").missing_ranges = {{kLog, 9, 10}};
  send_report("d");
  EXPECT_EQ(list_names(), "abcd");
  EXPECT_THAT(statuses["b"].under_replicated_logs, ElementsAre(kLog));
  reports.at("d").missing_ranges.clear();
  send_report("d");
  EXPECT_EQ(list_names(SpanRole::kFormerHolder), "a");
  EXPECT_THAT(statuses["b"].under_replicated_logs, IsEmpty());
}

TEST_F(SpanKeeperTest, ConfirmationEndsWithItsSubscription) {
  start_cluster(4);
  report_span("a", kRange, {"b", "c"});
  send_reports();
  set_state("a", MemberState::kDraining);
  disconnect_node("b");
  send_reports();
  EXPECT_EQ(list_names(SpanRole::kSpareHolder), "a") << "it is drained, but must keep its chunks";
}

TEST_F(SpanKeeperTest, NodeThatKeepsItsLogsStaysAHolder) {
  start_cluster(4);
  report_span("a", kRange, {"b", "c"});
  set_state("a", MemberState::kMaintenance);
  set_state("b", MemberState::kEjected);
  send_reports();
  EXPECT_EQ(list_names(), "abc");
}

TEST_F(SpanKeeperTest, DrainingNodeHasTheLastCopyUntilAnotherConfirms) {
  start_cluster(3);
  report_span("a", kRange, {"b", "c"});
  reports.at("b").missing_ranges = reports.at("c").missing_ranges = {kRange};
  set_state("a", MemberState::kDraining);
  send_reports();
  EXPECT_TRUE(keeper->has_last_copy("a"));
  reports.at("b").missing_ranges.clear();
  send_reports();
  EXPECT_FALSE(keeper->has_last_copy("a"));
}

TEST_F(SpanKeeperTest, OwnerComesFromTheLogsRecordAndKeepsItsSpans) {
  start_cluster(4);
  report_span("a", kRange, {"b", "c"});
  commit_changes(
      {{make_log_key(kLog), {encode_log({.log = kLog, .members = {{"a"}}, .listed_names = {"a"}})}}});
  report_span("a", {kLog, 10, 20}, {"b", "c"});
  set_state("a", MemberState::kDraining);
  send_reports();
  EXPECT_EQ(list_names(SpanRole::kSpareHolder), "a");
  EXPECT_EQ(list_names(SpanRole::kSpareHolder, {kLog, 10, 20}), "a");
}

TEST_F(SpanKeeperTest, TargetThatHasNeverReportedIsReplacedAtOnce) {
  start_cluster(5);
  report_span("a", kRange, {"b", "c"});
  send_reports();
  set_state("a", MemberState::kDraining);
  disconnect_node(list_names().substr(3));
  EXPECT_EQ(list_names(), "abcde");
}

TEST_F(SpanKeeperTest, LossNeedsAVerifiedTermAndEveryHolder) {
  is_verified = false;
  start_cluster(3);
  report_span("a", kRange, {"b", "c"});
  reports.at("a").missing_ranges = {{kLog, 0, 6}};
  reports.at("b").missing_ranges = {{kLog, 2, 10}};
  reports.at("c").missing_ranges = reports.at("c").unwritten_ranges = {kRange};
  send_reports();
  is_verified = true;
  run_keeper();
  EXPECT_THAT(statuses["a"].lost_ranges, IsEmpty()) << "c can still write the entries";
  is_verified = false;
  reports.at("c").unwritten_ranges.clear();
  send_reports();
  EXPECT_THAT(statuses["a"].lost_ranges, IsEmpty());
  is_verified = true;
  run_keeper();
  EXPECT_THAT(statuses["a"].lost_ranges, ElementsAre(LogRange{kLog, 2, 6}));
  disconnect_node("c");
  EXPECT_THAT(statuses["a"].lost_ranges, IsEmpty());
}

TEST_F(SpanKeeperTest, SizeLimitExpiresTheOldestSpansAndDeletesTheirRecords) {
  constexpr Incarnation kOlderLog{8};
  start_cluster(3);
  for (std::uint64_t index = 0; index < 4; ++index)
    report_span("a", {kLog, index, index + 1}, {"b", "c"}, 100, kStartTime + 10s * index);
  report_span("a", {kOlderLog, 0, 1}, {"b", "c"}, 100, kStartTime + 5s);
  reports.at("b").max_held_size = 299;
  send_reports();
  EXPECT_THAT(list_ranges(), ElementsAre(LogRange{kLog, 2, 3}, LogRange{kLog, 3, 4}));
  EXPECT_EQ(read_floor(), (FloorRecord{kLog, 2, {"a", "b", "c"}}));
  EXPECT_FALSE(state.get_view().records.contains(make_span_key({kLog, 0, 1})));
}

TEST_F(SpanKeeperTest, MergeAddsHoldersAndRestoresNoExpiredSpan) {
  start_cluster(5);
  report_span("a", kRange, {"b", "c"});
  report_span("a", {kLog, 10, 20}, {"b", "c"});
  const SpanRecord span{.range = {kLog, 10, 20},
                        .roles = {{"a", SpanRole::kFormerHolder}, {"d", SpanRole::kHolder}}};
  commit_changes(state.recover_records({{{make_span_key(span.range), {encode_span(span)}},
                                         {make_floor_key(kLog), {encode_floor({kLog, 10, {"d"}})}}},
                                        {2, 1}}));
  run_keeper();
  EXPECT_EQ(list_names(SpanRole::kHolder, span.range), "abcd");
  const SpanRecord expired_span{.range = {kLog, 0, 4}, .roles = {{"e", SpanRole::kHolder}}};
  commit_changes(
      state.recover_records({{{make_span_key(expired_span.range), {encode_span(expired_span)}}}, {2, 1}}));
  run_keeper();
  EXPECT_THAT(list_ranges(), ElementsAre(span.range));
  EXPECT_EQ(read_floor(), (FloorRecord{kLog, 10, {"a", "b", "c", "d", "e"}}));
}

TEST_F(SpanKeeperTest, MalformedReportIsRefused) {
  const HolderReport test_cases[] = {{.missing_ranges = {{kLog, 5, 9}, {kLog, 8, 12}}, .replica_count = 3},
                                     {.missing_ranges = {{kLog, 5, 5}}, .replica_count = 3},
                                     {.unrecorded_spans = {{{kLog, 5, 4}}}, .replica_count = 3},
                                     {.replica_count = 3, .retention_age = -1s},
                                     {.replica_count = 0}};
  for (const HolderReport& report : test_cases) EXPECT_THROW(validate_report(report), Error);
  EXPECT_THROW(decode_message(R"({"type":"holder_report","missing_ranges":[[1]]})"), Error);
}

// Whatever one domain's clock does, and whenever the term changes, a span lasts for retention_age and no
// longer.
TEST_F(SpanKeeperTest, OneWrongClockDoesNotChangeTheExpiry) {
  std::mt19937_64 random;
  start_cluster(5, "xxyzz");
  for (auto& [name, report] : reports) report.retention_age = 10h;
  for (std::uint64_t hour = 0; hour < 200; ++hour, now += 1h) {
    clock_offsets["a"] = clock_offsets["b"] = std::chrono::days{8} * (static_cast<int>(random() % 3) - 1);
    if (random() % 10 == 0) keeper.emplace(state, now);
    send_reports();
    report_span("a", {kLog, hour, hour + 1}, {"c", "d"});
    ASSERT_EQ(list_ranges().size(), std::min<std::uint64_t>(hour + 1, 10)) << hour;
  }
}

// Nodes drain, return, leave and lose chunks at random, and report late.
TEST_F(SpanKeeperTest, RandomEventsNeverReleaseANeededCopyAndConverge) {
  std::mt19937_64 random;
  start_cluster(6, "uvwxyy");
  report_span("a", kRange, {"b", "c"});
  const std::map<std::string, HolderReport> settings = reports;
  std::set<std::string> copy_names{"a", "b", "c"};
  std::size_t release_count = 0;
  const auto run_node = [&](const std::string& name, bool is_copy_finished) {
    const bool is_holder = list_names().find(name) != std::string::npos;
    const bool is_kept = is_holder || list_names(SpanRole::kSpareHolder).find(name) != std::string::npos;
    if (is_holder && is_copy_finished) copy_names.insert(name);
    if (!is_kept) release_count += copy_names.erase(name);
    reports[name] = settings.at(name);
    if (is_kept && !copy_names.contains(name)) reports[name].missing_ranges = {kRange};
    send_report(name);
  };
  for (int step = 0; step < 20'000; ++step, now += 1s) {
    const std::string name(1, static_cast<char>('a' + random() % 6));
    if (const std::uint64_t choice = random() % 10; choice == 0) {
      set_state(name, random() % 3 == 0 ? MemberState::kDraining : MemberState::kServing);
    } else if (choice == 1) {
      disconnect_node(name);
    } else {
      run_node(name, random() % 2 == 0);
    }
    ASSERT_GE(copy_names.size(), 3) << step;
  }
  EXPECT_GT(release_count, 100);
  for (const auto& [name, report] : settings) set_state(name, MemberState::kServing);
  for (int round = 0; round < 4; ++round) {
    for (const auto& [name, report] : settings) run_node(name, true);
  }
  EXPECT_EQ(copy_names.size(), 3);
  EXPECT_FALSE(copy_names.contains("e") && copy_names.contains("f"));
}

// A tenth of the venue's week.
TEST_F(SpanKeeperTest, WorkFollowsTheChangesAndNotTheRecords) {
  constexpr std::size_t kNodeCount = 64;
  constexpr std::uint64_t kSpanCount = 350;  // Of each log.
  start_cluster(kNodeCount);
  const auto get_name = [](std::size_t index) { return fmt::format("n{}", index % kNodeCount); };
  RecordMap records;
  for (std::size_t node = 0; node < kNodeCount; ++node) {
    for (std::uint64_t index = 0; index < kSpanCount; ++index) {
      SpanRecord span{
          {Incarnation{node + 1}, index, index + 1}, get_name(node), 1, {}, kStartTime + 1min * index};
      for (std::size_t offset = 0; offset < 3; ++offset)
        span.roles[get_name(node + offset)] = SpanRole::kHolder;
      records[make_span_key(span.range)] = {encode_span(span)};
    }
  }
  commit_changes(std::move(records));
  for (auto& [name, report] : reports) report.retention_age = 2h;
  send_reports();
  const auto count_work = [&](const std::function<void()>& event) {
    const std::uint64_t count = keeper->get_planned_span_count();
    event();
    send_reports();
    return keeper->get_planned_span_count() - count;
  };
  EXPECT_EQ(count_work([] {}), 0);
  EXPECT_LE(count_work([&] { report_span("n0", {Incarnation{1}, 350, 351}, {"n1", "n2"}); }), 3);
  EXPECT_EQ(count_work([&] { now += 1h; }), kNodeCount) << "the first span of each log expires";
  EXPECT_LE(count_work([&] { set_state("n9", MemberState::kDraining); }), 4 * 3 * kSpanCount);
  EXPECT_EQ(keeper->get_table().get_nodes().at("n9").spans.size(), kSpanCount - 1) << "it keeps its own log";
}

}  // namespace
}  // namespace hst::controller

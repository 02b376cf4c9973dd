#include <gmock/gmock.h>
#include <httplib.h>

#include <csignal>

#include "tests/support/etcd_members.h"
#include "tests/unit/metadata/commits.h"

namespace hst {
namespace {

// `faulty_database` reaches etcd through a proxy, which fails the requests that `should_fail` selects.
struct EtcdProxyTest : testing::Test {
  static constexpr int kHttpUnavailable = 503;

  void SetUp() override {
    etcd.start_members();
    commit_until_known(*database, make_creation());
    proxy.Post("/v3/kv/txn", [this](const httplib::Request& request, httplib::Response& response) {
      const std::scoped_lock lock{mutex};
      if (!should_fail(request.body))
        return response.set_content(post_to_etcd(request.body), "application/json");
      response.status = kHttpUnavailable;
    });
    const std::string url = fmt::format("http://127.0.0.1:{}", proxy.bind_to_any_port("127.0.0.1"));
    faulty_database = open_etcd_database({.endpoints = {url, url}});
    proxy_thread = std::jthread([this] { proxy.listen_after_bind(); });
    ASSERT_TRUE(wait_until([&] { return proxy.is_running(); }));
  }
  void TearDown() override {
    faulty_database.reset();
    proxy.stop();
  }

  void set_failure_rule(std::function<bool(const std::string&)> rule) {
    const std::scoped_lock lock{mutex};
    should_fail = std::move(rule);
  }
  std::string post_to_etcd(const std::string& body) const {
    const httplib::Result result =
        httplib::Client(etcd.config.endpoints[0]).Post("/v3/kv/txn", body, "application/json");
    return result ? result->body : "";
  }
  StoreResult read_all() const {
    StoreResult result;
    EXPECT_TRUE(wait_until(
        [&] { return (result = database->read_records({.max_record_count = 9999})).error.empty(); }));
    return result;
  }

  EtcdMembers etcd;
  std::unique_ptr<MetadataDatabase> database = open_etcd_database(etcd.config);
  std::unique_ptr<MetadataDatabase> faulty_database;
  std::mutex mutex;
  std::function<bool(const std::string&)> should_fail;
  httplib::Server proxy;
  std::jthread proxy_thread;
};

TEST_F(EtcdProxyTest, RepetitionRecognizesItsAppliedTransaction) {
  set_failure_rule([this, is_first = true](const std::string& body) mutable {
    if (is_first) post_to_etcd(body);
    return std::exchange(is_first, false);
  });
  EXPECT_EQ(commit_until_known(*faulty_database, make_commit(kFirstHead, {{"a", "1"}})).status,
            StoreStatus::kOk);
}

TEST_F(EtcdProxyTest, TakeoverAfterALostResponseMakesTheOutcomeUnknown) {
  const MetadataCommit commit = make_commit(kFirstHead, {{"a", "1"}});
  set_failure_rule([&, is_first = true](const std::string& body) mutable {
    if (!std::exchange(is_first, false)) return false;
    post_to_etcd(body);
    commit_until_known(*database, {commit.new_head, commit.new_head.make_next_term(2)});
    return true;
  });
  EXPECT_EQ(faulty_database->commit_changes(commit).status, StoreStatus::kUnknownOutcome);
}

TEST_F(EtcdProxyTest, LateTransactionUndoesNoNewerCommit) {
  std::string late_body;
  set_failure_rule([&](const std::string& body) { return !(late_body = body).empty(); });
  EXPECT_EQ(faulty_database->commit_changes(make_commit(kFirstHead, {{"a", std::nullopt}})).status,
            StoreStatus::kUnknownOutcome);
  commit_until_known(*database, {kFirstHead, kFirstHead.make_next_term(2), {{"a", "revoked"}}});
  const std::scoped_lock lock{mutex};
  post_to_etcd(late_body);
  EXPECT_EQ(read_all().records.at("a"), "revoked");
}

TEST_F(EtcdProxyTest, LargeCommitIsAtomicAtEveryInterruption) {
  constexpr std::size_t kRecordCount = 4000;
  MetadataHead head =
      commit_until_known(*database, make_commit(kFirstHead, make_numbered_changes(kRecordCount, ""))).head;
  std::string expected_value;
  std::set<bool> outcomes;
  StoreStatus status = StoreStatus::kUnknownOutcome;
  for (int request_limit = 1; status != StoreStatus::kOk; ++request_limit) {
    SCOPED_TRACE(request_limit);
    set_failure_rule(
        [request_limit, count = 0](const std::string&) mutable { return ++count > request_limit; });
    const std::string value = std::to_string(request_limit);
    const MetadataCommit commit{head, head.make_next_term(request_limit),
                                make_numbered_changes(kRecordCount, value)};
    status = faulty_database->commit_changes(commit).status;
    ASSERT_THAT(status, testing::AnyOf(StoreStatus::kOk, StoreStatus::kUnknownOutcome));
    const StoreResult state = read_all();
    head = state.head;
    if (head == commit.new_head) expected_value = value;
    if (status != StoreStatus::kOk) outcomes.insert(head == commit.new_head);
    ASSERT_EQ(std::ranges::count(state.records, expected_value, &MetadataRecords::value_type::second),
              kRecordCount);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(EtcdMemberTest, CommitsContinueWhileAnyOneMemberIsPaused) {
  EtcdMembers etcd{3};
  etcd.start_members();
  const auto database = open_etcd_database(etcd.config);
  MetadataHead head = commit_until_known(*database, make_creation()).head;
  for (std::optional<ChildProcess>& process : etcd.processes) {
    process.value().send_signal(SIGSTOP);
    const StoreResult result = commit_until_known(*database, make_commit(head, {}));
    EXPECT_EQ(result.head, head = head.make_next_version());
    process.value().send_signal(SIGCONT);
  }
}

TEST(EtcdMemberTest, CommitSurvivesACrash) {
  EtcdMembers etcd;
  etcd.start_members();
  const auto database = open_etcd_database(etcd.config);
  commit_until_known(*database, make_creation());
  etcd.processes[0].reset();
  EXPECT_EQ(database->read_head().status, StoreStatus::kFailed);
  etcd.start_members();
  EXPECT_EQ(commit_until_known(*database, make_commit(kFirstHead, {})).status, StoreStatus::kOk);
}

TEST(EtcdMemberTest, ErrorNamesTheSettingThatEnablesTheGateway) {
  EtcdMembers etcd;
  etcd.start_members("enable-grpc-gateway: false");
  const auto database = open_etcd_database(etcd.config);
  std::string error;
  EXPECT_TRUE(wait_until([&] {
    error = database->read_head().error;
    return error.find("enable-grpc-gateway: true") != std::string::npos;
  })) << error;
}

}  // namespace
}  // namespace hst

#include <gmock/gmock.h>
#include <httplib.h>

#include "cluster/etcd_store.h"
#include "tests/unit/directory/etcd_members.h"

namespace hst {
namespace {

// The store under test reaches etcd through a proxy that reports the failure of the first transaction.
struct EtcdRetryTest : EtcdMemberTest {
  static constexpr int kHttpUnavailable = 503;
  static constexpr const char* kEntry = "account:alice";

  void SetUp() override {
    start_members(1, "enable-grpc-gateway: true");
    ASSERT_TRUE(wait_until([&] { return get_error_message([&] { is_revoked(); }) == "no error"; }));
    proxy.Post("/v3/kv/.*", [this](const httplib::Request& request, httplib::Response& response) {
      if (request.path != "/v3/kv/txn" || !first_transaction.empty())
        return response.set_content(post_to_etcd(request.path, request.body), "application/json");
      first_transaction = request.body;
      handle_first_transaction();
      response.status = kHttpUnavailable;
    });
    const std::string url = fmt::format("http://127.0.0.1:{}", proxy.bind_to_any_port("127.0.0.1"));
    proxy_config.endpoints = {url, url};
    proxy_thread = std::jthread([this] { proxy.listen_after_bind(); });
    ASSERT_TRUE(wait_until([&] { return proxy.is_running(); }));
  }
  void TearDown() override { proxy.stop(); }

  std::string post_to_etcd(const std::string& path, const std::string& body) const {
    const httplib::Result result = httplib::Client(config.endpoints[0]).Post(path, body, "application/json");
    EXPECT_TRUE(result);
    return result ? result->body : "";
  }
  void apply_first_transaction() const { post_to_etcd("/v3/kv/txn", first_transaction); }
  static void save_revocation(const EtcdConfig& etcd, bool is_entry_revoked) {
    EtcdStore{etcd, {}}.save_change({.revocations = {{kEntry, is_entry_revoked}}});
  }
  bool is_revoked() const { return EtcdStore{config, {}}.load_state().revocations.contains(kEntry); }

  EtcdConfig proxy_config;
  std::string first_transaction;
  std::function<void()> handle_first_transaction = [] {};
  httplib::Server proxy;
  std::jthread proxy_thread;
};

TEST_F(EtcdRetryTest, LateUnrevokeKeepsANewerRevocation) {
  save_revocation(config, true);
  save_revocation(proxy_config, false);
  EXPECT_FALSE(is_revoked());
  save_revocation(config, true);
  apply_first_transaction();
  EXPECT_TRUE(is_revoked());
}

// The key is absent both before and after, so its own mod_revision is the same.
TEST_F(EtcdRetryTest, LateRevokeKeepsANewerUnrevoke) {
  save_revocation(proxy_config, true);
  EXPECT_TRUE(is_revoked());
  save_revocation(config, false);
  apply_first_transaction();
  EXPECT_FALSE(is_revoked());
}

TEST_F(EtcdRetryTest, RepetitionRecognizesItsAppliedTransaction) {
  handle_first_transaction = [this] { apply_first_transaction(); };
  save_revocation(proxy_config, true);
  EXPECT_TRUE(is_revoked());
}

TEST_F(EtcdRetryTest, RepetitionKeepsANewerRevocationAndReportsAnUnknownOutcome) {
  save_revocation(config, true);
  handle_first_transaction = [this] {
    apply_first_transaction();
    save_revocation(config, true);
  };
  EXPECT_THAT(get_error_message([&] { save_revocation(proxy_config, false); }),
              testing::HasSubstr("outcome is unknown"));
  EXPECT_TRUE(is_revoked());
}

TEST_F(EtcdMemberTest, ConcurrentWritersAllSucceed) {
  constexpr int kWriterCount = 8;
  start_members(1, "enable-grpc-gateway: true");
  EtcdStore store{config, {}};
  ASSERT_TRUE(wait_until([&] { return get_error_message([&] { store.load_state(); }) == "no error"; }));
  std::vector<std::jthread> writers(kWriterCount);
  for (int index = 0; index < kWriterCount; ++index) {
    writers[index] = std::jthread([this, index] {
      EtcdStore{config, {}}.save_change({.drain_marks = {{fmt::format("gateway-{}", index), true}}});
    });
  }
  writers.clear();
  EXPECT_THAT(store.load_state().drain_marks, testing::SizeIs(kWriterCount));
}

}  // namespace
}  // namespace hst

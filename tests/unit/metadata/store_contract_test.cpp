// What the controller may rely on, with each store.
#include <gmock/gmock.h>

#include "metadata/memory_database.h"
#include "metadata/simulated_store.h"
#include "metadata/sqlite_database.h"
#include "metadata/threaded_store.h"
#include "tests/support/etcd_members.h"
#include "tests/unit/metadata/commits.h"

namespace hst {
namespace {

using namespace std::string_literals;

class StoreContractTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "etcd") {
      etcd.start_members();
      etcd.wait_until_ready();
    }
    store = &open_store();
  }

  // Another connection to the same records.
  MetadataStore& open_store() {
    if (GetParam() == "simulated") return simulated_stores.emplace_back(memory);
    return threaded_stores.emplace_back(
        GetParam() == "etcd" ? open_etcd_database(etcd.config)
                             : open_sqlite_database(etcd.directory.get_path() / "new/store.db"),
        [this](std::function<void()> task) { loop.post(std::move(task)); });
  }

  void run_stores_until(const std::function<bool()>& condition) {
    ASSERT_TRUE(run_until(loop, [&] {
      for (SimulatedStore& simulated_store : simulated_stores) simulated_store.advance_time(read_clock());
      return condition();
    }));
  }

  // Repeats the operation after a timeout, which a busy machine can cause.
  StoreResult await_result(const std::function<void(StoreCallback)>& submit_operation) {
    for (int attempt = 1;; ++attempt) {
      std::optional<StoreResult> result;
      submit_operation([&](StoreResult value) { result = std::move(value); });
      EXPECT_FALSE(result) << "the callback ran within the submitting call";
      run_stores_until([&] { return result.has_value(); });
      if (!result.value().error.starts_with("etcd: ") || attempt == 10) return *result;
    }
  }

  StoreResult commit_changes(const MetadataCommit& commit) {
    return await_result([&](StoreCallback callback) { store->commit_changes(commit, std::move(callback)); });
  }
  StoreResult read_head() {
    return await_result([&](StoreCallback callback) { store->read_head(std::move(callback)); });
  }
  StoreResult read_page(const RecordQuery& query) {
    return await_result([&](StoreCallback callback) { store->read_records(query, std::move(callback)); });
  }
  StoreResult read_all(const RecordQuery& query = {}) {
    return await_result(
        [&](StoreCallback callback) { read_all_records(*store, query, std::move(callback)); });
  }

  EtcdMembers etcd;
  EventLoop loop;
  MemoryDatabase memory;
  std::deque<SimulatedStore> simulated_stores;
  std::deque<ThreadedStore> threaded_stores;
  MetadataStore* store = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, StoreContractTest, testing::Values("simulated", "sqlite", "etcd"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(StoreContractTest, OnlyACreationMakesAStore) {
  EXPECT_EQ(read_head().status, StoreStatus::kNotCreated);
  EXPECT_EQ(commit_changes(make_commit({}, {{"a", "1"}})).status, StoreStatus::kNotCreated);
  EXPECT_EQ(read_all().status, StoreStatus::kNotCreated);
  EXPECT_FALSE(exists(etcd.directory.get_path() / "new"));

  EXPECT_EQ(commit_changes(make_creation({{"b", "2"}})).status, StoreStatus::kOk);
  const StoreResult conflict = commit_changes({.new_head = {1, 7, 1}, .changes = {{"b", "3"}}});
  EXPECT_EQ(conflict.status, StoreStatus::kConflict);
  EXPECT_EQ(conflict.head, kFirstHead);
  store = &open_store();
  EXPECT_EQ(read_all().records, (MetadataRecords{{"b", "2"}}));
}

TEST_P(StoreContractTest, KeysAndValuesAreOpaqueAndOrderedByUnsignedBytes) {
  const MetadataRecords records{
      {"\0"s, "\0\xff"s},
      {"a", ""},
      {"a\0"s, "1"},
      {"a\xff", "2"},
      {"a\xff\xff", "3"},
      {"b", "4"},
      {std::string(kMaxRecordKeySize, 'k'), std::string(kMaxRecordValueSize, '\xfe')}};
  commit_changes(make_creation({records.begin(), records.end()}));
  EXPECT_EQ(read_all({.max_record_count = 1}).records, records);
  EXPECT_EQ(read_all({.prefix = "a\xff"}).records, (MetadataRecords{{"a\xff", "2"}, {"a\xff\xff", "3"}}));
  EXPECT_THAT(read_all({.prefix = "a", .first_key = "b"}).records, testing::IsEmpty());
}

TEST_P(StoreContractTest, CommitReplacesAndDeletesRecords) {
  commit_changes(make_creation({{"a", "1"}, {"ab", "2"}, {"c", "3"}}));
  const StoreResult result =
      commit_changes(make_commit(kFirstHead, {{"a", std::nullopt}, {"absent", std::nullopt}, {"c", "4"}}));
  EXPECT_EQ(result.head, kFirstHead.make_next_version());
  EXPECT_EQ(read_all().records, (MetadataRecords{{"ab", "2"}, {"c", "4"}}));
}

TEST_P(StoreContractTest, NewTermRejectsTheDeposedWriter) {
  commit_changes(make_creation());
  MetadataStore* first_store = std::exchange(store, &open_store());
  const MetadataHead new_head = kFirstHead.make_next_term(5);
  EXPECT_EQ(commit_changes({kFirstHead, new_head}).status, StoreStatus::kOk);
  store = first_store;
  EXPECT_EQ(read_head().head, new_head);
  const MetadataHead head_of_lost_term = kFirstHead.make_next_term(6);
  for (const MetadataHead& stale_head : {kFirstHead, head_of_lost_term}) {
    for (const std::size_t count : {1, 5000}) {
      const StoreResult result = commit_changes(make_commit(stale_head, make_numbered_changes(count, "x")));
      EXPECT_EQ(result.status, StoreStatus::kConflict);
      EXPECT_EQ(result.head, new_head);
    }
  }
  EXPECT_THAT(read_all().records, testing::IsEmpty());
}

TEST_P(StoreContractTest, OneOfSeveralConcurrentTakeoversSucceeds) {
  commit_changes(make_creation());
  std::map<std::uint64_t, StoreResult> results;
  for (std::uint64_t term_id = 0; term_id < 8; ++term_id) {
    open_store().commit_changes(
        {kFirstHead, kFirstHead.make_next_term(term_id), {{std::to_string(term_id), ""}}},
        [&, term_id](StoreResult result) { results[term_id] = std::move(result); });
  }
  run_stores_until([&] { return results.size() == 8; });
  const StoreResult state = read_all();
  EXPECT_EQ(state.records, (MetadataRecords{{std::to_string(state.head.term_id), ""}}));
  for (const auto& [term_id, result] : results)
    EXPECT_NE(result.status, term_id == state.head.term_id ? StoreStatus::kConflict : StoreStatus::kOk);
}

TEST_P(StoreContractTest, RepeatedCommitSucceedsUntilTheNextOne) {
  const MetadataCommit creation = make_creation({{"a", "1"}});
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(commit_changes(creation).status, StoreStatus::kOk);
  commit_changes(make_commit(kFirstHead, {{"a", "2"}}));
  EXPECT_EQ(commit_changes(creation).status, StoreStatus::kConflict);
  EXPECT_EQ(read_all().records.at("a"), "2");
}

TEST_P(StoreContractTest, OversizedRecordRefusesTheWholeCommit) {
  commit_changes(make_creation());
  for (const auto& [key, value] : MetadataRecords{{"", "1"},
                                                  {std::string(kMaxRecordKeySize + 1, 'k'), "1"},
                                                  {"z", std::string(kMaxRecordValueSize + 1, 'v')}}) {
    EXPECT_EQ(commit_changes(make_commit(kFirstHead, {{"a", "1"}, {key, value}})).status,
              StoreStatus::kFailed);
  }
  EXPECT_EQ(read_head().head, kFirstHead);
}

TEST_P(StoreContractTest, CommitMayExceedEtcdsTransactionLimits) {
  MetadataChanges changes = make_numbered_changes(9000, "first");
  for (const char* key : {"large/a", "large/b", "large/c", "large/d"})
    changes[key] = std::string(kMaxRecordValueSize, 'v');
  ASSERT_EQ(commit_changes(make_creation(changes)).status, StoreStatus::kOk);
  const MetadataRecords records = read_all().records;
  EXPECT_TRUE(MetadataChanges(records.begin(), records.end()) == changes);
  ASSERT_EQ(commit_changes(make_commit(kFirstHead, make_numbered_changes(8999, std::nullopt))).status,
            StoreStatus::kOk);
  EXPECT_EQ(read_all({.prefix = "items/"}).records, (MetadataRecords{{"items/008999", "first"}}));
}

TEST_P(StoreContractTest, PageHasAtMostTheRequestedCount) {
  commit_changes(make_creation(make_numbered_changes(4, "x")));
  const StoreResult first_page = read_page({.max_record_count = 2});
  EXPECT_EQ(first_page.records.size(), 2);
  const StoreResult last_page = read_page({.first_key = first_page.next_key.value(), .max_record_count = 2});
  EXPECT_EQ(last_page.records, (MetadataRecords{{"items/000002", "x"}, {"items/000003", "x"}}));
  EXPECT_EQ(last_page.next_key, std::nullopt);
}

TEST_P(StoreContractTest, CommitBetweenTwoPagesFailsTheWholeRead) {
  commit_changes(make_creation(make_numbered_changes(4, "x")));
  std::optional<StoreResult> result;
  read_all_records(*store, {.max_record_count = 2}, [&](StoreResult value) { result = std::move(value); });
  commit_changes(make_commit(kFirstHead, make_numbered_changes(4, "y")));
  run_stores_until([&] { return result.has_value(); });
  EXPECT_NE(result.value().status, StoreStatus::kOk);
  EXPECT_THAT(result.value().records, testing::IsEmpty());
}

TEST_P(StoreContractTest, DestructionDiscardsTheCallbacks) {
  bool has_completed = false;
  open_store().read_head([&](const StoreResult&) { has_completed = true; });
  if (GetParam() == "simulated") {
    simulated_stores.pop_back();
  } else {
    threaded_stores.pop_back();
  }
  read_head();
  EXPECT_FALSE(has_completed);
}

TEST(SimulatedStoreTest, UnknownOutcomeHidesWhetherTheCommitApplied) {
  for (const StoreFault fault : {StoreFault::kLoseRequests, StoreFault::kLoseResponses}) {
    MemoryDatabase database;
    SimulatedStore store{database};
    store.set_fault(fault);
    StoreStatus status = StoreStatus::kOk;
    store.commit_changes(make_creation({{"a", "1"}}),
                         [&](const StoreResult& result) { status = result.status; });
    while (store.get_next_deadline() != kNever) store.advance_time(store.get_next_deadline());
    EXPECT_EQ(status, StoreStatus::kUnknownOutcome);
    EXPECT_EQ(database.get_records().contains("a"), fault == StoreFault::kLoseResponses);
  }
}

}  // namespace
}  // namespace hst

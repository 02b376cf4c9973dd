// Writes real delivery logs and history files, with and without one defect, and checks them as a run does.
#include "loadtest/history/checker.h"

#include <gmock/gmock.h>

#include "hst/delivery_log.h"
#include "hst/log_payload.h"
#include "loadtest/history/history_file.h"
#include "loadtest/history/log_reader.h"
#include "tests/support/temporary_directory.h"

namespace hst::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using enum ViolationKind;

constexpr std::string_view kAccount = "trader.0";
constexpr std::uint32_t kLogonSize = 80;
constexpr std::uint32_t kOrderSize = 100;
constexpr ConnectionId kFirstId{0x1111};
constexpr ConnectionId kSecondId{0x2222};

constexpr StreamOffset get_offset(std::uint64_t order_index) {
  return StreamOffset{kLogonSize + order_index * kOrderSize};
}
constexpr venue::Order make_order(std::uint64_t sequence) {
  return {.size = kOrderSize, .sequence = sequence};
}

struct Record : DeliveryRecord {
  Bytes bytes;
};

Record make_logon_record(ConnectionId id) { return {{id, Epoch{1}, StreamOffset{0}, get_offset(0)}}; }

Record make_record(ConnectionId id, std::uint64_t epoch, std::uint64_t order_index,
                   const std::vector<std::uint64_t>& sequences, std::string_view account = kAccount) {
  Record record{{id, Epoch{epoch}, get_offset(order_index), get_offset(order_index + sequences.size())}};
  Bytes orders;
  for (const std::uint64_t sequence : sequences) {
    venue::append_message(orders, venue::hash_account(account), make_order(sequence));
  }
  append_log_payload(record.bytes, {account, orders});
  return record;
}

ConnectionHistory make_connection(ConnectionId id, const std::vector<std::uint64_t>& answered_sequences) {
  const StreamOffset end_offset = get_offset(answered_sequences.size());
  ConnectionHistory connection{.id = id,
                               .answered_offset = end_offset,
                               .saved_offset = end_offset,
                               .sent_offset = end_offset,
                               .final_offset = end_offset};
  for (const std::uint64_t sequence : answered_sequences) {
    connection.answered_digest += compute_digest(
        venue::hash_account(kAccount), get_offset(connection.answered_count++), make_order(sequence));
  }
  return connection;
}

// The first connection moves from `source` to `target`, which crashes after it has logged order 4 of 0 to 5.
// The terminal resends order 5 on a second connection.
struct Recording {
  std::vector<Record> admission{make_logon_record(kFirstId), make_logon_record(kSecondId)};
  std::vector<Record> source{make_record(kFirstId, 2, 0, {0, 1}), make_record(kFirstId, 2, 2, {2}),
                             make_record(kSecondId, 2, 0, {5, 6})};
  std::vector<Record> target{make_record(kFirstId, 4, 3, {3}), make_record(kFirstId, 4, 4, {4})};
  std::vector<Record> restarted_target;
  ConnectionHistory first = make_connection(kFirstId, {0, 1, 2, 3});
  ConnectionHistory second = make_connection(kSecondId, {5, 6});
  bool has_log_copies = false;
  bool has_every_connection = true;
  // Adds a copy of the target's log, as another holder would report it, and may change either one.
  void (*modify_replica)(LogCopy& original, LogCopy& replica) = nullptr;

  Recording() {
    first.unanswered_orders = {make_order(4), make_order(5)};
    first.sent_offset = get_offset(6);
    first.final_offset = get_offset(5);
  }
};

void append_incarnation(const std::filesystem::path& directory, const std::vector<Record>& records) {
  DeliveryLog log(directory, {.segment_size = 16384});
  for (Record record : records) {
    record.payload = record.bytes;
    log.append_record(record);
  }
  log.flush_records();
}

CheckResult check_recording(const Recording& recording) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  append_incarnation(root / "admission", recording.admission);
  append_incarnation(root / "source", recording.source);
  append_incarnation(root / "target", recording.target);
  if (recording.has_log_copies) std::filesystem::copy(root / "target", root / "target-copy");
  append_incarnation(root / "target", recording.restarted_target);
  summarize_logs({{"admission-0", root / "admission"}, {"gateway-0", root / "source"}}, root, 0);
  summarize_logs({{"gateway-1", root / "target-copy"}, {"gateway-1", root / "target"}}, root, 1);
  write_history(root / "terminals-0.history", {.connections = {recording.first, recording.second}});

  History history;
  for (const char* name : {"logs-0.history", "logs-1.history", "terminals-0.history"})
    history.merge(read_history(root / name));
  if (recording.modify_replica != nullptr) {
    LogCopy replica = history.log_copies.back();
    recording.modify_replica(history.log_copies.back(), replica);
    history.log_copies.push_back(replica);
  }
  CheckResult result = check_history(
      history, {[](std::uint32_t) { return std::string{kAccount}; }, recording.has_every_connection});
  result.violations.merge(history.violations);
  return result;
}

struct TestCase {
  const char* name;
  void (*modify)(Recording&);
  std::vector<ViolationKind> expected_kinds;
};

void run_test_cases(const std::vector<TestCase>& test_cases) {
  for (const TestCase& test_case : test_cases) {
    Recording recording;
    test_case.modify(recording);
    const CheckResult result = check_recording(recording);
    std::vector<ViolationKind> actual_kinds;
    for (const auto& [kind, entry] : result.violations.entries) actual_kinds.push_back(kind);
    EXPECT_THAT(actual_kinds, testing::UnorderedElementsAreArray(test_case.expected_kinds)) << test_case.name;
  }
}

TEST(CheckerTest, AcceptsCorrectHistories) {
  const CheckResult result = check_recording({});
  EXPECT_EQ(result.violations.get_count(), 0);
  EXPECT_EQ(result.logged_order_count, 7);
  EXPECT_THAT(result.lost_order_counts, IsEmpty());
  run_test_cases({
      {"unknown final offset", [](Recording& run) { run.first.final_offset.reset(); }, {}},
      {"copy of a log", [](Recording& run) { run.has_log_copies = true; }, {}},
      {"control connection",
       [](Recording& run) { run.source.push_back(make_logon_record(ConnectionId{9})); },
       {}},
      {"logon never delivered",
       [](Recording& run) {
         run.second = {.id = ConnectionId{9},
                       .answered_offset = get_offset(0),
                       .sent_offset = get_offset(0),
                       .final_offset = StreamOffset{0}};
         run.source.pop_back();
       },
       {}},
  });
}

TEST(CheckerTest, DetectsDefectsInTheStream) {
  run_test_cases({
      {"record missing",
       [](Recording& run) { run.source.erase(run.source.begin() + 1); },
       {kGap, kContentMismatch}},
      {"logon missing", [](Recording& run) { run.admission.pop_back(); }, {kGap}},
      {"source delivers after the cutover",
       [](Recording& run) { run.source.push_back(make_record(kFirstId, 2, 3, {3})); },
       {kOverlap, kContentMismatch, kDuplicateOrder}},
      {"record repeated in a copied log",
       [](Recording& run) {
         run.has_log_copies = true;
         run.target.push_back(run.target.back());
       },
       {kOverlap, kContentMismatch, kDuplicateOrder}},
      {"orders reordered",
       [](Recording& run) { run.source[0] = make_record(kFirstId, 2, 0, {1, 0}); },
       {kContentMismatch}},
      {"unanswered order replaced",
       [](Recording& run) { run.target[1] = make_record(kFirstId, 4, 4, {40}); },
       {kContentMismatch}},
      {"body bit flipped", [](Recording& run) { run.source[1].bytes.back() ^= 1; }, {kContentMismatch}},
      {"reply_size changed",
       [](Recording& run) { ++run.source[1].bytes[1 + kAccount.size() + 16]; },
       {kContentMismatch}},
      {"payload longer than the range",
       [](Recording& run) { run.source[1].bytes.push_back(0); },
       {kContentMismatch}},
      {"another account's order",
       [](Recording& run) { run.source[1] = make_record(kFirstId, 2, 2, {2}, "trader.1"); },
       {kContentMismatch}},
  });
}

TEST(CheckerTest, DetectsDefectsInOwnership) {
  run_test_cases({
      {"two nodes in one epoch", [](Recording& run) { run.target[0].epoch = Epoch{2}; }, {kMultipleOwners}},
      {"epoch resumed after a restart",
       [](Recording& run) {
         run.restarted_target = {run.target.back()};
         run.target.pop_back();
       },
       {kMultipleOwners}},
      {"stale owner continues",
       [](Recording& run) {
         run.target.pop_back();
         run.source.push_back(make_record(kFirstId, 2, 4, {4}));
       },
       {kEpochOrder}},
      {"rejected logon at a gateway",
       [](Recording& run) { run.second.is_rejected = true; },
       {kRejectedLogonDelivered}},
      {"orders from no terminal",
       [](Recording& run) { run.source.push_back(make_record(ConnectionId{9}, 2, 0, {9})); },
       {kUnknownConnection}},
      {"orders from a killed terminal process",
       [](Recording& run) {
         run.source.push_back(make_record(ConnectionId{9}, 2, 0, {9}));
         run.has_every_connection = false;
       },
       {}},
  });
}

TEST(CheckerTest, DetectsIncorrectOffsets) {
  run_test_cases({
      {"saved offset too high",
       [](Recording& run) { run.first.saved_offset = get_offset(6); },
       {kSavedNotLogged}},
      {"sent offset too low", [](Recording& run) { run.first.sent_offset = get_offset(4); }, {kUnsentLogged}},
      {"final offset too low",
       [](Recording& run) { run.first.final_offset = get_offset(4); },
       {kFinalOffsetMismatch}},
      {"final offset too high",
       [](Recording& run) { run.first.final_offset = get_offset(6); },
       {kFinalOffsetMismatch}},
      {"reply before the log",
       [](Recording& run) {
         run.target.clear();
         run.first.final_offset = run.first.saved_offset = get_offset(3);
       },
       {kAnsweredNotLogged}},
  });
}

TEST(CheckerTest, VerifiesTheFinalOffsetOfEachResume) {
  run_test_cases({
      {"exact", [](Recording& run) { run.first.resumes = {{get_offset(3), Epoch{4}}}; }, {}},
      {"resumed owner delivered nothing",
       [](Recording& run) { run.first.resumes = {{get_offset(3), Epoch{3}}, {get_offset(3), Epoch{4}}}; },
       {}},
      {"too low", [](Recording& run) { run.first.resumes = {{get_offset(2), Epoch{4}}}; }, {kResumeMismatch}},
      {"too high",
       [](Recording& run) { run.first.resumes = {{get_offset(4), Epoch{4}}}; },
       {kResumeMismatch}},
      {"fenced owner delivered the resent order too",
       [](Recording& run) {
         run.first.resumes = {{get_offset(3), Epoch{4}}};
         run.source.push_back(make_record(kFirstId, 2, 3, {3}));
       },
       {kResumeMismatch, kOverlap, kContentMismatch, kDuplicateOrder}},
  });
}

void drop_last_order(LogCopy& copy) {
  --copy.entry_count;
  copy.index_digest = 1;
  DeliveredRange& range = copy.ranges.back();
  range.end_offset = get_offset(4);
  --range.order_count;
  range.digest -= compute_digest(venue::hash_account(kAccount), get_offset(4), make_order(4));
}

TEST(CheckerTest, UsesTheLongestReplicaAndComparesEqualOnes) {
  run_test_cases({
      {"equal replicas", [](Recording& run) { run.modify_replica = [](LogCopy&, LogCopy&) {}; }, {}},
      {"first copy lags",
       [](Recording& run) { run.modify_replica = [](LogCopy& first, LogCopy&) { drop_last_order(first); }; },
       {}},
      {"second copy lags",
       [](Recording& run) {
         run.modify_replica = [](LogCopy&, LogCopy& second) { drop_last_order(second); };
       },
       {}},
      {"no surviving copy has a placed order",
       [](Recording& run) {
         run.modify_replica = [](LogCopy& first, LogCopy& second) {
           drop_last_order(first);
           drop_last_order(second);
         };
       },
       {kFinalOffsetMismatch}},
      {"replicas diverge",
       [](Recording& run) {
         run.modify_replica = [](LogCopy&, LogCopy& second) { ++second.ranges.back().digest; };
       },
       {kReplicaMismatch}},
      {"orders repeated in the next generation",
       [](Recording& run) { run.modify_replica = [](LogCopy&, LogCopy& second) { ++second.generation; }; },
       {kOverlap, kContentMismatch, kDuplicateOrder}},
  });
}

TEST(CheckerTest, CountsAnOrderInDoubtThatWasResentAsDuplicated) {
  Recording recording;
  recording.first.final_offset.reset();
  recording.target.push_back(make_record(kFirstId, 4, 5, {5}));
  const CheckResult result = check_recording(recording);
  EXPECT_THAT(result.duplicated_order_counts, ElementsAre(Pair(0, 1)));
  EXPECT_THAT(result.violations.entries, ElementsAre(testing::Key(kDuplicateOrder)));
}

TEST(CheckerTest, CountsConfirmedOrdersWithoutARecordAsLost) {
  Recording recording;
  recording.target.clear();
  EXPECT_THAT(check_recording(recording).lost_order_counts, ElementsAre(Pair(0, 2)));
}

}  // namespace
}  // namespace hst::history

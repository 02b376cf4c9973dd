#include "cluster/revocation_votes.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

namespace hst {
namespace {

TEST(RevocationVotesTest, OneOldDiskOutvotesNoIntactOne) {
  const RevocationList list{{"account:alice"}, /*is_complete=*/true};
  RevocationVotes votes;
  votes.add_list(list);
  EXPECT_THAT(votes.select_entries(/*has_own_list=*/true), testing::IsEmpty());
  votes.add_list({.is_complete = true});
  EXPECT_THAT(votes.select_entries(/*has_own_list=*/true), testing::IsEmpty());
  EXPECT_EQ(votes.select_entries(/*has_own_list=*/false), list.entries);
  votes.add_list(list);
  EXPECT_THAT(votes.select_entries(/*has_own_list=*/true), testing::IsEmpty());  // Two of four lists.
  votes.add_list(list);
  EXPECT_EQ(votes.select_entries(/*has_own_list=*/true), list.entries);
}

// A node's record of one entry: "R" and the revoke's timestamp, "U" and the unrevoke's, "-" for none, or "?"
// for a node that does not answer. "R0" has no timestamp.
RevocationList parse_record(std::string_view record, const std::string& entry) {
  RevocationList list{.is_complete = true};
  if (record[0] == 'R') list.entries = {entry};
  if (record.size() > 1 && record[1] != '0') list.timestamps[entry] = record[1] - '0';
  return list;
}

// Returns the node's record after a poll. An `own_record` of "E" is an empty disk.
std::string merge_records(std::string_view own_record, const std::vector<std::string>& peer_records,
                          const std::string& entry = "account:alice") {
  RevocationVotes votes;
  for (const std::string& record : peer_records) {
    if (record != "?") votes.add_list(parse_record(record, entry));
  }
  const auto commands =
      votes.select_missed_commands(parse_record(own_record, entry), own_record != "E", peer_records.size());
  if (commands.empty()) return std::string{own_record};
  return (commands.at(entry).is_revoked ? "R" : "U") + std::to_string(commands.at(entry).timestamp);
}

TEST(RevocationVotesTest, MergeTable) {
  // The node's record, those of its peers, and the expected result.
  const std::tuple<const char*, const char*, const char*> rows[] = {
      // A majority.
      {"-", "R0 R0", "R0"},
      {"-", "R0 R2", "R2"},
      {"-", "R2 -", "-"},
      {"E", "R2 -", "R2"},
      {"-", "R2 R2 R2 U3", "R2"},  // Another node's unrevoke does not overrule it.
      {"U3", "R2 R2 R2 R2", "U3"},
      {"U3", "R2 R2 R4 -", "R4"},
      {"U3", "R3 R3", "R3"},
      // A revoke of unknown age.
      {"U3", "R0 R0 R0 U3", "R0"},
      {"U3", "R0 R2", "R0"},
      {"U3", "R0 R0 U3 U3", "U3"},
      {"R0", "U3 U3", "R0"},
      {"R2", "R0 U3 U3 U3", "R2"},
      // Two witnesses.
      {"U1", "- - U1 R2", "U1"},
      {"U1", "- - U1 R2 R2", "R2"},
      {"-", "- - R2 R4", "R2"},
      {"-", "- - U3 R2 R2", "-"},
      {"-", "- - U3 R2 R4", "-"},
      {"U3", "- - R2 R2", "U3"},
      {"-", "- - R0 R0", "-"},
      // A missed unrevoke.
      {"E", "U3 U3", "U3"},
      {"-", "U3 U3 U3 R2", "U3"},
      {"R2", "U3 U3", "U3"},
      {"R2", "U3 U9", "U3"},
      {"R2", "U3 U3 U3 R2", "U3"},
      {"R2", "U3 U3 U3 R4", "R2"},
      {"R2", "U3 U3 ? ?", "R2"},
      {"R2", "U3 -", "R2"},
      {"R2", "U3", "R2"},
      {"R3", "U3 U3", "R3"},
      {"R4", "U3 U3", "R4"},
      {"E", "U9 ?", "E"}};
  for (const auto& [own_record, peer_records, expected] : rows) {
    EXPECT_EQ(merge_records(own_record, absl::StrSplit(peer_records, ' ')), expected)
        << own_record << " with " << peer_records;
  }
  EXPECT_EQ(merge_records("R2", {"U3", "U3"}, "key:ab"), "R2");
  EXPECT_EQ(merge_records("E", {"U3", "U3"}, "key:ab"), "U3");
}

void verify_merge_invariants(const std::string& own_record, const std::vector<std::string>& peer_records) {
  const std::string result = merge_records(own_record, peer_records);
  SCOPED_TRACE(own_record + " with " + absl::StrJoin(peer_records, " ") + " gave " + result);
  const auto count_records = [&](char kind, char min_timestamp = '0') -> std::size_t {
    return std::ranges::count_if(peer_records, [&](const std::string& record) {
      return record[0] == kind && record[1] >= min_timestamp;
    });
  };
  const std::size_t member_count = peer_records.size() + (own_record == "E" ? 0 : 1);
  const bool has_untimed_revoke = count_records('R') > count_records('R', '1');
  const char own_timestamp = own_record.size() > 1 ? own_record[1] : '0';
  if (2 * count_records('R') > member_count &&
      (has_untimed_revoke || count_records('R', own_timestamp) > 0)) {
    EXPECT_EQ(result[0], 'R');
  }
  if (result == own_record) return;
  if (result[0] == 'R') {
    EXPECT_GE(count_records('R'), own_record == "E" ? 1 : 2);
    EXPECT_TRUE(has_untimed_revoke || count_records('R', own_timestamp) > 0);
  } else {
    EXPECT_GT(2 * count_records('U', result[1]), member_count);
    EXPECT_GT(result[1], own_timestamp);
    EXPECT_FALSE(own_record == "R0" || has_untimed_revoke || count_records('R', result[1]) > 0);
  }
  EXPECT_EQ(merge_records(result, peer_records), result);
}

TEST(RevocationVotesTest, EveryCombinationOfUpToFiveNodesKeepsTheInvariants) {
  const std::vector<std::string> records{"-", "?", "R0", "R1", "R3", "U2", "U4"};
  std::vector<std::vector<std::string>> combinations{{}};
  for (std::size_t index = 0; index < combinations.size(); ++index) {
    const std::vector<std::string> peer_records = combinations[index];
    for (const std::string& record : records) {
      verify_merge_invariants(record == "?" ? "E" : record, peer_records);
      if (peer_records.size() < 4) combinations.emplace_back(peer_records).push_back(record);
    }
    ASSERT_FALSE(HasFailure());
  }
}

}  // namespace
}  // namespace hst

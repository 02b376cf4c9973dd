#include "controller/cluster_state.h"

#include <gmock/gmock.h>

#include "controller/protocol.h"

namespace hst::controller {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

std::vector<ClusterNode> make_gateways(const std::vector<std::string>& names) {
  std::vector<ClusterNode> nodes;
  for (const std::string& name : names) nodes.push_back({.name = name});
  return nodes;
}

// A state with the gateways a, b and c.
struct Replica {
  explicit Replica(const View& view = {.version = {1, 0}}) : state(view) {
    if (state.get_nodes().empty()) commit_request(PublishNodes{make_gateways({"a", "b", "c"})});
  }

  // Returns the reason of a refusal.
  std::string commit_request(const Request& request) {
    auto result = state.apply_request(request);
    if (const auto* refusal = std::get_if<Refusal>(&result)) return refusal->reason;
    commit_changes(std::get<RecordMap>(result));
    return {};
  }

  void commit_changes(RecordMap changes) {
    const Version version = state.get_view().version;
    state.apply_changes(changes, {version.term_id, version.number + 1});
  }

  void begin_term(std::uint64_t term_id) {
    const Version version = state.get_view().version;
    RecordMap changes{{make_term_key(version.term_id), {encode_term({version.number})}}};
    state.apply_changes(changes, {term_id, version.number + 1});
  }

  DirectoryState get_directory() const {
    DirectoryState directory;
    directory.apply_change(DirectoryDecoder{}.decode_changes(state.get_view().records));
    return directory;
  }

  ClusterState state;
};

Request make_revocation(const std::string& account, bool is_revoked) {
  return ChangeDirectory{{.revocations = {{make_account_revocation(account), is_revoked}}}};
}

Request make_override(const std::string& account, const std::string& gateway) {
  return ChangeDirectory{{.overrides = {{account, gateway}}}};
}

TEST(ClusterStateTest, OperatorsDrainReplacesAnEjectionAndOutlastsIt) {
  Replica replica;
  replica.commit_request(SetEjection{"a", true});
  EXPECT_THAT(replica.get_directory().drain_marks, ElementsAre("a", "ejected:a", "keep-logs:a"));
  replica.commit_request(ChangeDirectory{{.drain_marks = {{"a", true}}}});
  for (const bool is_ejected : {false, true}) {
    replica.commit_request(SetEjection{"a", is_ejected});
    EXPECT_THAT(replica.get_directory().drain_marks, ElementsAre("a"));
  }
}

TEST(ClusterStateTest, DrainOrUndrainRemovesAWarmMark) {
  Replica replica;
  replica.commit_request(SetWarmMark{"a", true});
  EXPECT_THAT(replica.get_directory().drain_marks, ElementsAre("warm:a"));
  replica.commit_request(ChangeDirectory{{.drain_marks = {{"a", false}}}});
  EXPECT_THAT(replica.get_directory().drain_marks, ElementsAre());
  replica.commit_request(SetWarmMark{"a", true});
  replica.commit_request(ChangeDirectory{{.drain_marks = {{"a", true}}}});
  replica.commit_request(SetWarmMark{"a", true});
  EXPECT_THAT(replica.get_directory().drain_marks, ElementsAre("a"));
}

TEST(ClusterStateTest, InvalidRequestsAreRefusedWithoutAChange) {
  const std::pair<Request, const char*> test_cases[] = {
      {make_override("alice", "z"), "not a gateway"},
      {make_override(std::string(5000, 'x'), "a"), "exceeds 4096 bytes"},
      {ChangeDirectory{{.drain_marks = {{"a", true}, {"z", true}}}}, "not a member"},
      {ChangeDirectory{{.revocations = {{"alice", true}}}}, "must start with"},
      {PublishNodes{}, "no gateway"},
      {PublishNodes{make_gateways({"a", "b", "c", "a"})}, "duplicate"},
      {PublishNodes{make_gateways({"a", "b"})}, "--lost c"},
      {RegisterProcess{"z", {1}}, "not a member"},
      {RegisterProcess{"a"}, "no incarnation"}};
  Replica replica;
  const RecordMap records = replica.state.get_view().records;
  for (const auto& [request, expected_reason] : test_cases)
    EXPECT_THAT(replica.commit_request(request), HasSubstr(expected_reason));
  EXPECT_EQ(replica.state.get_view().records, records);
}

TEST(ClusterStateTest, RemovalNeedsADrainWithoutKeepLogsAndDeletesTheOverrides) {
  Replica replica;
  replica.commit_request(make_override("alice", "c"));
  replica.commit_request(make_override("bob", "a"));
  replica.commit_request(ChangeDirectory{{.drain_marks = {{"c", true}, {"keep-logs:c", true}, {"b", true}}}});
  const PublishNodes removal{make_gateways({"b", "a"})};
  EXPECT_THAT(replica.commit_request(removal), HasSubstr("without --keep-logs"));
  replica.commit_request(ChangeDirectory{{.drain_marks = {{"keep-logs:c", false}}}});
  EXPECT_EQ(replica.commit_request(removal), "");
  const DirectoryState directory = replica.get_directory();
  EXPECT_EQ(directory.members.size(), 2);
  EXPECT_EQ(directory.members.at(0).name, "b");
  EXPECT_THAT(directory.drain_marks, ElementsAre("b"));
  EXPECT_THAT(directory.overrides, ElementsAre(Key("bob")));
  EXPECT_EQ(replica.state.get_override_count(), 1);
}

TEST(ClusterStateTest, DrainingNodeGainsNoVoteAndIsRemovedOnlyOnceNoRecordNeedsIt) {
  Replica replica;
  LogRecord record{.log = Incarnation{7}, .rank = {1}, .members = {{"a"}, {"c"}}};
  replica.commit_request(RecordLog{record});
  replica.commit_request(ChangeDirectory{{.drain_marks = {{"c", true}}}});
  const PublishNodes removal{make_gateways({"a", "b"})};
  EXPECT_THAT(replica.commit_request(removal), HasSubstr("still votes in log"));
  record.rank = {2};
  record.members = {{"a"}, {"b"}};
  replica.commit_request(RecordLog{record});
  record.rank = {2, 1, 1};
  record.proposed_names = {"a", "c"};
  EXPECT_THAT(replica.commit_request(RecordLog{record}), HasSubstr("cannot become a voter"));
  EXPECT_TRUE(std::holds_alternative<Refusal>(replica.state.apply_request(removal, /*is_verified=*/false)));
  EXPECT_EQ(replica.commit_request(removal), "");
}

TEST(ClusterStateTest, SecondOfTwoDrainsIsRefusedIfOneNodeWouldRemain) {
  Replica replica;
  const auto drain_node = [&](const std::string& name) {
    return replica.commit_request(
        ChangeDirectory{.change = {.drain_marks = {{name, true}}}, .keeps_valid_groups = true});
  };
  EXPECT_EQ(drain_node("c"), "");
  EXPECT_THAT(drain_node("b"), HasSubstr("only 1 of the members"));
  EXPECT_EQ(drain_node("c"), "");
}

TEST(ClusterStateTest, DiskWithoutTheRecordedIncarnationIsRecordedAsOld) {
  Replica replica;
  const auto register_process = [&](std::vector<std::uint64_t> incarnations) {
    replica.commit_request(RegisterProcess{"a", std::move(incarnations)});
    return decode_process(replica.state.get_view().get_value("processes/a")).disk_epoch;
  };
  EXPECT_EQ(register_process({1}), 0);
  EXPECT_EQ(register_process({1, 2, 3}), 0);  // The second process has reached no controller.
  EXPECT_EQ(register_process({1, 4}), 4);
  EXPECT_EQ(register_process({1, 4}), 4);
  EXPECT_EQ(register_process({1, 4, 5}), 4);  // The process 4 may have crashed before it renewed a copy.
}

TEST(ClusterStateTest, RebuildRestoresLostWritesAndDeletionsInAnyOrderOfViews) {
  Replica original;
  original.commit_request(make_revocation("alice", true));
  const View backup = original.state.get_view();
  original.commit_request(make_override("bob", "a"));
  const View earlier_view = original.state.get_view();
  original.begin_term(2);
  original.commit_request(make_override("bob", "b"));
  original.commit_request(make_revocation("alice", false));
  const View& later_view = original.state.get_view();

  for (const auto& views : {std::pair{earlier_view, later_view}, std::pair{later_view, earlier_view}}) {
    Replica restored{backup};
    restored.begin_term(3);
    EXPECT_FALSE(restored.state.get_view().includes_version(views.first.version));
    for (const View& view : {views.first, views.second}) {
      restored.commit_changes(restored.state.recover_records(view));
      EXPECT_TRUE(restored.state.get_view().includes_version(view.version));
      EXPECT_FALSE(restored.state.get_view().descends_from(view.version));
    }
    EXPECT_EQ(restored.get_directory(), original.get_directory());
  }
}

TEST(ClusterStateTest, RebuildAfterAnUndetectedRollbackKeepsBothBranchesAndEveryRevocation) {
  Replica lost;
  lost.commit_request(make_revocation("alice", true));
  lost.commit_request(make_revocation("bob", true));
  Replica restored{lost.state.get_view()};
  restored.begin_term(2);
  for (const auto& [replica, kept, lifted] :
       {std::tuple{&lost, "alice", "bob"}, {&restored, "bob", "alice"}}) {
    replica->commit_request(make_revocation(kept, true));
    replica->commit_request(make_revocation(lifted, false));
    replica->commit_request(make_override(kept, "a"));
    replica->commit_request(make_override("carol", replica == &lost ? "a" : "b"));
  }
  restored.commit_changes(restored.state.recover_records(lost.state.get_view()));
  const DirectoryState directory = restored.get_directory();
  EXPECT_THAT(directory.revocations, ElementsAre("account:alice", "account:bob"));
  EXPECT_THAT(directory.overrides, ElementsAre(Key("alice"), Key("bob"), testing::Pair("carol", "b")));
}

TEST(ClusterStateTest, LostUnrevokeDoesNotLiftARevocationOfTheOtherBranch) {
  Replica lost;
  Replica restored{lost.state.get_view()};
  lost.commit_request(make_revocation("alice", true));
  const View earlier_view = lost.state.get_view();
  lost.commit_request(make_revocation("alice", false));
  restored.begin_term(2);
  restored.commit_request(make_revocation("alice", true));
  for (const View& view : {earlier_view, lost.state.get_view()})
    restored.commit_changes(restored.state.recover_records(view));
  EXPECT_THAT(restored.get_directory().revocations, ElementsAre("account:alice"));
}

TEST(ControllerProtocolTest, PublishedNodeKeepsItsSharedFields) {
  ClusterNode node{.name = "a",
                   .role = NodeRole::kAdmission,
                   .weight = 0.1,
                   .peer_address = parse_address("[2001:db8::1]:7"),
                   .control_address = parse_address("192.0.2.1:7"),
                   .failure_domain = "rack \"7\"\n b"};
  node.set_named_address(AddressKind::kPublic, {"a.example.com:7"});
  const Message message = decode_message(encode_message(Command{.request = PublishNodes{{node}}}));
  EXPECT_THAT(std::get<PublishNodes>(std::get<Command>(message).request).nodes, ElementsAre(node));
}

TEST(ControllerProtocolTest, MalformedMessagesThrow) {
  for (const std::string& line :
       {std::string{"[]"}, std::string{R"({"type":"other"})"}, std::string(1000, '['),
        std::string{R"({"type":"record_page","records":{"key":"1 2 x value"}})"},
        std::string{
            R"({"type":"command","request":{"type":"publish_nodes","nodes":[["a","serving 0"]]}})"}}) {
    EXPECT_THROW(decode_message(line), Error) << line;
  }
}

}  // namespace
}  // namespace hst::controller

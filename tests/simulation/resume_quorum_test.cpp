// Resumes at a member that fails, or whose own log loses its quorum, during the attempt.
#include <gtest/gtest-spi.h>

#include "connection/failover.h"
#include "tests/simulation/scripted_testbed.h"

namespace hst::sim {
namespace {

// The owner is dead, its client has the final offset, and all log groups have replaced the owner.
class ResumeQuorumTest : public testing::Test {
 protected:
  void SetUp() override {
    // The connection ID decides which member is tried first.
    std::vector<ConnectionHandle> handles(12);
    for (ConnectionHandle& handle : handles) {
      handle = testbed.client.get_endpoint().connect(testbed.source.get_target().public_address, {},
                                                     {.failover_timeout = 100ms});
    }
    testbed.run_for(1s);
    testbed.source.kill_process();
    std::vector<std::shared_ptr<const ResumeState>> states;
    for (const ConnectionHandle handle : handles) write_text(testbed.client, handle, "order");
    while (states.size() < handles.size()) {
      states.push_back(testbed.wait_for_event<FinalOffsetResolved>(testbed.client).resume_state);
      ASSERT_NE(states.back(), nullptr);
      testbed.take_event<Connected>(testbed.client);
    }
    testbed.run_for(6s);
    const auto state =
        std::ranges::find_if(states, [&](const auto& candidate) { return has_separate_groups(*candidate); });
    ASSERT_NE(state, states.end());
    resume_state = *state;
    first_member = &find_server(resume_state->predecessor.rank_members().front().name);
  }

  // Otherwise partition_member_group() would also leave the dead owner's log without a quorum.
  bool has_separate_groups(const ResumeState& state) {
    const auto ranked = state.predecessor.rank_members();
    const auto members = find_server(ranked[0].name).get_process().get_log().replicated->get_status().members;
    return std::ranges::count(members, ranked[1].name, &LogMemberStatus::name) == 0;
  }

  Host& find_server(const std::string& name) {
    return **std::ranges::find(testbed.get_servers(), name, &Host::get_name);
  }

  void cut_peer_links(const Host& host, Duration duration) {
    for (const Host* peer : testbed.get_servers()) {
      if (peer == &host) continue;
      testbed.get_network().cut_link(host.get_index(), peer->get_index(), duration);
      testbed.get_network().cut_link(peer->get_index(), host.get_index(), duration);
    }
  }

  // Partitions the members of the log group of `first_member` from each other.
  void partition_member_group(Duration duration) {
    const auto members = first_member->get_process().get_log().replicated->get_status().members;
    cut_peer_links(*first_member, duration);
    for (const auto& sender : members) {
      for (const auto& receiver : members) {
        if (sender.name == receiver.name) continue;
        testbed.get_network().cut_link(find_server(sender.name).get_index(),
                                       find_server(receiver.name).get_index(), duration);
      }
    }
  }

  // Resumes after each final offset. Returns whether an attempt succeeds within `timeout`.
  bool resume_connection(Duration timeout) {
    Endpoint& client = testbed.client.get_endpoint();
    client.resume(*resume_state);
    bool is_resumed = false;
    return testbed.run_until(
        [&] {
          for (const Host* server : testbed.get_servers()) {
            if (!server->is_running()) continue;
            if (const auto offer = testbed.take_event<HandoffOffered>(*server))
              server->get_endpoint().accept_handoff(offer->handle);
          }
          const auto resolved = testbed.take_event<FinalOffsetResolved>(testbed.client);
          if (resolved && resolved->resume_state) client.resume(*resolved->resume_state);
          return is_resumed |= testbed.take_event<Connected>(testbed.client).has_value();
        },
        timeout);
  }

  ScriptedTestbed testbed{{.server = {.store = StoreKind::kReplicated}, .server_count = 7}};
  std::shared_ptr<const ResumeState> resume_state;
  Host* first_member = nullptr;
};

TEST_F(ResumeQuorumTest, DeadMemberDelaysTheResumeBriefly) {
  first_member->kill_process();
  EXPECT_TRUE(resume_connection(5s));
}

TEST_F(ResumeQuorumTest, MemberThatIsCutOffFromItsPeersDelaysTheResumeBriefly) {
  cut_peer_links(*first_member, 60s);
  EXPECT_TRUE(resume_connection(5s));
}

TEST_F(ResumeQuorumTest, MemberThatHasDetectedItsQuorumLossIsSkipped) {
  partition_member_group(60s);
  testbed.run_for(4s);
  EXPECT_TRUE(resume_connection(5s));
}

TEST_F(ResumeQuorumTest, ResumeContinuesOnceTheQuorumOfItsMemberReturns) {
  partition_member_group(20s);
  EXPECT_TRUE(resume_connection(25s));
}

TEST_F(ResumeQuorumTest, LookupFindsTheLogAfterAllKnownMembersHaveBeenReplaced) {
  for (const LogMember& member : resume_state->predecessor.rank_members()) {
    if (Host& server = find_server(member.name); server.is_running()) server.kill_process();
    testbed.run_for(6s);
  }
  auto state = std::make_shared<ResumeState>(*resume_state);
  const Host* running_server = *std::ranges::find_if(testbed.get_servers(), &Host::is_running);
  state->lookup_addresses.push_back(running_server->get_target().public_address);
  resume_state = state;
  EXPECT_TRUE(resume_connection(20s));
}

using ResumeQuorumExpectedFailureTest = ResumeQuorumTest;

// Shows an open defect, and fails once that is fixed: journal/bugs/resume-at-a-member-without-quorum.md.
TEST_F(ResumeQuorumExpectedFailureTest, MemberThatDetectsItsQuorumLossAfterTheHandshakeIsSkipped) {
  partition_member_group(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(resume_connection(30s)), "resume_connection");
}

}  // namespace
}  // namespace hst::sim

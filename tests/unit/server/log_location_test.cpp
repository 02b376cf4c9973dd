#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

// A terminal is offline while its gateway dies and the other members of that log are drained.
class LogLocationTest : public ServerFixture {
 protected:
  LogLocationTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    start_cluster(7);
    run_for(1s);
  }

  // The owner is the first.
  std::vector<TestNode*> list_members(const TestNode& owner) {
    std::vector<TestNode*> members;
    for (const LogMemberStatus& member : owner.log->get_status().members) {
      members.push_back(
          &*std::ranges::find(nodes_, member.name, [](const TestNode& node) { return node.member.name; }));
    }
    return members;
  }

  void replace_all_members() {
    std::size_t owner_index = 0;
    while (std::ranges::count(list_members(get_gateway(owner_index)), &get_admission()) > 0) ++owner_index;
    former_members_ = list_members(get_gateway(owner_index));
    terminal_ = &log_on(choose_account(owner_index));
    terminal_->write_text("add a\nget\n");
    expect_output(*terminal_, "a\n");
    terminal_->is_cut_off = true;
    former_members_.front()->server.reset();
    run_for(5s);
    for (TestNode* node : std::span(former_members_).subspan(1)) {
      node->log->set_node_state(LogNodeState::kDraining);
      run_for(5s);
      ASSERT_EQ(node->log->get_status().membership_count, 0);
      node->server.reset();
    }
  }

  void start_with_empty_disk(TestNode& node) {
    node.log.reset();
    node.disk = std::make_unique<sim::MemoryDisk>(/*seed=*/1, [this] { return now_; });
    start_node(node);
  }

  void expect_resume() {
    terminal_->is_cut_off = false;
    terminal_->write_text("add b\nget\n");
    run_until([&] { return terminal_->resume_state != nullptr; });
    terminal_->handle = terminal_->endpoint->resume(*terminal_->resume_state);
    expect_output(*terminal_, "ab\n");
  }

  std::vector<TestNode*> former_members_;
  TestTerminal* terminal_ = nullptr;
};

TEST_F(LogLocationTest, FormerMemberWithAnEmptyDiskFindsThePresentMembers) {
  replace_all_members();
  get_admission().server.reset();
  start_with_empty_disk(*former_members_.back());
  expect_resume();
}

TEST_F(LogLocationTest, AdmissionNodeFindsThePresentMembers) {
  replace_all_members();
  get_admission().server.reset();
  run_for(5s);
  start_with_empty_disk(get_admission());
  expect_resume();
}

}  // namespace
}  // namespace hst::server

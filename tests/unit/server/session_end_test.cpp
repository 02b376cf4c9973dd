// The cause and the time of the end that the logs record for a session.
#include "storage/log_source.h"
#include "storage/records.h"
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class SessionEndTest : public ServerFixture {
 protected:
  SessionEndTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    start_cluster(2);
    run_for(2s);
  }

  // Of the committed ends of all sessions. The admission node is a member of every log.
  std::vector<CloseCause> list_end_causes() {
    std::vector<CloseCause> causes;
    LogSource& source = get_admission().log->get_source();
    for (const storage::LogDescription& log : source.list_logs()) {
      for (std::uint64_t index = 0; index < log.get_committed_index();) {
        storage::EntryRead read = source.start_read(log.log, index).value();
        run_until([&] { return storage::is_read_finished(read); });
        const std::vector<storage::Entry> entries = read.get();
        if (entries.empty()) throw std::runtime_error("unreadable entry at index=" + std::to_string(index));
        index += entries.size();
        for (const storage::Entry& entry : entries) {
          if (entry.kind == storage::kRecordsEntryKind) append_end_causes(entry.data, causes);
        }
      }
    }
    return causes;
  }

 private:
  static void append_end_causes(ByteView records, std::vector<CloseCause>& causes) {
    while (!records.empty()) {
      const storage::Record record = storage::decode_record(records).value();
      const auto* ownership = std::get_if<OwnershipRecord>(&record);
      const auto* session = ownership ? std::get_if<SessionRecord>(&ownership->details) : nullptr;
      if (session && session->kind == SessionRecord::Kind::kEnd) causes.push_back(session->cause);
    }
  }
};

TEST_F(SessionEndTest, AbortAtEachStepOfAHandoffEndsAtOnceAsClosedByPeer) {
  std::vector<CloseCause> expected_causes;
  for (const Duration failover_timeout : {0ms, 200ms}) {
    connect_options_.failover_timeout = failover_timeout;
    if (failover_timeout == 0ms) connect_options_ = {};
    for (Duration delay = 0ms; delay < 16ms; delay += 1ms) {
      SCOPED_TRACE(testing::Message() << failover_timeout.count() << " ns, " << delay.count() << " ns");
      TestTerminal& terminal = log_on(choose_account(0));
      run_for(100ms);
      Server& server = *get_gateway(0).server;
      server.move_sessions({server.get_sessions().at(0)->get_id()}, {}, [](const MoveProgress&) {});
      run_for(delay);
      terminal.endpoint->abort(terminal.handle);
      run_for(3s);
      expected_causes.push_back(CloseCause::kClosedByPeer);
      ASSERT_EQ(list_end_causes(), expected_causes);
    }
  }
}

TEST_F(SessionEndTest, RestartOfTheOwnerDoesNotRestartTheResumeTimeout) {
  TestTerminal& terminal = log_on("alice");
  run_for(1s);
  terminal.is_cut_off = true;
  run_for(80s);
  start_node(get_gateway(0));
  run_for(5s);
  EXPECT_THAT(list_end_causes(), ElementsAre());
  run_for(7s);
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kTimedOut));
}

}  // namespace
}  // namespace hst::server

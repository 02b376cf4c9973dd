// A busy log whose members are 300 ms away, as in scenarios/paused_source_replicated.toml.
#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

constexpr Duration kDistantServerRtt = 300ms;

// Sends 3 MB/s from the start, and returns how long the bytes that were due from `start_time` until
// `end_time` have waited for their commit at most.
Duration measure_commit_time(Duration start_time, Duration end_time) {
  constexpr std::uint64_t kWriteSize = 30'000;
  constexpr Duration kWriteInterval = 10ms;
  Testbed testbed({.server = {.endpoint = {.max_uncommitted_bytes = 2 << 20},
                              .store = StoreKind::kReplicated,
                              .log = {.segment_size = 1 << 20}},
                   .access_link = {.delay = 500us},
                   .server_link = {.delay = kDistantServerRtt / 2}});
  Workload workload = make_bulk_workload(end_time / kWriteInterval * kWriteSize, 0);
  workload.client.write_size = kWriteSize;
  workload.client.write_interval = kWriteInterval;
  workload.server.max_read_size = 200;  // The simulator logs no more of one read.
  testbed.run_for(3s);
  const ConnectionHistory& history = testbed.establish_connection(workload);
  const TimePoint connect_time = testbed.get_time();
  Duration max_commit_time{};
  for (Duration due_time = start_time; due_time < end_time; due_time += kWriteInterval) {
    const std::uint64_t end_offset = (due_time / kWriteInterval + 1) * kWriteSize;
    testbed.wait_until([&] { return history.get_stream(Side::kClient).committed_offset >= end_offset; });
    max_commit_time = std::max(max_commit_time, testbed.get_time() - connect_time - due_time);
  }
  return max_commit_time;
}

TEST(DistantGroupTest, FirstOrdersCommitInOneRoundTrip) {
  EXPECT_LT(measure_commit_time(0s, 1s) / 1ms, 1.5 * kDistantServerRtt / 1ms);
}

TEST(DistantGroupTest, GenerationsDoNotChangeEveryFewCommits) {
  EXPECT_LT(measure_commit_time(2s, 5s) / 1ms, 1.5 * kDistantServerRtt / 1ms);
}

}  // namespace
}  // namespace hst::sim

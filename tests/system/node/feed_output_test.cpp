// How `hst log` and Feed handle their own failures: of the output, the cursor file and a callback.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <csignal>

#include "hst/feed.h"
#include "support/files.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

struct FeedOutputTest : NodeFixture {
  Terminal& save_orders(int order_count) {
    start_cluster(2);
    Terminal& terminal = log_on("alice");
    for (int index = 0; index < order_count; ++index) exchange_order(terminal);
    return terminal;
  }

  // The arguments of a shell that runs `setup`, and then appends the feed to the file "output".
  std::vector<std::string> make_archiver_arguments(const std::string& setup,
                                                   const std::string& options = {}) {
    return {"-c",
            setup + R"(; exec "$0" log --cluster "$1" --hex --cursor-file "$2" >>"$3" )" + options,
            HST_PROGRAM_PATH,
            cluster_.path,
            get_path("cursor"),
            get_path("output")};
  }
};

TEST_F(FeedOutputTest, FailedWriteLeavesNoPartialRecord) {
  save_orders(20);
  RunningProgram limited_run(make_archiver_arguments("ulimit -f 2"), {}, "/bin/sh");
  ASSERT_THAT(limited_run.wait_for_result().errors, HasSubstr("cannot write to stdout"));
  ASSERT_EQ(RunningProgram(make_archiver_arguments("true"), {}, "/bin/sh").wait_for_result().exit_status, 0);
  EXPECT_EQ(read_file(get_path("output")), run_command({"log", "--hex"}).output);
}

TEST_F(FeedOutputTest, SignalEndsARunWhoseOutputIsBlocked) {
  Terminal& terminal = save_orders(0);
  terminal.send_order({.size = 600'000, .reply_size = 100});
  exchange_order(terminal);
  ASSERT_EQ(mkfifo(get_path("output").c_str(), 0600), 0);
  const OwnedDescriptor pipe = open_descriptor(get_path("output"), O_RDWR);
  RunningProgram archiver(make_archiver_arguments("true", "--follow --timeout 1s"), {}, "/bin/sh");
  run_loop_until([&] {
    int size = 0;
    return ioctl(pipe.get(), FIONREAD, &size) == 0 && size > 1000;
  });
  EXPECT_THAT(run_command({"log", "--cursor-file", get_path("cursor")}).errors, HasSubstr("another run"));
  archiver.get_process().send_signal(SIGTERM);
  const ProgramResult result = archiver.wait_for_result();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.errors, HasSubstr("stdout has been blocked"));
}

TEST_F(FeedOutputTest, FeedContinuesAfterItsCallbackHasThrown) {
  const Terminal& terminal = save_orders(3);
  std::string data;
  EventLoop loop;
  const Feed feed(loop, cluster_.path, {.account = "alice"}, [&](const FeedRecord& record) {
    data += to_text(record.data);
    throw std::domain_error("invalid order");
  });
  for (const TimePoint deadline = read_clock() + kTestTimeout;
       !feed.is_caught_up() && read_clock() < deadline;) {
    try {
      loop.run_once(deadline);
    } catch (const std::domain_error&) {
      continue;
    }
  }
  EXPECT_TRUE(feed.is_caught_up());
  EXPECT_TRUE(data == to_text(terminal.order_bytes));
}

TEST_F(FeedOutputTest, MetricsKeepAStoppedConsumerWithAValidNameAcrossARestart) {
  save_orders(0).close_socket();
  const std::string series = R"(hst_feed_consumer_connected{consumer="engine"})";
  {
    // The name ends within a character.
    const RunningProgram follower(
        {"log", "--cluster", cluster_.path, "--follow", "--consumer", "engine\xe6\x9d"});
    run_loop_until(
        [&] { return fetch_page("gateway-1", "/metrics").body.find(series) != std::string::npos; });
  }
  stop_node("gateway-1", SIGINT);
  start_node("gateway-1");
  EXPECT_GT(read_metric("gateway-1", R"(hst_feed_consumer_lag_seconds{consumer="engine"})"), 0);
}

}  // namespace
}  // namespace hst::node

#include "runtime/loop_monitor.h"

#include <gmock/gmock.h>

#include <thread>

#include "runtime/prometheus_writer.h"

namespace hst::runtime {
namespace {

TEST(LoopMonitorTest, StallIsLoggedWithItsCauseAndExported) {
  EventLoop loop;
  const LoopMonitor monitor(loop);
  loop.post([] { std::this_thread::sleep_for(std::chrono::milliseconds{300}); }, "slow_callback");
  testing::internal::CaptureStderr();
  loop.run_once(kNever);
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::ContainsRegex("\"event loop stalled\" duration=.* cpu_time=.* work=slow_callback "));

  loop.run_once(read_clock());
  PrometheusWriter writer;
  monitor.collect_metrics(writer);
  EXPECT_THAT(writer.format_text(), testing::HasSubstr("\nhst_loop_iteration_seconds_count 2\n"));
  EXPECT_THAT(writer.format_text(),
              testing::ContainsRegex("\nhst_loop_longest_iteration_seconds (0\\.[3-9]|[1-9])"));
}

}  // namespace
}  // namespace hst::runtime

#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class OrderLatencyTest : public ServerFixture, public MetricWriter {
 protected:
  DurationHistogram read_order_latency() {
    get_gateway(0).server->collect_metrics(*this);
    return histogram_;
  }

 private:
  void write_value(std::string_view, std::string_view, double, const Labels&) override {}
  void write_histogram(std::string_view name, std::string_view, const DurationHistogram& histogram) override {
    if (name == "hst_order_latency_seconds") histogram_ = histogram;
  }

  DurationHistogram histogram_;
};

TEST_F(OrderLatencyTest, EachOrderCountsItsWaitForTheCommit) {
  is_replicated_ = true;
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  run_for(1s);
  get_admission().is_paused = get_gateway(1).is_paused = true;
  terminal.write_text("add a\nadd b\nget\n");
  run_for(300ms);
  EXPECT_THAT(read_order_latency().counts, testing::Each(0));

  get_admission().is_paused = get_gateway(1).is_paused = false;
  expect_output(terminal, "ab\n");
  const DurationHistogram histogram = read_order_latency();
  EXPECT_THAT(histogram.counts, testing::Contains(3));
  EXPECT_GE(histogram.sum, 3 * 290ms);
  EXPECT_LE(histogram.sum, 3 * 1s);

  const NodeStatus status = get_gateway(0).server->get_status();
  EXPECT_EQ(status.mean_order_latency, histogram.sum / 3);
  EXPECT_THAT(status.p99_order_latency,
              testing::AllOf(testing::Ge(status.mean_order_latency), testing::Le(1s)));
  run_for(5s);
  EXPECT_EQ(get_gateway(0).server->get_status().p99_order_latency, 0s);
}

}  // namespace
}  // namespace hst::server

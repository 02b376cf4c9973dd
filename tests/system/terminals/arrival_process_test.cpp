#include "loadtest/terminals/arrival_process.h"

#include <gtest/gtest.h>

namespace hst::terminals {
namespace {

using namespace std::chrono_literals;

struct ArrivalCounts {
  std::vector<double> by_rank;
  std::vector<double> by_second;
};

// Four terminals for four seconds, in three shards.
ArrivalCounts count_arrivals(scenario::TerminalClass terminal_class,
                             std::vector<scenario::Event> events = {}) {
  terminal_class.count = 4;
  const scenario::Scenario scenario{.duration = 4s, .classes = {terminal_class}, .events = std::move(events)};
  ArrivalCounts counts{std::vector<double>(4), std::vector<double>(4)};
  for (const std::vector<std::uint32_t>& ranks : {std::vector<std::uint32_t>{0, 2, 3}, {1}, {}}) {
    for (ArrivalProcess process(scenario, 0, ranks, ranks.size());
         process.get_next_time() != Duration::max();) {
      ++counts.by_second.at(process.get_next_time() / 1s);
      ++counts.by_rank.at(ranks.at(process.take_arrival()));
    }
  }
  return counts;
}

void expect_poisson_counts(const std::vector<double>& actual, const std::vector<double>& expected) {
  for (std::size_t index = 0; index < expected.size(); ++index) {
    EXPECT_NEAR(actual[index], expected[index], 4 * std::sqrt(expected[index])) << "index " << index;
  }
}

TEST(ArrivalProcessTest, ShardsAddUpToTheZipfRates) {
  expect_poisson_counts(count_arrivals({.order_rate = 25'000, .zipf_exponent = 1}).by_rank,
                        {48'000, 24'000, 16'000, 12'000});
}

TEST(ArrivalProcessTest, RateCapMovesLoadToOtherTerminals) {
  expect_poisson_counts(count_arrivals({.order_rate = 17'000, .zipf_exponent = 1, .rate_cap = 5000}).by_rank,
                        {20'000, 20'000, 16'000, 12'000});
  expect_poisson_counts(count_arrivals({.order_rate = 17'000, .zipf_exponent = 1, .rate_cap = 1000}).by_rank,
                        {4000, 4000, 4000, 4000});
}

TEST(ArrivalProcessTest, BatchesKeepTheOrderRate) {
  expect_poisson_counts(count_arrivals({.order_rate = 10'000, .batch_size = 5}).by_second,
                        {2000, 2000, 2000, 2000});
}

TEST(ArrivalProcessTest, AStepInterruptsARamp) {
  const std::vector<scenario::Event> events{{.at = 1s, .action = scenario::SetRate{0, 40'000, 4s}},
                                            {.at = 3s, .action = scenario::SetRate{0, 1000}}};
  expect_poisson_counts(count_arrivals({.order_rate = 0}, events).by_second, {0, 5000, 15'000, 1000});
}

}  // namespace
}  // namespace hst::terminals

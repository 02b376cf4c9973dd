#include "bench/cases/analysis.h"

#include <gtest/gtest.h>

#include <numeric>

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

TEST(AnalysisTest, SkewedRatesKeepTheTotalAndTheCap) {
  const std::vector<double> rates = compute_skewed_rates(10'000, 100'000);
  ASSERT_EQ(rates.size(), 10'000);
  EXPECT_EQ(rates.front(), 5000);
  EXPECT_NEAR(std::accumulate(rates.begin(), rates.begin() + 500, 0.0), 90'000, 1);
  EXPECT_NEAR(std::accumulate(rates.begin(), rates.end(), 0.0), 100'000, 1);
}

TEST(AnalysisTest, SearchEndsJustBelowTheLimit) {
  for (const double limit : {0.0, 700.0, 1000.0, 123'456.0}) {
    const double rate = find_highest_rate(1000, [&](double candidate) { return candidate <= limit; });
    EXPECT_LE(rate, limit);
    EXPECT_GE(rate, 0.96 * limit);
  }
}

TEST(AnalysisTest, ConfirmationRetriesNoRate) {
  std::vector<double> rates;
  const auto is_sustained = [&](double rate) { return rates.emplace_back(rate) <= 920; };
  EXPECT_EQ(confirm_rate(1000, is_sustained), 900);
  EXPECT_EQ(rates, (std::vector<double>{1000, 950, 900}));
  EXPECT_EQ(confirm_rate(1e6, is_sustained), 0);
}

TEST(AnalysisTest, WindowIncludesOnlyOverlappingOrders) {
  const TimePoint start;
  const OrderTimes orders[] = {
      {start, start + 50ms}, {start + 40ms, start + 70ms}, {start + 80ms, start + 180ms}};
  EXPECT_EQ(find_max_latency(orders, start + 50ms, start + 60ms), 50ms);
  EXPECT_EQ(find_max_latency(orders, start + 51ms, start + 79ms), 30ms);
  EXPECT_EQ(find_max_latency(orders, start + 51ms, start + 80ms), 100ms);
}

TEST(AnalysisTest, OutageEndsWithTheFirstNewReply) {
  const TimePoint start;
  const OrderTimes orders[] = {
      {start, start + 210ms}, {start + 20ms, start + 210ms}, {start + 211ms, start + 900ms}};
  EXPECT_EQ(find_outage_latency(orders, start + 10ms), 210ms);
  EXPECT_EQ(find_outage_latency(orders, start + 1s), std::nullopt);
}

}  // namespace
}  // namespace hst::bench

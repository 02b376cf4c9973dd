#include "support/latency_histogram.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

namespace hst {
namespace {

using namespace std::chrono_literals;

TEST(LatencyHistogramTest, MergedPercentilesAreWithinTheErrorBoundOfSortedSamples) {
  std::mt19937_64 random{1};
  std::vector<Duration> samples;
  std::array<LatencyHistogram, 2> parts;
  for (int index = 0; index < 10'000; ++index) {
    const std::uint64_t shift = 1 + random() % 63;
    parts[index % 2].record(samples.emplace_back(random() >> shift));
  }
  parts[0].merge(parts[1]);
  std::ranges::sort(samples);
  for (int permille = 1; permille <= 1000; ++permille) {
    const Duration expected = samples[permille * 10 - 1];
    const Duration error = parts[0].get_percentile(permille / 1000.0).value() - expected;
    EXPECT_TRUE(error >= 0ns && error <= expected / 128) << "permille=" << permille;
  }
  EXPECT_EQ(parts[0].get_max(), samples.back());
}

TEST(LatencyHistogramTest, EmptyAndInfinitePercentilesHaveNoValue) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_percentile(0.5), std::nullopt);
  histogram.record(1ms, 99);
  histogram.record_infinite();
  EXPECT_EQ(histogram.get_percentile(0.99), 1ms);
  EXPECT_EQ(histogram.get_percentile(0.999), std::nullopt);
  EXPECT_EQ(histogram.get_max(), std::nullopt);
}

TEST(LatencyHistogramTest, JsonRoundTripIsLossless) {
  LatencyHistogram histogram;
  histogram.record_infinite(3);
  for (const Duration sample : {Duration{5ms}, Duration{-1}, Duration::max(), Duration{}}) {
    EXPECT_EQ(nlohmann::json(histogram).get<LatencyHistogram>(), histogram);
    histogram.record(sample);
  }
}

}  // namespace
}  // namespace hst

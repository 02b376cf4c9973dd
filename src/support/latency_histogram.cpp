#include "support/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

#include "support/errors.h"

namespace hst {
namespace {

// Each power of two is divided into this many buckets of equal width.
constexpr std::uint64_t kBucketsPerOctave = 128;

constexpr std::size_t to_bucket_index(Duration value) {
  const auto nanoseconds = static_cast<std::uint64_t>(value.count());
  const std::uint64_t shift = std::bit_width(nanoseconds / (2 * kBucketsPerOctave));
  return shift * kBucketsPerOctave + (nanoseconds >> shift);
}

Duration get_bucket_max(std::size_t index) {
  const std::uint64_t shift = std::max<std::uint64_t>(index / kBucketsPerOctave, 1) - 1;
  return Duration{((index - shift * kBucketsPerOctave + 1) << shift) - 1};
}

}  // namespace

void LatencyHistogram::record(Duration value, std::uint64_t count) {
  if (count == 0) return;
  const std::size_t index = to_bucket_index(std::max(value, Duration::zero()));
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  buckets_[index] += count;
  finite_count_ += count;
  max_ = std::max(max_, value);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t index = 0; index < other.buckets_.size(); ++index)
    buckets_[index] += other.buckets_[index];
  finite_count_ += other.finite_count_;
  infinite_count_ += other.infinite_count_;
  max_ = std::max(max_, other.max_);
}

std::optional<Duration> LatencyHistogram::get_percentile(double fraction) const {
  // The factor keeps a product such as 0.07 * 100 = 7.000000000000001 at its exact rank.
  const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(get_count()) * (1 - 1e-15)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (static_cast<double>(cumulative_count) >= rank) return std::min(get_bucket_max(index), max_);
  }
  return std::nullopt;
}

// "buckets" has two numbers for each nonzero bucket: its distance from the previous one, and its count.
void to_json(nlohmann::json& json, const LatencyHistogram& histogram) {
  std::vector<std::uint64_t> numbers;
  std::size_t previous_index = 0;
  for (std::size_t index = 0; index < histogram.buckets_.size(); ++index) {
    if (histogram.buckets_[index] == 0) continue;
    numbers.push_back(index - std::exchange(previous_index, index));
    numbers.push_back(histogram.buckets_[index]);
  }
  json = {{"buckets", numbers},
          {"infinite_count", histogram.infinite_count_},
          {"max_ns", histogram.max_.count()}};
}

void from_json(const nlohmann::json& json, LatencyHistogram& histogram) {
  histogram = {};
  const nlohmann::json& numbers = json.at("buckets");
  std::size_t index = 0;
  for (std::size_t position = 0; position < numbers.size(); position += 2) {
    index += numbers.at(position).get<std::size_t>();
    if (index > to_bucket_index(Duration::max())) throw_invalid_input("invalid histogram bucket {}", index);
    histogram.record(get_bucket_max(index), numbers.at(position + 1).get<std::uint64_t>());
  }
  json.at("infinite_count").get_to(histogram.infinite_count_);
  histogram.max_ = Duration{json.at("max_ns").get<std::int64_t>()};
}

}  // namespace hst

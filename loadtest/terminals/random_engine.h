#pragma once

#include <cstdint>
#include <random>

namespace hst::terminals {

using RandomEngine = std::mt19937_64;

// Different `seeds` give independent sequences.
inline RandomEngine make_random_engine(std::initializer_list<std::uint64_t> seeds) {
  RandomEngine engine;
  for (const std::uint64_t seed : seeds) engine.seed(engine() ^ seed);
  return engine;
}

}  // namespace hst::terminals

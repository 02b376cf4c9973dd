// Tells which entries of the ended generations of a log are committed.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/codec.h"

namespace hst::replication {

// Terms start again in each generation. The owner leads the first without an election.
using Term = std::uint64_t;
inline constexpr Term kFirstTerm = 1;

// A member that has missed the end of its generation may have the only remaining copy of a committed entry,
// without knowing that it is committed. It finds that out here, before it discards its other entries.
struct CommitHistory {
  // The entries that the leader of `term` has created before `end_index` are committed.
  struct Run {
    std::uint64_t generation = 0;
    Term term = 0;
    std::uint64_t end_index = 0;
    HST_WIRE_FIELDS(generation, term, end_index)
  };
  // Each saved state repeats the runs. Repair copies a generation long before this many elections.
  static constexpr std::size_t kMaxRunCount = 128;

  std::uint64_t begin_generation = 1;
  std::uint64_t end_generation = 1;
  std::vector<Run> runs;  // A generation whose entries all have the first term needs none.
  HST_WIRE_FIELDS(begin_generation, end_generation, runs)

  // `generation_runs` are those of `end_generation`, in order. They need not have its number.
  void add_generation(std::vector<Run> generation_runs) {
    for (Run& run : generation_runs) run.generation = end_generation;
    if (generation_runs.size() > 1) {
      while (!runs.empty() && runs.size() + generation_runs.size() > kMaxRunCount) {
        begin_generation = runs.front().generation + 1;
        runs.erase(runs.begin());
      }
      runs.insert(runs.end(), generation_runs.begin(), generation_runs.end());
    }
    ++end_generation;
  }

  bool is_committed(std::uint64_t generation, Term term, std::uint64_t index) const {
    if (generation < begin_generation || generation >= end_generation) return false;
    if (std::ranges::count(runs, generation, &Run::generation) == 0) return term == kFirstTerm;
    return std::ranges::any_of(runs, [&](const Run& run) {
      return run.generation == generation && run.term == term && index < run.end_index;
    });
  }
};

}  // namespace hst::replication

#include "loss_recovery/fec_solver.h"

#include <bitset>
#include <vector>

namespace hst::core {
namespace {

// Bounds the work for one packet. Each gap has two, and so has each window that begins or ends within a gap.
constexpr std::size_t kMaxPartialBlockCount = 48;

// Missing bytes of one block, which each symbol covers either completely or not at all.
struct Unknown {
  OffsetRange range;
  OffsetRange gap;

  bool is_whole_block() const { return range.get_size() == kSymbolSize; }
  std::size_t get_first_column() const { return range.begin.get_value() % kSymbolSize; }
  bool has_column(std::size_t column) const {
    return column >= get_first_column() && column < get_first_column() + range.get_size();
  }
};

std::vector<Unknown> list_unknowns(const OffsetRangeSet& gaps, std::span<const FecSymbol> symbols) {
  std::vector<StreamOffset> window_bounds{StreamOffset{UINT64_MAX}};
  for (const FecSymbol& symbol : symbols)
    window_bounds.insert(window_bounds.end(), {symbol.range.begin, symbol.range.end});
  std::ranges::sort(window_bounds);
  std::vector<Unknown> unknowns;
  for (const OffsetRange& gap : gaps) {
    for (StreamOffset begin = gap.begin; begin < gap.end; begin = unknowns.back().range.end) {
      const StreamOffset block_end = begin + (kSymbolSize - begin.get_value() % kSymbolSize);
      unknowns.push_back(
          {{begin, std::min({block_end, gap.end, *std::ranges::upper_bound(window_bounds, begin)})}, gap});
    }
  }
  return unknowns;
}

// One row for each symbol: its sum, and then its coefficient for each unknown.
class LinearSystem {
 public:
  LinearSystem(std::span<const Unknown> unknowns, std::span<const FecSymbol> symbols)
      : row_size_((2 + (unknowns.size() - 1) / kSymbolSize) * kSymbolSize),
        row_count_(symbols.size()),
        cells_(row_count_ * row_size_) {
    for (std::size_t row_index = 0; row_index < row_count_; ++row_index) {
      const FecSymbol& symbol = symbols[row_index];
      std::copy_n(symbol.sum.begin(), kSymbolSize, get_row(row_index).begin());
      for (std::size_t index = 0; index < unknowns.size(); ++index) {
        const OffsetRange& range = unknowns[index].range;
        if (symbol.range.contains_range(range))
          get_coefficient(row_index, index) = symbol.get_coefficient(range.begin.get_value() / kSymbolSize);
      }
    }
  }

  // One step of Gauss-Jordan elimination. An unknown that is never passed counts as zero.
  void eliminate_unknown(std::size_t unknown_index) {
    const std::size_t rank = pivot_unknowns_.size();
    std::size_t pivot_index = rank;
    while (pivot_index < row_count_ && get_coefficient(pivot_index, unknown_index) == 0) ++pivot_index;
    if (pivot_index == row_count_) return free_unknowns_.push_back(unknown_index);
    const MutableByteView pivot_row = get_row(rank);
    if (pivot_index != rank) add_multiple(1, get_row(pivot_index), pivot_row.data());
    // Adding (factor + 1) times itself multiplies a row by the factor.
    add_multiple(invert_factor(get_coefficient(rank, unknown_index)) ^ 1, pivot_row, pivot_row.data());
    for (std::size_t row_index = 0; row_index < row_count_; ++row_index) {
      const std::uint8_t factor = get_coefficient(row_index, unknown_index);
      if (row_index != rank && factor != 0) add_multiple(factor, pivot_row, get_row(row_index).data());
    }
    pivot_unknowns_.push_back(unknown_index);
  }

  // Calls `visitor` with the index and value of each eliminated unknown. An undetermined value is empty.
  void visit_solutions(const auto& visitor) {
    for (const std::size_t unknown_index : free_unknowns_) visitor(unknown_index, ByteView{});
    for (std::size_t row_index = 0; row_index < pivot_unknowns_.size(); ++row_index) {
      const bool is_determined = std::ranges::all_of(free_unknowns_, [&](std::size_t unknown_index) {
        return get_coefficient(row_index, unknown_index) == 0;
      });
      visitor(pivot_unknowns_[row_index], get_row(row_index).first(is_determined ? kSymbolSize : 0));
    }
  }

 private:
  MutableByteView get_row(std::size_t index) {
    return MutableByteView(cells_).subspan(index * row_size_, row_size_);
  }
  std::uint8_t& get_coefficient(std::size_t row_index, std::size_t unknown_index) {
    return get_row(row_index)[kSymbolSize + unknown_index];
  }

  std::size_t row_size_;
  std::size_t row_count_;
  Bytes cells_;
  std::vector<std::size_t> pivot_unknowns_;  // By row.
  std::vector<std::size_t> free_unknowns_;
};

}  // namespace

OffsetRangeSet solve_gaps(const OffsetRangeSet& gaps, std::span<const FecSymbol> symbols,
                          MutableByteView bytes) {
  const std::vector<Unknown> unknowns = list_unknowns(gaps, symbols);
  if (unknowns.size() - std::ranges::count_if(unknowns, &Unknown::is_whole_block) > kMaxPartialBlockCount)
    return {};

  // Whole blocks are eliminated once. Each run of columns between two boundaries has its own partial blocks.
  LinearSystem common_system(unknowns, symbols);
  std::bitset<kSymbolSize + 1> boundaries;
  for (std::size_t index = 0; index < unknowns.size(); ++index) {
    const Unknown& unknown = unknowns[index];
    if (unknown.is_whole_block()) common_system.eliminate_unknown(index);
    boundaries.set(unknown.get_first_column()).set(unknown.get_first_column() + unknown.range.get_size());
  }

  const auto get_output = [&](StreamOffset offset) { return &bytes[offset - gaps.front().begin]; };
  OffsetRangeSet solved_gaps = gaps;
  for (std::size_t begin = 0, end = 1; end <= kSymbolSize; ++end) {
    if (!boundaries[end]) continue;
    LinearSystem system = common_system;
    for (std::size_t index = 0; index < unknowns.size(); ++index) {
      if (!unknowns[index].is_whole_block() && unknowns[index].has_column(begin))
        system.eliminate_unknown(index);
    }
    system.visit_solutions([&](std::size_t index, ByteView value) {
      const Unknown& unknown = unknowns[index];
      if (value.empty()) return solved_gaps.erase(unknown.gap);
      std::copy_n(&value[begin], end - begin,
                  get_output(unknown.range.begin + (begin - unknown.get_first_column())));
    });
    begin = end;
  }
  for (const OffsetRange& gap : gaps) {
    if (!solved_gaps.contains(gap.begin)) std::fill_n(get_output(gap.begin), gap.get_size(), 0);
  }
  return solved_gaps;
}

}  // namespace hst::core

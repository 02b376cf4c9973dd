#include "recovery/repair_decoder.h"

#include <bitset>

namespace hst::core {
namespace {

// A symbol's window precedes its packet's segment.
constexpr std::size_t kMinHistorySize = kMaxRepairWindow + kBaseDatagramSize;
// Both bound the work for one packet.
constexpr std::size_t kMaxSymbolCount = kSymbolSize;
constexpr std::size_t kMaxGapCount = 16;

// The coefficients of the unknown blocks, and then their sum.
using Row = std::array<std::uint8_t, 2 * kSymbolSize>;

// Gauss-Jordan elimination. Afterwards each remaining row has a leading 1 that no other row shares.
void reduce_rows(std::vector<Row>& rows, std::size_t unknown_count) {
  auto next_row = rows.begin();
  for (std::size_t unknown = 0; unknown < unknown_count; ++unknown) {
    const auto pivot = std::find_if(next_row, rows.end(), [&](const Row& row) { return row[unknown] != 0; });
    if (pivot == rows.end()) continue;
    Row normalized{};
    add_multiple(invert_factor((*pivot)[unknown]), *pivot, normalized.data());
    *pivot = std::exchange(*next_row, {});
    for (Row& row : rows) {
      if (row[unknown] != 0) add_multiple(row[unknown], normalized, row.data());
    }
    *next_row++ = normalized;
  }
  rows.erase(next_row, rows.end());
}

// Whether some run of consecutive gaps is no larger than the symbols that cover no other gap. Without one,
// an elimination is wasted.
bool has_solvable_run(const OffsetRangeSet& gaps, std::span<const RepairSymbol> symbols) {
  for (auto first = gaps.begin(); first != gaps.end(); ++first) {
    std::size_t run_size = 0;
    for (auto last = first; last != gaps.end(); ++last) {
      run_size += last->get_size();
      if (run_size > symbols.size() * kSymbolSize) break;
      const std::size_t symbol_count = std::ranges::count_if(symbols, [&](const RepairSymbol& symbol) {
        return (first == gaps.begin() || symbol.range.begin >= std::prev(first)->end) &&
               (std::next(last) == gaps.end() || symbol.range.end <= std::next(last)->begin);
      });
      if (run_size <= symbol_count * kSymbolSize) return true;
    }
  }
  return false;
}

}  // namespace

void RepairDecoder::add_bytes(StreamOffset offset, ByteView bytes) {
  const StreamOffset end = offset + bytes.size();
  if (end > history_begin_ + (kMinHistorySize + kMinHistorySize / 2)) {
    const StreamOffset begin{end.get_value() - kMinHistorySize};
    const auto removed_size = static_cast<std::ptrdiff_t>(std::min(begin - history_begin_, history_.size()));
    history_.erase(history_.begin(), history_.begin() + removed_size);
    history_begin_ = begin;
    known_.erase({{}, begin});
    std::erase_if(symbols_, [&](const RepairSymbol& symbol) { return symbol.range.begin < begin; });
  }
  if (end <= history_begin_) return;
  history_.resize(std::max(history_.size(), end - history_begin_));
  for (const OffsetRange& range : find_missing({std::max(offset, history_begin_), end})) {
    std::copy_n(&bytes[range.begin - offset], range.get_size(), &history_[range.begin - history_begin_]);
    mark_known(range);
  }
}

void RepairDecoder::add_symbols(PacketNumber packet_number, OffsetRange window, ByteView sums) {
  if (window.begin < history_begin_ || window.end > history_begin_ + history_.size()) return;
  if (known_.contains_range(window)) return;
  const SourceBlocks known_blocks(window.begin, get_view(window));
  const OffsetRange unknown_range{find_missing(window).front().begin, window.end};
  for (std::size_t index = 0; index < sums.size() / kSymbolSize; ++index) {
    RepairSymbol& symbol = symbols_.emplace_back(packet_number, index, unknown_range);
    std::copy_n(&sums[index * kSymbolSize], kSymbolSize, symbol.sum.begin());
    symbol.add_blocks(known_blocks);
  }
  if (symbols_.size() > kMaxSymbolCount) symbols_.erase(symbols_.begin(), symbols_.end() - kMaxSymbolCount);
}

void RepairDecoder::mark_known(OffsetRange range) {
  known_.insert(range);
  std::erase_if(symbols_, [&](const RepairSymbol& symbol) { return known_.contains_range(symbol.range); });
  for (RepairSymbol& symbol : symbols_) {
    const OffsetRange part{std::max(range.begin, symbol.range.begin), std::min(range.end, symbol.range.end)};
    if (!part.is_empty()) symbol.add_blocks({part.begin, get_view(part)});
  }
}

OffsetRangeSet RepairDecoder::find_missing(OffsetRange range) const {
  OffsetRangeSet missing;
  missing.insert(range);
  known_.visit_intersection(range, [&](OffsetRange part) { missing.erase(part); });
  return missing;
}

OffsetRangeSet RepairDecoder::decode() {
  OffsetRangeSet missing;
  // A packet rarely ends with a block, so each run of columns between these has its own unknowns.
  std::bitset<kSymbolSize> boundaries;
  for (const RepairSymbol& symbol : symbols_) {
    for (const OffsetRange& gap : find_missing(symbol.range)) {
      missing.insert(gap);
      boundaries.set(gap.begin.get_value() % kSymbolSize).set(gap.end.get_value() % kSymbolSize);
    }
  }
  // Part of a gap could not be delivered, and would only fragment the known ranges.
  OffsetRangeSet whole_gaps;
  if (missing.size() > kMaxGapCount || !has_solvable_run(missing, symbols_)) return whole_gaps;
  OffsetRangeSet recovered;
  for (std::size_t begin = 0, end = 1; end <= kSymbolSize; ++end) {
    if (end == kSymbolSize || boundaries[end])
      solve_columns({std::exchange(begin, end), end}, missing, recovered);
  }
  for (const OffsetRange& gap : missing) {
    recovered.visit_intersection(gap, [&](OffsetRange part) {
      if (part == gap) return whole_gaps.insert(gap);
      std::fill_n(&history_[part.begin - history_begin_], part.get_size(), 0);
    });
  }
  for (const OffsetRange& gap : whole_gaps) mark_known(gap);
  return whole_gaps;
}

void RepairDecoder::solve_columns(Range<std::size_t> columns, const OffsetRangeSet& missing,
                                  OffsetRangeSet& recovered) {
  absl::InlinedVector<StreamOffset, kSymbolSize> unknowns;  // Each is the first missing byte in its block.
  for (const OffsetRange& gap : missing) {
    const std::size_t distance = (columns.begin - gap.begin.get_value()) % kSymbolSize;
    for (StreamOffset offset = gap.begin + distance; offset < gap.end; offset += kSymbolSize)
      unknowns.push_back(offset);
  }
  if (unknowns.empty() || unknowns.size() > kSymbolSize) return;

  std::vector<Row> rows(symbols_.size());
  for (std::size_t row_index = 0; row_index < rows.size(); ++row_index) {
    const RepairSymbol& symbol = symbols_[row_index];
    for (std::size_t index = 0; index < unknowns.size(); ++index) {
      if (unknowns[index] >= symbol.range.begin && unknowns[index] < symbol.range.end)
        rows[row_index][index] = symbol.get_coefficient(unknowns[index].get_value() / kSymbolSize);
    }
    std::copy_n(symbol.sum.begin(), kSymbolSize, rows[row_index].begin() + kSymbolSize);
  }
  reduce_rows(rows, unknowns.size());
  for (const Row& row : rows) {
    const ByteView coefficients = ByteView(row).first(unknowns.size());
    if (std::ranges::count(coefficients, 0) + 1 != std::ssize(coefficients)) continue;
    const StreamOffset offset = unknowns[std::ranges::find(coefficients, 1) - coefficients.begin()];
    std::copy_n(&row[kSymbolSize + columns.begin], columns.get_size(), &history_[offset - history_begin_]);
    recovered.insert({offset, offset + columns.get_size()});
  }
}

}  // namespace hst::core

#include "loss_recovery/fec_decoder.h"

#include <optional>

#include "loss_recovery/fec_solver.h"

namespace hst::core {
namespace {

// A symbol's window precedes its packet's segment.
constexpr std::size_t kMinHistorySize = kMaxFecWindow + kBaseDatagramSize;
// Both bound the work for one packet. The symbols can replace half of a window.
constexpr std::size_t kMaxSymbolCount = kMaxFecWindow / 2 / kSymbolSize;
constexpr std::ptrdiff_t kMaxGapCount = 20;

// Returns a range within `covered_range` whose gaps are no larger than the symbols within it. Without one, an
// elimination is wasted. Only the latest gaps count, because further symbols follow for those.
std::optional<OffsetRange> find_solvable_range(OffsetRange covered_range, const OffsetRangeSet& gaps,
                                               std::span<const FecSymbol> symbols) {
  for (auto first = gaps.end() - std::min(std::ssize(gaps), kMaxGapCount); first != gaps.end(); ++first) {
    std::optional<OffsetRange> solvable_range;
    std::size_t missing_size = 0;
    for (auto last = first; last != gaps.end(); ++last) {
      missing_size += last->get_size();
      if (missing_size > symbols.size() * kSymbolSize) break;
      const OffsetRange range{first == gaps.begin() ? covered_range.begin : std::prev(first)->end,
                              std::next(last) == gaps.end() ? covered_range.end : std::next(last)->begin};
      const std::size_t symbol_count = std::ranges::count_if(
          symbols, [&](const FecSymbol& symbol) { return range.contains_range(symbol.range); });
      if (missing_size <= symbol_count * kSymbolSize) solvable_range = range;
    }
    if (solvable_range) return solvable_range;
  }
  return std::nullopt;
}

}  // namespace

void FecDecoder::add_bytes(StreamOffset offset, ByteView bytes) {
  const StreamOffset end = offset + bytes.size();
  if (end > history_begin_ + (kMinHistorySize + kMinHistorySize / 4)) {
    const StreamOffset begin{end.get_value() - kMinHistorySize};
    const auto removed_size = static_cast<std::ptrdiff_t>(std::min(begin - history_begin_, history_.size()));
    history_.erase(history_.begin(), history_.begin() + removed_size);
    history_begin_ = begin;
    known_.erase({{}, begin});
    std::erase_if(symbols_, [&](const FecSymbol& symbol) { return symbol.range.begin < begin; });
  }
  if (end <= history_begin_) return;
  history_.resize(std::max(history_.size(), end - history_begin_));
  for (const OffsetRange& range : find_missing({std::max(offset, history_begin_), end})) {
    std::copy_n(&bytes[range.begin - offset], range.get_size(), &history_[range.begin - history_begin_]);
    mark_known(range);
  }
}

void FecDecoder::add_symbols(PacketNumber packet_number, OffsetRange window, ByteView sums) {
  if (window.begin < history_begin_ || window.end > history_begin_ + history_.size()) return;
  if (known_.contains_range(window)) return;
  const SourceBlocks known_blocks(window.begin, get_view(window));
  const OffsetRange unknown_range{find_missing(window).front().begin, window.end};
  for (std::size_t index = 0; index < sums.size() / kSymbolSize; ++index) {
    FecSymbol& symbol = symbols_.emplace_back(packet_number, index, unknown_range);
    std::copy_n(&sums[index * kSymbolSize], kSymbolSize, symbol.sum.begin());
    symbol.add_blocks(known_blocks);
  }
  if (symbols_.size() > kMaxSymbolCount) symbols_.erase(symbols_.begin(), symbols_.end() - kMaxSymbolCount);
}

void FecDecoder::mark_known(OffsetRange range) {
  known_.insert(range);
  std::erase_if(symbols_, [&](const FecSymbol& symbol) { return known_.contains_range(symbol.range); });
  for (FecSymbol& symbol : symbols_) {
    const OffsetRange part{std::max(range.begin, symbol.range.begin), std::min(range.end, symbol.range.end)};
    if (!part.is_empty()) symbol.add_blocks({part.begin, get_view(part)});
  }
}

OffsetRangeSet FecDecoder::find_missing(OffsetRange range) const {
  OffsetRangeSet missing;
  missing.insert(range);
  known_.visit_intersection(range, [&](OffsetRange part) { missing.erase(part); });
  return missing;
}

OffsetRangeSet FecDecoder::decode() {
  if (symbols_.empty()) return {};
  OffsetRange covered_range = symbols_.front().range;
  for (const FecSymbol& symbol : symbols_) {
    covered_range = {std::min(covered_range.begin, symbol.range.begin),
                     std::max(covered_range.end, symbol.range.end)};
  }
  const std::optional<OffsetRange> range =
      find_solvable_range(covered_range, find_missing(covered_range), symbols_);
  if (!range) return {};
  std::vector<FecSymbol> symbols = symbols_;
  std::erase_if(symbols, [&](const FecSymbol& symbol) { return !range->contains_range(symbol.range); });
  const OffsetRangeSet gaps = find_missing(*range);
  OffsetRangeSet recovered =
      solve_gaps(gaps, symbols, MutableByteView(history_).subspan(gaps.front().begin - history_begin_));
  for (const OffsetRange& gap : recovered) mark_known(gap);
  return recovered;
}

}  // namespace hst::core

#pragma once

#include "loss_recovery/fec_code.h"

namespace hst::core {

// Keeps the latest stream bytes, also consumed ones, and recovers the missing ones from FEC symbols.
class FecDecoder {
 public:
  // Bytes before `begin` are neither kept nor recovered.
  explicit FecDecoder(StreamOffset begin = {}) : history_begin_(begin) {}

  void add_bytes(StreamOffset offset, ByteView bytes);
  // Adds a frame's symbols, unless `window` has no missing byte or has bytes outside the history.
  void add_symbols(PacketNumber packet_number, OffsetRange window, ByteView sums);
  // Returns the ranges that this call has recovered.
  OffsetRangeSet decode();
  // Requires that `range` is known.
  ByteView get_view(OffsetRange range) const {
    return ByteView(history_).subspan(range.begin - history_begin_, range.get_size());
  }

 private:
  // Removes the new bytes in `range` from the symbols, which then hold only unknown ones.
  void mark_known(OffsetRange range);
  OffsetRangeSet find_missing(OffsetRange range) const;

  StreamOffset history_begin_;
  Bytes history_;  // Its unknown bytes are zero.
  OffsetRangeSet known_;
  std::vector<FecSymbol> symbols_;  // Oldest first.
};

}  // namespace hst::core

#pragma once

#include <absl/container/inlined_vector.h>
#include <ngtcp2/ngtcp2.h>

#include "hst/types.h"

namespace hst::bench {

// ngtcp2 does not copy stream data, so each byte keeps its address until it is acknowledged. The size is
// bounded by the load generator's outstanding orders.
class QuicSendBuffer {
 public:
  static constexpr std::size_t kMaxVectorCount = 32;  // Fills a packet with the smallest orders.
  using Vectors = absl::InlinedVector<ngtcp2_vec, kMaxVectorCount>;

  bool is_empty() const { return chunks_.empty(); }

  void append_data(ByteView data) {
    if (!data.empty()) chunks_.emplace_back(data.begin(), data.end());
  }

  Vectors get_unsent_data() {
    Vectors vectors;
    for (Position position = sent_; position.index < chunks_.size() && vectors.size() < kMaxVectorCount;
         position = {position.index + 1}) {
      Bytes& chunk = chunks_[position.index];
      vectors.push_back({&chunk[position.offset], chunk.size() - position.offset});
    }
    return vectors;
  }

  void mark_sent(std::size_t size) { advance_position(sent_, size); }

  void mark_acknowledged(std::size_t size) {
    advance_position(acknowledged_, size);
    chunks_.erase(chunks_.begin(), chunks_.begin() + static_cast<std::ptrdiff_t>(acknowledged_.index));
    sent_.index -= acknowledged_.index;
    acknowledged_.index = 0;
  }

 private:
  struct Position {
    std::size_t index = 0;
    std::size_t offset = 0;  // In that chunk.
  };

  void advance_position(Position& position, std::size_t size) const {
    position.offset += size;
    while (position.index < chunks_.size() && position.offset >= chunks_[position.index].size())
      position.offset -= chunks_[position.index++].size();
  }

  std::vector<Bytes> chunks_;
  Position acknowledged_;
  Position sent_;
};

}  // namespace hst::bench

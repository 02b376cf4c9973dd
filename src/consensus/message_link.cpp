#include "consensus/message_link.h"

#include "consensus/encoding.h"

namespace hst::replication {
namespace {

// At 1 Gbit/s the receiver of a large message then hears from its sender every 2 ms.
constexpr std::size_t kFragmentSize = std::size_t{256} << 10;
// The bandwidth-delay product of 1 Gbit/s and 30 ms.
constexpr std::size_t kMaxNetworkBacklogSize = std::size_t{4} << 20;
static_assert(2 * kFragmentSize <= PeerNetwork::kMaxMessageSize &&
              2 * kMaxNetworkBacklogSize <= PeerNetwork::kMaxBacklogSize);

}  // namespace

bool MessageLink::has_network_capacity() const {
  return network_.get_backlog_size(id_) < kMaxNetworkBacklogSize;
}

void MessageLink::send_message(Bytes& message) {
  sent_size_ += message.size();
  const bool is_large = message.size() > kFragmentSize;
  if (!is_large && queue_.empty() && has_network_capacity()) return network_.send_message(id_, message);
  queued_size_ += message.size();
  queue_.push_back(is_large ? std::exchange(message, {}) : message);
  flush_queue();
}

void MessageLink::flush_queue() {
  while (can_flush()) {
    const ByteView remainder = ByteView(queue_.front()).subspan(front_offset_);
    const ByteView part = remainder.first(std::min(remainder.size(), kFragmentSize));
    const bool is_last = part.size() == remainder.size();
    if (is_last && front_offset_ == 0) {
      network_.send_message(id_, part);
    } else {
      network_.send_message(id_, encode_tagged(Fragment{is_last, part}));
    }
    queued_size_ -= part.size();
    front_offset_ = is_last ? 0 : front_offset_ + part.size();
    if (is_last) queue_.pop_front();
  }
}

std::optional<Bytes> MessageLink::add_fragment(const Fragment& fragment) {
  partial_message_.insert(partial_message_.end(), fragment.data.begin(), fragment.data.end());
  if (!fragment.is_last) return std::nullopt;
  return std::exchange(partial_message_, {});
}

}  // namespace hst::replication

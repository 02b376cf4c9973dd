#include "edge/session.h"

namespace hst::edge {

Session::Session(Edge& edge, const SocketAddress& client_address, WakeupCallback wakeup_callback)
    : edge_(edge), client_address_(client_address), wakeup_callback_(std::move(wakeup_callback)) {
  edge_.add_session(*this);
}

Session::~Session() {
  edge_.get_statistics().queued_size -= queued_bytes_.size();
  edge_.remove_session(*this);
}

void Session::write_upstream(ByteView data) {
  edge_.get_statistics().terminal_byte_count += data.size();
  if (queued_bytes_.empty() && connector_ && !is_upstream_held_)
    data = data.subspan(connector_->write(data).size);
  queued_bytes_.insert(queued_bytes_.end(), data.begin(), data.end());
  edge_.get_statistics().queued_size += data.size();
}

void Session::finish_upstream() {
  is_upstream_finished_ = true;
  flush_upstream();
}

void Session::flush_upstream() {
  if (!connector_ || is_upstream_held_) return;
  if (!queued_bytes_.empty()) {
    const std::size_t size = connector_->write(queued_bytes_).size;
    edge_.get_statistics().queued_size -= size;
    queued_bytes_.erase(queued_bytes_.begin(), queued_bytes_.begin() + static_cast<std::ptrdiff_t>(size));
    if (!queued_bytes_.empty()) return;
    queued_bytes_.shrink_to_fit();
  }
  if (is_upstream_finished_) connector_->finish();
}

}  // namespace hst::edge

#include "apps/connect/socket_closer.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

// A peer that writes before it reads must get as far as with a healthy connection, whose four buffers have
// 16 MiB each by default. Beyond that it blocks, so that it cannot write unnoticed for ever.
constexpr std::size_t kMaxDiscardedSize = std::size_t{64} << 20;
// No event reports an acknowledgement. The poll interval doubles between these values.
constexpr Duration kMinPollInterval = std::chrono::milliseconds{1};
constexpr Duration kMaxPollInterval = std::chrono::milliseconds{128};

// Empty for a socket that is not TCP.
std::optional<int> find_tcp_state(const OwnedDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info.tcpi_state;
}

}  // namespace

void set_reset_on_close(const OwnedDescriptor& socket, bool is_enabled) {
  const linger option{.l_onoff = is_enabled, .l_linger = 0};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option) != 0) {
    throw_from_errno("cannot set SO_LINGER");
  }
}

SocketCloser::SocketCloser(EventLoop& loop, OwnedDescriptor socket, ByteView output, Ending ending,
                           std::function<void()> callback)
    : loop_(loop),
      socket_(std::move(socket)),
      output_storage_(output.begin(), output.end()),
      output_(output_storage_),
      ending_(ending),
      callback_(std::move(callback)),
      discard_limit_(kMaxDiscardedSize),
      timer_(loop.add_timer(loop.get_time(), [this] { poll_socket(kMinPollInterval); })) {
  transfer_bytes();
}

SocketCloser::~SocketCloser() {
  loop_.cancel_timer(timer_);
  if (socket_.get() < 0) return;
  loop_.unwatch_descriptor(socket_.get());
  if (const std::size_t size = get_unacknowledged_size(); size > 0) {
    log_warning("discarding bytes that the local peer has not read", {{"size", size}});
  }
}

void SocketCloser::transfer_bytes() {
  if (!output_.empty()) {
    const ssize_t size = send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
    has_lost_output_ = size < 0 && errno != EAGAIN;
    if (size >= 0 || has_lost_output_) output_ = size >= 0 ? output_.subspan(size) : ByteView{};
  }
  if (output_.empty() && ending_ == Ending::kEof) shutdown(socket_.get(), SHUT_WR);
  if (discard_limit_ > 0) {
    std::array<std::uint8_t, 64 << 10> buffer;
    const ssize_t size = recv(socket_.get(), buffer.data(), std::min(buffer.size(), discard_limit_), 0);
    if (size >= 0 || errno != EAGAIN) discard_limit_ = size > 0 ? discard_limit_ - size : 0;
  }
  const Readiness interest{.is_readable = discard_limit_ > 0, .is_writable = !output_.empty()};
  if (interest == Readiness{}) return loop_.unwatch_descriptor(socket_.get());
  loop_.watch_descriptor(socket_.get(), interest, [this](Readiness) { transfer_bytes(); });
}

void SocketCloser::poll_socket(Duration interval) {
  if (get_unacknowledged_size() > 0 && !is_peer_gone()) {
    timer_ = loop_.add_timer(loop_.get_time() + interval,
                             [this, interval] { poll_socket(std::min(2 * interval, kMaxPollInterval)); });
    return;
  }
  loop_.unwatch_descriptor(socket_.get());
  has_lost_output_ |= get_unacknowledged_size() > 0;
  if (ending_ == Ending::kEof) set_reset_on_close(socket_, false);
  socket_ = OwnedDescriptor{};
  std::exchange(callback_, {})();
}

bool SocketCloser::is_peer_gone() const { return find_tcp_state(socket_) == TCP_CLOSE; }

std::size_t SocketCloser::get_unacknowledged_size() const {
  int queued_size = 0;  // A Unix socket writes straight to its peer's queue.
  if (find_tcp_state(socket_)) ioctl(socket_.get(), SIOCOUTQ, &queued_size);
  return output_.size() + queued_size;
}

}  // namespace hst

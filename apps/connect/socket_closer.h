#pragma once

#include <functional>

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst {

// Makes close(2), and so the death of the process, reset the connection. Throws Error.
void set_reset_on_close(const OwnedDescriptor& socket, bool is_enabled);

// Writes the last bytes to a non-blocking stream socket, and closes it once the peer's kernel has them all,
// however long that takes. An earlier reset would discard them, and so would the kernel's timeout for a
// closed socket whose peer does not read.
class SocketCloser {
 public:
  enum class Ending : std::uint8_t { kEof, kReset };

  // `socket` must reset on close. `callback` runs after it is closed, and may destroy this object.
  SocketCloser(EventLoop& loop, OwnedDescriptor socket, ByteView output, Ending ending,
               std::function<void()> callback);
  // Resets a socket that is still open.
  ~SocketCloser();
  SocketCloser(const SocketCloser&) = delete;
  SocketCloser& operator=(const SocketCloser&) = delete;

  // Whether the socket is closed, and the peer's kernel has acknowledged every byte.
  bool is_output_delivered() const { return socket_.get() < 0 && !has_lost_output_; }

 private:
  void transfer_bytes();
  void poll_socket(Duration interval);
  bool is_peer_gone() const;
  std::size_t get_unacknowledged_size() const;

  EventLoop& loop_;
  OwnedDescriptor socket_;
  Bytes output_storage_;
  ByteView output_;
  Ending ending_;
  bool has_lost_output_ = false;
  std::function<void()> callback_;
  std::size_t discard_limit_;  // How much more input to discard.
  TimerId timer_;
};

}  // namespace hst

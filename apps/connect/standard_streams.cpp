#include "apps/connect/standard_streams.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "hst/types.h"
#include "support/errors.h"

namespace hst {
namespace {

constexpr std::size_t kCopySize = 128 << 10;
constexpr int kSocketBufferSize = 1 << 20;

// The parent process may have made a standard stream non-blocking.
bool is_retryable(int error) { return error == EINTR || error == EAGAIN; }

// Returns false, with errno set, if a write fails.
bool write_all(int descriptor, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(descriptor, bytes.data(), bytes.size());
    if (size >= 0) {
      bytes = bytes.subspan(size);
    } else if (is_retryable(errno)) {
      pollfd watch{.fd = descriptor, .events = POLLOUT};
      poll(&watch, 1, -1);
    } else {
      return false;
    }
  }
  return true;
}

void copy_standard_input(int socket, std::uint64_t skip_size) {
  Bytes buffer(kCopySize);
  while (true) {
    pollfd watches[] = {{.fd = STDIN_FILENO, .events = POLLIN}, {.fd = socket}};
    if (poll(watches, std::size(watches), -1) < 0) continue;
    if (watches[1].revents != 0) return;  // The other end is closed.
    const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size == 0) break;
    if (size < 0 && !is_retryable(errno)) throw_from_errno("cannot read stdin");
    if (size < 0) continue;
    const std::size_t skipped_size = std::min<std::uint64_t>(skip_size, size);
    skip_size -= skipped_size;
    if (!write_all(socket, ByteView{buffer}.first(size).subspan(skipped_size))) return;
  }
  if (skip_size > 0) throw_invalid_input("stdin ends {} bytes before --input-offset", skip_size);
  shutdown(socket, SHUT_WR);
}

void copy_standard_output(int socket) {
  Bytes buffer(kCopySize);
  while (true) {
    pollfd watch{.fd = socket, .events = POLLIN};
    poll(&watch, 1, -1);
    const ssize_t size = read(socket, buffer.data(), buffer.size());
    // ECONNRESET replaces the EOF, after the last byte, if the other end was closed with unread input.
    if (size == 0 || (size < 0 && !is_retryable(errno))) return;
    if (size > 0 && !write_all(STDOUT_FILENO, ByteView{buffer}.first(size)))
      throw_from_errno("cannot write to stdout");
  }
}

}  // namespace

StandardStreams::StandardStreams(std::uint64_t skip_size,
                                 const std::function<void(const std::string&)>& error_callback) {
  int sockets[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets) != 0) {
    throw_from_errno("cannot create a socket pair");
  }
  loop_socket_ = OwnedDescriptor{sockets[0]};
  thread_socket_ = OwnedDescriptor{sockets[1]};
  for (const int socket : sockets)
    setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kSocketBufferSize, sizeof kSocketBufferSize);

  const auto run_copy = [error_callback, socket = thread_socket_.get()](
                            const std::function<void(int)>& copy_stream) -> std::optional<std::string> {
    try {
      copy_stream(socket);
      return std::nullopt;
    } catch (const Error& error) {
      error_callback(error.what());
      return error.what();
    }
  };
  input_error_ = std::async(std::launch::async, run_copy,
                            [skip_size](int socket) { copy_standard_input(socket, skip_size); });
  output_error_ = std::async(std::launch::async, run_copy, copy_standard_output);
}

bool StandardStreams::wait_for_output(std::chrono::milliseconds timeout) const {
  return output_error_.wait_for(timeout) == std::future_status::ready;
}

}  // namespace hst

#include "edge_runtime/tls_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>

#include "edge_runtime/tls_context.h"
#include "support/errors.h"

namespace hst::edge {
namespace {

OwnedDescriptor start_connection(const SocketAddress& address) {
  sockaddr_storage storage{};
  const unsigned size = to_sockaddr(address, storage);
  OwnedDescriptor descriptor{socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (descriptor.get() < 0) throw_from_errno("socket");
  // The handshake reports a failure.
  std::ignore = connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&storage), size);
  return descriptor;
}

}  // namespace

TlsSocket::TlsSocket(EventLoop& loop, SSL_CTX& context, OwnedDescriptor descriptor, Listener& listener)
    : loop_(loop), descriptor_(std::move(descriptor)), listener_(listener), ssl_(SSL_new(&context)) {
  const int is_enabled = 1;
  setsockopt(descriptor_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  require_success(ssl_ && SSL_set_fd(ssl_.get(), descriptor_.get()), "cannot create a TLS connection");
  SSL_set_accept_state(ssl_.get());
  update_interest();
}

TlsSocket::TlsSocket(EventLoop& loop, SSL_CTX& context, const SocketAddress& address, Listener& listener)
    : TlsSocket(loop, context, start_connection(address), listener) {
  SSL_set_connect_state(ssl_.get());
  is_write_blocked_ = true;
  update_interest();
}

void TlsSocket::handle_readiness(Readiness readiness) {
  if (state_ == State::kShutDown) {
    const ssize_t size = recv(descriptor_.get(), nullptr, INT_MAX, MSG_TRUNC);
    if (size == 0 || (size < 0 && errno != EAGAIN)) disconnect();
    return;
  }
  // A socket that is not watched for input reports only errors as readable.
  if (readiness.is_readable && !interest_.is_readable) return disconnect();
  const bool was_write_blocked = std::exchange(is_write_blocked_, false);
  if (state_ == State::kHandshaking) {
    if (const int result = SSL_do_handshake(ssl_.get()); result != 1) {
      handle_error(result);
    } else {
      state_ = State::kOpen;
      listener_.handle_handshake();
    }
  }
  if (is_open() && !backlog_.empty()) {
    const auto size = static_cast<std::ptrdiff_t>(write_records(backlog_));
    backlog_ = Bytes(backlog_.begin() + size, backlog_.end());
    if (size > 0 && is_open()) listener_.handle_progress();
  }
  if (is_open() && interest_.is_readable && (readiness.is_readable || was_write_blocked)) read_records();
  update_interest();
}

// One read of the socket for each iteration, which bounds a connection's share of it.
void TlsSocket::read_records() {
  std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> buffer;  // NOLINT(*-member-init): SSL_read() fills it.
  // The limit applies to a sender that keeps a partial record in OpenSSL's buffer. What that buffer has
  // beyond it is less than one read of the socket.
  constexpr std::size_t kMaxTurnSize = 4 * sizeof buffer;
  std::size_t turn_size = 0;
  do {
    if (turn_size >= kMaxTurnSize) SSL_set_read_ahead(ssl_.get(), 0);
    const int size = SSL_read(ssl_.get(), buffer.data(), buffer.size());
    if (size <= 0) {
      handle_error(size);
      break;
    }
    turn_size += size;
    listener_.handle_data(ByteView(buffer).first(size));
  } while (is_open() && SSL_has_pending(ssl_.get()) == 1);
  SSL_set_read_ahead(ssl_.get(), 1);
}

void TlsSocket::send(ByteView data) {
  if (!is_open()) return;
  if (backlog_.empty()) data = data.subspan(write_records(data));
  backlog_.insert(backlog_.end(), data.begin(), data.end());
  update_interest();
}

std::size_t TlsSocket::write_records(ByteView data) {
  std::size_t offset = 0;
  while (offset < data.size()) {
    const int size = SSL_write(ssl_.get(), data.data() + offset, static_cast<int>(data.size() - offset));
    if (size <= 0) {
      handle_error(size);
      if (!is_write_blocked_) disconnect();
      break;
    }
    offset += size;
  }
  return offset;
}

void TlsSocket::handle_error(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  ERR_clear_error();
  if (error == SSL_ERROR_WANT_WRITE) {
    is_write_blocked_ = true;
  } else if (error == SSL_ERROR_ZERO_RETURN && is_open() && !std::exchange(has_input_ended_, true)) {
    listener_.handle_input_end();
  } else if (error != SSL_ERROR_WANT_READ) {
    disconnect();
  }
}

void TlsSocket::set_reading(bool is_reading) {
  is_reading_ = is_reading;
  update_interest();
}

void TlsSocket::shut_down(bool sends_close_notify) {
  if (!is_open()) return;
  if (sends_close_notify) SSL_shutdown(ssl_.get());
  ERR_clear_error();
  shutdown(descriptor_.get(), SHUT_WR);
  state_ = State::kShutDown;
  update_interest();
}

bool TlsSocket::may_be_revoked(SSL_CTX& context) const {
  if (SSL_get_verify_mode(ssl_.get()) == SSL_VERIFY_NONE) return false;
  return state_ == State::kHandshaking ||
         (is_open() && is_revoked(context, *get_peer_certificate(), SSL_get_peer_cert_chain(ssl_.get())));
}

void TlsSocket::disconnect() {
  if (std::exchange(state_, State::kDisconnected) == State::kDisconnected) return;
  loop_.unwatch_descriptor(descriptor_.get());
  listener_.handle_disconnect();
}

void TlsSocket::update_interest() {
  if (state_ == State::kDisconnected) return;
  const Readiness interest = state_ == State::kShutDown
                                 ? Readiness{.is_readable = true}
                                 : Readiness{is_reading_ && !has_input_ended_, is_write_blocked_};
  if (std::exchange(interest_, interest) == interest) return;
  loop_.watch_descriptor(
      descriptor_.get(), interest, [this](Readiness readiness) { handle_readiness(readiness); },
      "tls_socket");
}

}  // namespace hst::edge

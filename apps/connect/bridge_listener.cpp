#include "apps/connect/bridge_listener.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cstring>

#include "apps/connect/socket_owner.h"
#include "support/errors.h"
#include "support/logging.h"
#include "support/standard_error.h"

namespace hst {
namespace {

constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

OwnedDescriptor create_listening_socket(const SocketAddress& address) {
  sockaddr_storage storage;
  const socklen_t size = to_sockaddr(address, storage);
  const std::string error_message = fmt::format("cannot listen on TCP address {}", to_string(address));
  OwnedDescriptor result{socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  const int is_enabled = 1;
  // Accepted sockets inherit TCP_NODELAY.
  if (result.get() < 0 ||
      setsockopt(result.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) != 0 ||
      setsockopt(result.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled) != 0 ||
      bind(result.get(), reinterpret_cast<sockaddr*>(&storage), size) != 0 ||
      listen(result.get(), SOMAXCONN) != 0) {
    throw_from_errno(error_message);
  }
  return result;
}

// Empty if the socket at `peer` belongs to a user who can read this process's credentials anyway.
std::optional<std::string> get_refusal_reason(const SocketAddress& peer, const SocketAddress& local_address) {
  const std::optional<uid_t> user = find_socket_owner(peer, local_address);
  if (!user) return "its user is unknown, because its socket is closed or sock_diag is unavailable";
  if (*user == geteuid() || *user == 0) return std::nullopt;
  return fmt::format("it belongs to user {}, and the bridge to user {}", *user, geteuid());
}

}  // namespace

BridgeListener::BridgeListener(VenueClient& client, const SocketAddress& address, bool allows_other_users)
    : client_(client), socket_(create_listening_socket(address)), allows_other_users_(allows_other_users) {
  watch_socket();
}

BridgeListener::~BridgeListener() {
  close_socket();
  client_.get_loop().cancel_timer(print_timer_);
}

SocketAddress BridgeListener::get_local_address() const {
  sockaddr_storage storage;
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  if (getsockname(socket_.get(), address, &size) != 0) throw_from_errno("cannot read the listening address");
  return from_sockaddr(*address);
}

void BridgeListener::shut_down(const std::string& reason) {
  close_socket();
  for (auto& [bridge_id, bridge] : bridges_) bridge.abort(reason);
  stop_loop_if_finished();
}

void BridgeListener::watch_socket() {
  client_.get_loop().watch_descriptor(socket_.get(), {.is_readable = true},
                                      [this](Readiness) { accept_connection(); });
}

void BridgeListener::close_socket() {
  client_.get_loop().cancel_timer(retry_timer_);
  client_.get_loop().unwatch_descriptor(socket_.get());
  socket_ = OwnedDescriptor{};
}

void BridgeListener::accept_connection() {
  sockaddr_storage storage;
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  OwnedDescriptor connection{accept4(socket_.get(), address, &size, SOCK_NONBLOCK | SOCK_CLOEXEC)};
  if (connection.get() < 0) {
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    // At the descriptor limit the socket stays readable, so watching it would spin.
    log_warning("cannot accept a TCP connection", {{"cause", std::strerror(errno)}});
    client_.get_loop().unwatch_descriptor(socket_.get());
    retry_timer_ =
        client_.get_loop().add_timer(read_clock() + kAcceptRetryInterval, [this] { watch_socket(); });
    return;
  }
  const SocketAddress peer_address = from_sockaddr(*address);
  const std::string peer = to_string(peer_address);
  const std::uint64_t bridge_id = ++last_bridge_id_;
  try {
    bridges_.try_emplace(bridge_id, client_, std::move(connection),
                         [=, this](const BridgeResult& result) { finish_bridge(bridge_id, peer, result); });
    if (!allows_other_users_) {
      // The bridge has read and sent nothing yet. Its abort resets the socket and reports the offsets.
      if (const auto reason = get_refusal_reason(peer_address, get_local_address()))
        return bridges_.at(bridge_id).abort("refused without --allow-other-users: " + *reason);
    }
    log_info("TCP connection accepted", {{"peer", peer}});
  } catch (const Error& error) {
    log_error("TCP connection refused", {{"peer", peer}, {"cause", error.what()}});
  }
}

void BridgeListener::finish_bridge(std::uint64_t bridge_id, const std::string& peer,
                                   const BridgeResult& result) {
  if (result.failure) {
    unprinted_failures_.push_back(fmt::format("TCP peer {}: {}", peer, format_failure(result)));
  } else {
    log_info("TCP connection completed", {{"peer", peer}});
  }
  bridges_.erase(bridge_id);
  print_failures();
}

void BridgeListener::print_failures() {
  constexpr std::size_t kMaxUnprintedCount = 100'000;
  constexpr std::chrono::milliseconds kPrintInterval{100};
  while (!unprinted_failures_.empty() &&
         (is_stderr_writable() || unprinted_failures_.size() > kMaxUnprintedCount)) {
    // fmt::print would throw on a write error, which would end every other connection.
    std::fprintf(stderr, "hst connect: %s\n", unprinted_failures_.front().c_str());
    unprinted_failures_.pop_front();
  }
  client_.get_loop().cancel_timer(print_timer_);
  if (!unprinted_failures_.empty())
    print_timer_ = client_.get_loop().add_timer(read_clock() + kPrintInterval, [this] { print_failures(); });
  stop_loop_if_finished();
}

void BridgeListener::stop_loop_if_finished() {
  if (socket_.get() < 0 && bridges_.empty() && unprinted_failures_.empty()) client_.get_loop().stop();
}

}  // namespace hst

#include "apps/connect/bridge_listener.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "apps/connect/tcp_peer.h"
#include "support/errors.h"
#include "support/logging.h"
#include "support/standard_error.h"

namespace hst {
namespace {

constexpr std::chrono::milliseconds kAcceptRetryInterval{100};
// After a termination signal, how long the TCP peers have to read their remaining bytes.
constexpr std::chrono::seconds kShutdownReadTimeout{10};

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
  if (!allows_other_users_) {
    hold_fin_segments(socket_);
    if (!is_closed_socket_user_known()) {
      log_warning(
          "the kernel forgets a closed socket's user, so a TCP peer that closes at once needs "
          "--allow-other-users");
    }
  }
  watch_socket();
}

BridgeListener::~BridgeListener() {
  close_socket();
  client_.get_loop().cancel_timer(print_timer_);
  client_.get_loop().cancel_timer(discard_timer_);
}

SocketAddress BridgeListener::get_local_address() const { return get_socket_address(socket_); }

void BridgeListener::shut_down(const Reason& reason) {
  close_socket();
  for (auto& [bridge_id, bridge] : bridges_) bridge.abort(reason);
  discard_timer_ = client_.get_loop().add_timer(read_clock() + kShutdownReadTimeout, [this] {
    for (auto& [bridge_id, bridge] : bridges_) bridge.discard_output();
  });
  stop_loop_if_finished();
}

void BridgeListener::abandon_bridges() {
  for (auto& [bridge_id, bridge] : bridges_) {
    bridge.report_result();
    bridge.discard_output();
  }
  bridges_.clear();
  if (!unprinted_lines_.empty()) client_.get_loop().run();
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
  try {
    start_bridge(std::move(connection), peer_address);
  } catch (const Error& error) {
    log_error("TCP connection refused", {{"peer", to_string(peer_address)}, {"cause", error.what()}});
  }
}

void BridgeListener::start_bridge(OwnedDescriptor connection, const SocketAddress& peer_address) {
  std::optional<std::string> refusal_reason;
  if (!allows_other_users_) {
    refusal_reason = get_refusal_reason(peer_address, get_local_address());
    release_fin_segments(connection);
  }
  const std::string peer = to_string(peer_address);
  const auto print_line = [this, peer](const std::string& text) {
    unprinted_lines_.push_back(fmt::format("TCP peer {}: {}", peer, text));
    print_lines();
  };
  const auto print_result = [print_line, peer](const BridgeResult& result) {
    if (result.failure) return print_line(format_failure(result));
    log_info("TCP connection completed", {{"peer", peer}});
  };
  const std::uint64_t bridge_id = ++last_bridge_id_;
  const auto remove_bridge = [this, bridge_id] {
    bridges_.erase(bridge_id);
    stop_loop_if_finished();
  };
  bridges_.try_emplace(bridge_id, client_, std::move(connection),
                       Bridge::Callbacks{print_line, print_result, remove_bridge});
  // The bridge has read and sent nothing yet. Its abort resets the socket and reports the offsets.
  if (refusal_reason)
    return bridges_.at(bridge_id).abort("refused without --allow-other-users: " + *refusal_reason);
  log_info("TCP connection accepted", {{"peer", peer}});
}

void BridgeListener::print_lines() {
  constexpr std::size_t kMaxUnprintedCount = 100'000;
  constexpr std::chrono::milliseconds kPrintInterval{100};
  while (!unprinted_lines_.empty() &&
         (is_stderr_writable() || unprinted_lines_.size() > kMaxUnprintedCount)) {
    // fmt::print would throw on a write error, which would end every other connection.
    std::fprintf(stderr, "hst connect: %s\n", unprinted_lines_.front().c_str());
    unprinted_lines_.pop_front();
  }
  client_.get_loop().cancel_timer(print_timer_);
  if (!unprinted_lines_.empty())
    print_timer_ = client_.get_loop().add_timer(read_clock() + kPrintInterval, [this] { print_lines(); });
  stop_loop_if_finished();
}

void BridgeListener::stop_loop_if_finished() {
  if (socket_.get() < 0 && bridges_.empty() && unprinted_lines_.empty()) client_.get_loop().stop();
}

}  // namespace hst

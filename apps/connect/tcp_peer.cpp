#include "apps/connect/tcp_peer.h"

#include <linux/filter.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cstddef>
#include <cstring>

#include "support/errors.h"

namespace hst {
namespace {

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

inet_diag_sockid make_socket_id(const SocketAddress& source, const SocketAddress& destination) {
  inet_diag_sockid socket_id{.idiag_sport = htons(source.port),
                             .idiag_dport = htons(destination.port),
                             .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  const std::size_t size = source.is_ipv4() ? sizeof(in_addr) : sizeof(in6_addr);
  const std::size_t offset = source.ip.size() - size;
  std::memcpy(socket_id.idiag_src, &source.ip[offset], size);
  std::memcpy(socket_id.idiag_dst, &destination.ip[offset], size);
  return socket_id;
}

std::optional<inet_diag_msg> query_socket(const SocketAddress& source, const SocketAddress& destination) {
  const NetlinkMessage<inet_diag_req_v2> request{
      .header = {.nlmsg_len = sizeof request,
                 .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                 .nlmsg_flags = NLM_F_REQUEST},
      .body = {.sdiag_family = static_cast<std::uint8_t>(source.is_ipv4() ? AF_INET : AF_INET6),
               .sdiag_protocol = IPPROTO_TCP,
               .id = make_socket_id(source, destination)}};
  NetlinkMessage<inet_diag_msg> reply{};
  const OwnedDescriptor netlink{
      socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)};
  // The kernel queues its reply during send(). Without a match, it returns a listener.
  if (send(netlink.get(), &request, sizeof request, 0) != sizeof request ||
      recv(netlink.get(), &reply, sizeof reply, 0) != sizeof reply ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY ||
      reply.body.id.idiag_dport != request.body.id.idiag_dport) {
    return std::nullopt;
  }
  return reply.body;
}

void attach_fin_filter(const OwnedDescriptor& socket) {
  // The filter of a TCP socket sees the segment from its header on, and returns how many bytes to keep.
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(tcphdr, th_flags)),
                                BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_FIN, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)};
  const sock_fprog program{.len = std::size(instructions), .filter = instructions};
  // If this fails, a peer that closes before it is accepted has no known user.
  setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

// Some kernels report user 0 for every closed socket, so this closes one whose user is not 0.
bool probe_closed_socket_user() try {
  const OwnedDescriptor listener = create_listening_socket(parse_address("127.0.0.1:0"));
  attach_fin_filter(listener);
  const SocketAddress destination = get_socket_address(listener);
  OwnedDescriptor client{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  const uid_t user = std::max<uid_t>(geteuid(), 1);
  sockaddr_storage storage;
  const socklen_t size = to_sockaddr(destination, storage);
  const timeval timeout{.tv_sec = 1};  // A firewall may drop the SYN.
  if (fchown(client.get(), user, static_cast<gid_t>(-1)) != 0 ||
      setsockopt(client.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout) != 0 ||
      connect(client.get(), reinterpret_cast<sockaddr*>(&storage), size) != 0) {
    return false;
  }
  const SocketAddress source = get_socket_address(client);
  client = OwnedDescriptor{};
  const std::optional<inet_diag_msg> entry = query_socket(source, destination);
  return entry && entry->idiag_inode == 0 && entry->idiag_uid == user;
} catch (const Error&) {
  return false;
}

}  // namespace

OwnedDescriptor create_listening_socket(const SocketAddress& address) {
  sockaddr_storage storage;
  const socklen_t size = to_sockaddr(address, storage);
  const std::string error_message = fmt::format("cannot listen on TCP address {}", to_string(address));
  OwnedDescriptor result{socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  const int is_enabled = 1;
  // Accepted sockets inherit the options. Without SO_OOBINLINE, recv() would skip an urgent byte.
  if (result.get() < 0 ||
      setsockopt(result.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) != 0 ||
      setsockopt(result.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled) != 0 ||
      setsockopt(result.get(), SOL_SOCKET, SO_OOBINLINE, &is_enabled, sizeof is_enabled) != 0 ||
      bind(result.get(), reinterpret_cast<sockaddr*>(&storage), size) != 0 ||
      listen(result.get(), SOMAXCONN) != 0) {
    throw_from_errno(error_message);
  }
  return result;
}

SocketAddress get_socket_address(const OwnedDescriptor& socket) {
  sockaddr_storage storage;
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  if (getsockname(socket.get(), address, &size) != 0) throw_from_errno("cannot read a socket's address");
  return from_sockaddr(*address);
}

bool is_closed_socket_user_known() {
  static const bool is_known = probe_closed_socket_user();
  return is_known;
}

std::optional<uid_t> find_socket_owner(const SocketAddress& source, const SocketAddress& destination) {
  const std::optional<inet_diag_msg> entry = query_socket(source, destination);
  if (!entry) return std::nullopt;
  const bool is_open = entry->idiag_inode != 0;
  if (is_open || (entry->idiag_state == TCP_FIN_WAIT1 && is_closed_socket_user_known()))
    return entry->idiag_uid;
  return std::nullopt;
}

bool has_peer_finished(const OwnedDescriptor& socket) {
  sockaddr_storage storage;
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  if (getpeername(socket.get(), address, &size) != 0 || storage.ss_family == AF_UNIX) return false;
  const std::optional<inet_diag_msg> entry =
      query_socket(from_sockaddr(*address), get_socket_address(socket));
  return entry && entry->idiag_state != TCP_ESTABLISHED;
}

void hold_fin_segments(const OwnedDescriptor& listening_socket) {
  if (is_closed_socket_user_known()) attach_fin_filter(listening_socket);
}

void release_fin_segments(const OwnedDescriptor& accepted_socket) {
  const int unused = 0;
  if (setsockopt(accepted_socket.get(), SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused) != 0 &&
      errno != ENOENT) {
    throw_from_errno("cannot detach the socket filter");
  }
}

}  // namespace hst

#include "apps/connect/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <cstring>

#include "support/files.h"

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

}  // namespace

std::optional<uid_t> find_socket_owner(const SocketAddress& source, const SocketAddress& destination) {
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
  // The kernel queues its reply during send().
  if (send(netlink.get(), &request, sizeof request, 0) != sizeof request ||
      recv(netlink.get(), &reply, sizeof reply, 0) != sizeof reply ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  // A closed socket has no inode and may report user 0. Without a match, the kernel returns a listener.
  if (reply.body.idiag_inode == 0 || reply.body.id.idiag_dport != request.body.id.idiag_dport)
    return std::nullopt;
  return reply.body.idiag_uid;
}

}  // namespace hst

#include "tests/support/network_namespace.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <bit>

#include "support/errors.h"

namespace hst {
namespace {

constexpr const char* kTunPath = "/dev/net/tun";

ifreq make_request(const std::string& device_name) {
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

void configure_device(unsigned operation, ifreq request) {
  const OwnedDescriptor control_socket{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (ioctl(control_socket.get(), operation, &request) != 0)
    throw_from_errno(std::string("cannot configure the device ") + request.ifr_name);
}

void enable_device(const std::string& name) {
  ifreq request = make_request(name);
  request.ifr_flags = IFF_UP;
  configure_device(SIOCSIFFLAGS, request);
}

void set_device_address(const std::string& name, unsigned operation, const std::string& address) {
  ifreq request = make_request(name);
  request.ifr_addr =
      std::bit_cast<sockaddr>(sockaddr_in{.sin_family = AF_INET, .sin_addr = {inet_addr(address.c_str())}});
  configure_device(operation, request);
}

OwnedDescriptor open_device_queue(const std::string& name, int flags) {
  OwnedDescriptor queue{open(kTunPath, O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  ifreq request = make_request(name);
  request.ifr_flags = static_cast<short>(IFF_NO_PI | flags);
  if (ioctl(queue.get(), TUNSETIFF, &request) != 0) throw_from_errno("cannot create the device " + name);
  return queue;
}

void start_device(const std::string& name, const std::string& address) {
  set_device_address(name, SIOCSIFADDR, address);
  set_device_address(name, SIOCSIFNETMASK, "255.255.255.0");
  enable_device(name);
}

}  // namespace

bool enter_network_namespace() {
  if (access(kTunPath, R_OK | W_OK) != 0) return false;
  if (unshare(CLONE_NEWNET) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return false;
  enable_device("lo");
  return true;
}

OwnedDescriptor create_network_device(DeviceKind kind, const std::string& name, const std::string& address) {
  OwnedDescriptor device = open_device_queue(name, kind == DeviceKind::kTun ? IFF_TUN : IFF_TAP);
  start_device(name, address);
  return device;
}

std::vector<OwnedDescriptor> create_multiqueue_device(const std::string& name, const std::string& address,
                                                      std::size_t queue_count) {
  std::vector<OwnedDescriptor> queues(queue_count);
  for (OwnedDescriptor& queue : queues) queue = open_device_queue(name, IFF_TUN | IFF_MULTI_QUEUE);
  // The default of 500 packets overflows while a reader is descheduled.
  ifreq request = make_request(name);
  request.ifr_qlen = 1 << 14;
  configure_device(SIOCSIFTXQLEN, request);
  start_device(name, address);
  return queues;
}

}  // namespace hst

// A private network, which has no route to any other.
#pragma once

#include <string>
#include <vector>

#include "support/files.h"

namespace hst {

// Moves the process, which must have one thread, to a new network namespace whose loopback device is up.
// Returns false if the system does not permit that, or has no TUN driver.
[[nodiscard]] bool enter_network_namespace();

enum class DeviceKind : std::uint8_t {
  kTun,  // Carries IP packets.
  kTap,  // Carries Ethernet frames, and so it needs ARP.
};

// Creates a device with the IPv4 `address` in a /24 subnet. The non-blocking descriptor is its other end.
OwnedDescriptor create_network_device(DeviceKind kind, const std::string& name, const std::string& address);
// Creates a TUN device with `queue_count` descriptors. The kernel sends each flow to one of them.
std::vector<OwnedDescriptor> create_multiqueue_device(const std::string& name, const std::string& address,
                                                      std::size_t queue_count);

}  // namespace hst

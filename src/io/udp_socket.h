#pragma once

#include <optional>

#include "hst/address.h"
#include "io/descriptor.h"

namespace hst::io {

// A bound, non-blocking UDP socket that never fragments. [::] also carries IPv4.
class UdpSocket {
 public:
  // Throws Error.
  UdpSocket(SocketAddress bind_address, std::size_t buffer_size);

  int get_descriptor() const { return descriptor_.get(); }
  const SocketAddress& get_local_address() const { return local_address_; }
  bool supports_segmentation_offload() const;
  // A warning, if the kernel granted less than `requested_size` in either direction.
  std::optional<std::string> check_buffer_sizes(std::size_t requested_size) const;
  // The number of incoming messages that the kernel has dropped.
  std::uint32_t read_drop_count() const;

 private:
  Descriptor descriptor_;
  SocketAddress local_address_;
};

}  // namespace hst::io

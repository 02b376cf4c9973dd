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
  // The same as get_descriptor() until replace_send_buffer().
  int get_send_descriptor() const { return send_descriptor_ ? send_descriptor_->get() : descriptor_.get(); }
  // Continues with an empty send buffer, in a new socket that has the same address and receives nothing. The
  // kernel still sends the datagrams of the previous buffer. Throws Error.
  void replace_send_buffer();
  const SocketAddress& get_local_address() const { return local_address_; }
  bool supports_segmentation_offload() const;
  // A warning, if the kernel granted less than `buffer_size` in either direction.
  std::optional<std::string> check_buffer_sizes() const;
  // The number of incoming messages that the kernel has dropped.
  std::uint32_t read_drop_count() const;

 private:
  Descriptor descriptor_;
  std::optional<Descriptor> send_descriptor_;
  SocketAddress local_address_;
  std::size_t buffer_size_;
};

}  // namespace hst::io

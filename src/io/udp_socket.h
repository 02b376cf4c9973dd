#pragma once

#include <linux/filter.h>

#include <optional>
#include <span>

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
  // Opens a second socket with this address, which from then on receives the datagrams of peer links. It must
  // precede replace_send_buffer(). Throws Error.
  UdpSocket open_link_socket();
  const SocketAddress& get_local_address() const { return local_address_; }
  bool supports_segmentation_offload() const;
  // A warning, if the kernel granted less than `buffer_size` in either direction.
  std::optional<std::string> check_buffer_sizes() const;
  // The number of incoming messages that the kernel has dropped.
  std::uint32_t read_drop_count() const;

 private:
  UdpSocket(Descriptor descriptor, const SocketAddress& local_address, std::size_t buffer_size)
      : descriptor_(std::move(descriptor)), local_address_(local_address), buffer_size_(buffer_size) {}

  // Returns another socket with this address. `filter` selects the receiver of each datagram.
  Descriptor share_address(std::span<const sock_filter> filter);

  Descriptor descriptor_;
  std::optional<Descriptor> send_descriptor_;
  SocketAddress local_address_;
  std::size_t buffer_size_;
  bool has_link_socket_ = false;
};

}  // namespace hst::io

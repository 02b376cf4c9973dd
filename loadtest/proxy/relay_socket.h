// A UDP socket that receives and sends in batches and can use any local IPv4 address.
#pragma once

#include <absl/functional/function_ref.h>

#include "hst/address.h"
#include "hst/types.h"
#include "support/files.h"

namespace hst::proxy {

struct IncomingDatagram {
  SocketAddress source;
  std::uint32_t local_ip = 0;    // Host byte order. Set only on an alias socket.
  TimePoint arrival_time;        // From the kernel, so that the receiver's wake-up latency does not count.
  bool is_continuation = false;  // It left its sender in one offloaded send with the previous datagram.
  ByteView payload;
};

struct OutgoingDatagram {
  SocketAddress destination;
  std::uint32_t local_ip = 0;  // Required on an alias socket.
  // Only consecutive datagrams with the same nonzero value share an offloaded send. Equal addresses are not
  // enough, because several terminals may share a socket.
  std::uint64_t offload_group = 0;
  Bytes payload;
};

class RelaySocket {
 public:
  // Both throw Error.
  static RelaySocket bind_address(const SocketAddress& address);
  // One free port on all of 127.0.0.0/8, unreachable from other machines.
  static RelaySocket bind_aliases();

  int get_descriptor() const { return descriptor_.get(); }
  SocketAddress get_local_address() const;
  // Reads one batch without blocking, and returns whether it was full. `handler` must not read from another
  // socket.
  bool receive_batch(absl::FunctionRef<void(const IncomingDatagram&)> handler);
  void send_batch(std::span<const OutgoingDatagram> datagrams);
  // Datagrams lost to a full receive buffer or a failed send.
  std::uint64_t get_drop_count() const;

 private:
  explicit RelaySocket(int family);
  void set_option(int level, int name, int value);
  void bind_to(const SocketAddress& address);
  // Makes one system call and returns the number of datagrams that were sent or dropped.
  std::size_t send_prefix(std::span<const OutgoingDatagram> datagrams);

  OwnedDescriptor descriptor_;
  TimePoint last_arrival_time_;
  bool is_offload_enabled_ = true;
  std::uint64_t send_error_count_ = 0;
};

}  // namespace hst::proxy

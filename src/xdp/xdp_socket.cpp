#include "hst/xdp_socket.h"

#include <algorithm>
#include <bit>

#include "xdp/filter_program.h"
#include "xdp/frame_queue.h"
#include "xdp/hop_table.h"
#include "xdp/kernel_routes.h"

namespace hst::xdp {
namespace {

// The descriptor is writable while its ring has room, so epoll does not report when a busy device recovers.
constexpr Duration kSendRetryDelay = std::chrono::microseconds{100};

// What the sockets of one interface share.
struct Binding {
  EventLoop& loop;
  SocketAddress address;
  NetworkInterface interface = find_interface(address);
  FilterProgram program{interface, address, FrameQueue::kMaxFrameSize};
  std::size_t max_payload_size = std::min(FrameLayout::kIpOffset + interface.mtu, FrameQueue::kMaxFrameSize) -
                                 get_layout(address).get_payload_offset();
  // A received frame is not authenticated yet, so its MAC addresses never decide where a reply goes.
  KernelRoutes routes{interface, address};
  HopTable hops{};
};

class XdpSocket final : public DatagramSocket {
 public:
  XdpSocket(std::shared_ptr<Binding> binding, std::uint32_t queue_index, std::uint32_t receive_buffer_count)
      : queue_(binding->interface, queue_index, receive_buffer_count), binding_(std::move(binding)) {
    binding_->program.add_socket(queue_index, queue_.get_descriptor());
  }

  ~XdpSocket() override { binding_->loop.cancel_timer(retry_timer_); }

  int get_descriptor() const override { return queue_.get_descriptor(); }

  ReceiveResult receive_datagrams() override {
    datagrams_.clear();
    const std::span<const ByteView> frames = queue_.receive_frames();
    for (const ByteView bytes : frames) {
      if (const auto datagram = parse_frame(bytes, binding_->address)) datagrams_.push_back(*datagram);
    }
    return {datagrams_, frames.size() == FrameQueue::kMaxBatchSize};
  }

  bool can_send(const Transmit& transmit) const override {
    return transmit.size <= binding_->max_payload_size && find_hop(transmit.destination).has_value();
  }

  void send_datagrams(DatagramSequence datagrams) override {
    while (!datagrams.is_empty()) {
      const MutableByteView buffer = queue_.get_send_buffer();
      if (buffer.empty()) break;
      const auto [transmits, payload] = datagrams.take_prefix(1);
      const SocketAddress& destination = transmits.front().destination;
      // The entry may have been evicted since can_send(), and the route removed.
      if (const std::optional<MacAddress> hop = find_hop(destination)) {
        queue_.queue_frame(write_frame({binding_->interface.mac_address, *hop}, binding_->address,
                                       destination, payload, buffer));
      } else {
        ++send_error_count_;
      }
    }
    send_error_count_ += datagrams.transmits.size();
    send_queued_frames();
  }

  SocketStatistics get_statistics() const override { return {queue_.read_drop_count(), send_error_count_}; }

 private:
  std::optional<MacAddress> find_hop(const SocketAddress& destination) const {
    return binding_->hops.find_hop(destination, binding_->loop.get_time(), [this](const SocketAddress& host) {
      return binding_->routes.find_next_hop(host);
    });
  }

  void send_queued_frames() {
    binding_->loop.cancel_timer(std::exchange(retry_timer_, {}));
    if (queue_.send_queued_frames()) return;
    retry_timer_ = binding_->loop.add_timer(read_clock() + kSendRetryDelay, [this] { send_queued_frames(); });
  }

  FrameQueue queue_;
  std::shared_ptr<Binding> binding_;
  std::vector<ReceivedDatagram> datagrams_;
  std::uint64_t send_error_count_ = 0;
  TimerId retry_timer_;
};

// Like the kernel, it doubles the requested size. A driver in zero-copy mode holds up to 1,024 buffers
// itself.
std::uint32_t count_receive_buffers(std::size_t buffer_size) {
  constexpr std::size_t kMinCount = 2048;
  constexpr std::size_t kMaxCount = 65'536;
  return std::bit_ceil(std::clamp(buffer_size / (FrameQueue::kBufferSize / 2), kMinCount, kMaxCount));
}

}  // namespace
}  // namespace hst::xdp

namespace hst {

std::vector<std::unique_ptr<DatagramSocket>> open_xdp_sockets(EventLoop& loop, const SocketAddress& address,
                                                              std::size_t buffer_size) {
  const auto binding = std::make_shared<xdp::Binding>(xdp::Binding{loop, address});
  std::vector<std::unique_ptr<DatagramSocket>> sockets(binding->interface.receive_queue_count);
  for (std::uint32_t index = 0; index < sockets.size(); ++index)
    sockets[index] =
        std::make_unique<xdp::XdpSocket>(binding, index, xdp::count_receive_buffers(buffer_size));
  return sockets;
}

}  // namespace hst

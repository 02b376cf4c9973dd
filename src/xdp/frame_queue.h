#pragma once

#include <sys/mman.h>
#include <xdp/xsk.h>

#include <memory>
#include <vector>

#include "hst/datagram_socket.h"
#include "xdp/network_interface.h"

namespace hst::xdp {

// One queue of an interface, as an AF_XDP socket with its rings and the buffers that it shares with the
// kernel.
class FrameQueue {
 public:
  static constexpr std::size_t kMaxBatchSize = 64;
  // The smallest buffer that the kernel accepts, of which it reserves the beginning.
  static constexpr std::size_t kBufferSize = 2048;
  static constexpr std::size_t kMaxFrameSize = kBufferSize - XDP_PACKET_HEADROOM;

  // `receive_buffer_count` must be a power of two. Throws Error.
  FrameQueue(const NetworkInterface& interface, std::uint32_t queue_index,
             std::uint32_t receive_buffer_count);
  FrameQueue(const FrameQueue&) = delete;
  FrameQueue& operator=(const FrameQueue&) = delete;

  int get_descriptor() const { return xsk_socket__fd(socket_.get()); }
  // Returns at most kMaxBatchSize frames, which are valid until the next call.
  std::span<const ByteView> receive_frames();

  // Returns the buffer for the next frame to send. It is empty if the device has not sent the earlier ones.
  MutableByteView get_send_buffer();
  // The first `size` bytes of that buffer are a frame.
  void queue_frame(std::size_t size);
  // Returns false if the device was busy, so that frames wait for another call.
  [[nodiscard]] bool send_queued_frames();

  std::uint64_t read_drop_count() const;

 private:
  // Twice what a UdpDriver sends in one iteration.
  static constexpr std::uint32_t kSendBufferCount = 2048;

  struct Unmapper {
    std::size_t size;
    void operator()(std::uint8_t* memory) const { munmap(memory, size); }
  };
  struct Deleter {
    void operator()(xsk_umem* umem) const { xsk_umem__delete(umem); }
    void operator()(xsk_socket* socket) const { xsk_socket__delete(socket); }
  };

  // Returns zero or a negative error number.
  int open_socket(const NetworkInterface& interface, std::uint32_t queue_index,
                  std::uint32_t receive_buffer_count);
  void refill_receive_buffers();
  void collect_sent_buffers();

  // libxdp keeps pointers to the rings, and requires that they start as zero.
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod send_ring_{};
  xsk_ring_cons completion_ring_{};
  // Not from malloc, which could reuse it while the device still writes to it after the close.
  std::unique_ptr<std::uint8_t, Unmapper> memory_;
  std::unique_ptr<xsk_umem, Deleter> umem_;
  std::unique_ptr<xsk_socket, Deleter> socket_;
  // Both hold offsets in memory_, of buffers that the kernel does not have.
  std::vector<std::uint64_t> receive_buffers_;
  std::vector<std::uint64_t> send_buffers_;  // A stack, so that few of them occupy the cache.
  std::vector<ByteView> received_frames_;
};

}  // namespace hst::xdp

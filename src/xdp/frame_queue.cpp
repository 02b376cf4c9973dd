#include "xdp/frame_queue.h"

#include <sys/socket.h>

#include <thread>
#include <utility>

#include "hst/event_loop.h"

namespace hst::xdp {
namespace {

// The kernel releases the queue of a closed socket asynchronously, after a few RCU grace periods.
constexpr Duration kQueueReleaseTimeout = std::chrono::seconds{10};
constexpr Duration kBindRetryInterval = std::chrono::milliseconds{10};

}  // namespace

FrameQueue::FrameQueue(const NetworkInterface& interface, std::uint32_t queue_index,
                       std::uint32_t receive_buffer_count) {
  const TimePoint deadline = read_clock() + kQueueReleaseTimeout;
  int result = open_socket(interface, queue_index, receive_buffer_count);
  for (; result == -EBUSY && read_clock() < deadline;
       result = open_socket(interface, queue_index, receive_buffer_count))
    std::this_thread::sleep_for(kBindRetryInterval);
  check_xdp_result(result, "open an AF_XDP socket", interface);
  // In copy mode, this limits the frames that wait in the device.
  const int send_buffer_size = kSendBufferCount * kBufferSize;
  setsockopt(get_descriptor(), SOL_SOCKET, SO_SNDBUFFORCE, &send_buffer_size, sizeof send_buffer_size);

  for (std::size_t index = 0; index < receive_buffer_count + kSendBufferCount; ++index)
    (index < receive_buffer_count ? receive_buffers_ : send_buffers_).push_back(index * kBufferSize);
  refill_receive_buffers();
}

int FrameQueue::open_socket(const NetworkInterface& interface, std::uint32_t queue_index,
                            std::uint32_t receive_buffer_count) {
  umem_.reset();
  fill_ring_ = send_ring_ = {};
  receive_ring_ = completion_ring_ = {};
  const std::size_t memory_size = (receive_buffer_count + kSendBufferCount) * kBufferSize;
  void* memory = mmap(nullptr, memory_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return -errno;
  // The receive buffers are used in turn, so most frames would miss the TLB. A failure only costs speed.
  madvise(memory, memory_size, MADV_HUGEPAGE);
  memory_ = {static_cast<std::uint8_t*>(memory), Unmapper{memory_size}};

  const xsk_umem_config umem_config{
      .fill_size = receive_buffer_count, .comp_size = kSendBufferCount, .frame_size = kBufferSize};
  xsk_umem* umem = nullptr;
  if (const int error =
          xsk_umem__create(&umem, memory_.get(), memory_size, &fill_ring_, &completion_ring_, &umem_config))
    return error;
  umem_.reset(umem);

  // The kernel selects zero-copy mode if the driver has it.
  xsk_socket_config socket_config{
      .rx_size = receive_buffer_count, .tx_size = kSendBufferCount, .bind_flags = XDP_USE_NEED_WAKEUP};
  socket_config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
  xsk_socket* socket = nullptr;
  const int error = xsk_socket__create(&socket, interface.name.c_str(), queue_index, umem, &receive_ring_,
                                       &send_ring_, &socket_config);
  if (error == 0) socket_.reset(socket);
  return error;
}

std::span<const ByteView> FrameQueue::receive_frames() {
  refill_receive_buffers();
  received_frames_.clear();
  std::uint32_t first_index = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&receive_ring_, kMaxBatchSize, &first_index);
  for (std::uint32_t index = 0; index < count; ++index) {
    const xdp_desc& frame = *xsk_ring_cons__rx_desc(&receive_ring_, first_index + index);
    // Another processor or the device has written the frame.
    __builtin_prefetch(memory_.get() + frame.addr);
    received_frames_.emplace_back(memory_.get() + frame.addr, frame.len);
    receive_buffers_.push_back(frame.addr - frame.addr % kBufferSize);
  }
  xsk_ring_cons__release(&receive_ring_, count);
  return received_frames_;
}

// The fill ring can hold every receive buffer.
void FrameQueue::refill_receive_buffers() {
  std::uint32_t index = 0;
  const std::uint32_t count = xsk_ring_prod__reserve(&fill_ring_, receive_buffers_.size(), &index);
  if (count == 0) return;
  for (const std::uint64_t offset : receive_buffers_)
    *xsk_ring_prod__fill_addr(&fill_ring_, index++) = offset;
  xsk_ring_prod__submit(&fill_ring_, count);
  receive_buffers_.clear();
  if (xsk_ring_prod__needs_wakeup(&fill_ring_) != 0) recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT);
}

MutableByteView FrameQueue::get_send_buffer() {
  if (send_buffers_.empty()) collect_sent_buffers();
  if (send_buffers_.empty() || xsk_prod_nb_free(&send_ring_, 1) == 0) return {};
  return {memory_.get() + send_buffers_.back(), kMaxFrameSize};
}

void FrameQueue::queue_frame(std::size_t size) {
  std::uint32_t index = 0;
  xsk_ring_prod__reserve(&send_ring_, 1, &index);
  *xsk_ring_prod__tx_desc(&send_ring_, index) = {.addr = send_buffers_.back(),
                                                 .len = static_cast<std::uint32_t>(size)};
  xsk_ring_prod__submit(&send_ring_, 1);
  send_buffers_.pop_back();
}

bool FrameQueue::send_queued_frames() {
  bool is_blocked = false;
  // In copy mode, one call sends at most 32 frames. EAGAIN means either that or a busy device.
  for (std::uint32_t previous_count = UINT32_MAX; xsk_ring_prod__needs_wakeup(&send_ring_) != 0;) {
    const std::uint32_t queued_count = kSendBufferCount - xsk_prod_nb_free(&send_ring_, kSendBufferCount);
    is_blocked = std::exchange(previous_count, queued_count) == queued_count;
    if (queued_count == 0 || is_blocked) break;
    send(get_descriptor(), nullptr, 0, MSG_DONTWAIT);
  }
  collect_sent_buffers();
  return !is_blocked;
}

void FrameQueue::collect_sent_buffers() {
  std::uint32_t first_index = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&completion_ring_, kSendBufferCount, &first_index);
  for (std::uint32_t index = 0; index < count; ++index)
    send_buffers_.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, first_index + index));
  xsk_ring_cons__release(&completion_ring_, count);
}

std::uint64_t FrameQueue::read_drop_count() const {
  xdp_statistics statistics{};
  socklen_t size = sizeof statistics;
  getsockopt(get_descriptor(), SOL_XDP, XDP_STATISTICS, &statistics, &size);
  return statistics.rx_dropped + statistics.rx_ring_full;
}

}  // namespace hst::xdp

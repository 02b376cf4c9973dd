// Server CPU time to echo one 160-byte datagram for 10,000 client sockets, over a veth pair between two new
// network namespaces. One thread plays both sides, so wake-ups are excluded.
// g++ -std=c++20 -O2 socket_calls.cpp -luring -lxdp -lbpf && ./a.out mmsg|io_uring|af_xdp
#include <arpa/inet.h>
#include <fcntl.h>
#include <liburing.h>
#include <sched.h>
#include <sys/epoll.h>
#include <unistd.h>
#include <xdp/xsk.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "cpu_clock.h"

constexpr int kMaxBatchSize = 64;
constexpr int kFrameCount = 256;
constexpr int kFrameSize = 4096;
constexpr int kPayloadSize = 160;
alignas(4096) char frames[kFrameCount][kFrameSize];
const sockaddr_in kServerAddress{AF_INET, htons(7000), {inet_addr("10.0.0.2")}};

int bind_server_socket() {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  require_success(
      bind(descriptor, reinterpret_cast<const sockaddr*>(&kServerAddress), sizeof kServerAddress) == 0,
      "bind");
  return descriptor;
}

struct MmsgServer {
  MmsgServer() { epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event); }
  int echo_datagrams() {
    epoll_wait(epoll, &event, 1, 1000);
    for (int index = 0; index < count; ++index) {
      vectors[index] = {frames[index], kFrameSize};
      messages[index].msg_hdr = {&addresses[index], sizeof(sockaddr_in), &vectors[index], 1};
    }
    count = recvmmsg(descriptor, messages, kMaxBatchSize, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index) vectors[index].iov_len = messages[index].msg_len;
    return sendmmsg(descriptor, messages, count, 0);
  }
  int descriptor = bind_server_socket();
  int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN};
  int count = kMaxBatchSize;
  mmsghdr messages[kMaxBatchSize];
  iovec vectors[kMaxBatchSize];
  sockaddr_in addresses[kMaxBatchSize];
};

// Multishot recvmsg into provided buffers, a registered descriptor, deferred task work, no send completions.
struct UringServer {
  UringServer() {
    errno = -io_uring_queue_init(256, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    require_success(errno == 0, "io_uring_queue_init");
    const int descriptor = bind_server_socket();
    io_uring_register_files(&ring, &descriptor, 1);
    io_uring_buf_ring_init(buffers);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<__u64>(buffers), .ring_entries = kFrameCount};
    require_success(io_uring_register_buf_ring(&ring, &registration, 0) == 0, "io_uring_register_buf_ring");
    for (int index = 0; index < kFrameCount; ++index) provide_buffer(index);
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recvmsg_multishot(entry, 0, &layout, 0);
    entry->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    io_uring_submit(&ring);
  }
  void provide_buffer(int index) {
    io_uring_buf_ring_add(buffers, frames[index], kFrameSize, index, kFrameCount - 1, 0);
    io_uring_buf_ring_advance(buffers, 1);
  }
  int echo_datagrams() {
    io_uring_submit_and_wait(&ring, 1);
    io_uring_cqe* completions[kMaxBatchSize];
    const int count = io_uring_peek_batch_cqe(&ring, completions, kMaxBatchSize);
    for (int index = 0; index < count; ++index) {
      errno = -completions[index]->res;
      require_success(errno < 0, "multishot recvmsg");
      const int frame_index = completions[index]->flags >> IORING_CQE_BUFFER_SHIFT;
      auto* received = reinterpret_cast<io_uring_recvmsg_out*>(frames[frame_index]);
      vectors[index] = {io_uring_recvmsg_payload(received, &layout), received->payloadlen};
      messages[index] = {io_uring_recvmsg_name(received), sizeof(sockaddr_in), &vectors[index], 1};
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_sendmsg(entry, 0, &messages[index], 0);
      entry->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
      provide_buffer(frame_index);
    }
    io_uring_cq_advance(&ring, count);
    return io_uring_submit(&ring);
  }
  io_uring ring;
  io_uring_buf_ring* buffers =
      static_cast<io_uring_buf_ring*>(std::aligned_alloc(4096, kFrameCount * sizeof(io_uring_buf)));
  msghdr layout{.msg_namelen = sizeof(sockaddr_in)};
  msghdr messages[kMaxBatchSize];
  iovec vectors[kMaxBatchSize];
};

// veth supports only copy mode.
struct XdpServer {
  XdpServer() {
    errno = -xsk_umem__create(&memory, frames, sizeof frames, &fill_ring, &completion_ring, nullptr);
    require_success(errno == 0, "xsk_umem__create");
    errno = -xsk_socket__create(&xdp_socket, "server", 0, memory, &receive_ring, &send_ring, nullptr);
    require_success(errno == 0, "xsk_socket__create");
    for (int index = 0; index < kFrameCount; ++index) provide_frame(index * kFrameSize);
  }
  void provide_frame(__u64 address) {
    __u32 index = 0;
    xsk_ring_prod__reserve(&fill_ring, 1, &index);
    *xsk_ring_prod__fill_addr(&fill_ring, index) = address;
    xsk_ring_prod__submit(&fill_ring, 1);
  }
  int echo_datagrams() {
    int count = 0;
    __u32 index = 0;
    for (; xsk_ring_cons__peek(&receive_ring, 1, &index); xsk_ring_cons__release(&receive_ring, 1)) {
      const xdp_desc descriptor = *xsk_ring_cons__rx_desc(&receive_ring, index);
      char* frame = static_cast<char*>(xsk_umem__get_data(frames, descriptor.addr));
      if (descriptor.len != 42 + kPayloadSize) {
        provide_frame(descriptor.addr);
        continue;
      }
      for (const auto& [offset, size] : {std::pair{0, 6}, {26, 4}, {34, 2}})
        std::swap_ranges(frame + offset, frame + offset + size, frame + offset + size);
      frame[40] = frame[41] = 0;  // No UDP checksum.
      xsk_ring_prod__reserve(&send_ring, 1, &index);
      *xsk_ring_prod__tx_desc(&send_ring, index) = descriptor;
      ++count;
    }
    xsk_ring_prod__submit(&send_ring, count);
    for (int sent_count = 0; sent_count < count;) {
      sendto(xsk_socket__fd(xdp_socket), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
      for (; xsk_ring_cons__peek(&completion_ring, 1, &index); ++sent_count) {
        provide_frame(*xsk_ring_cons__comp_addr(&completion_ring, index));
        xsk_ring_cons__release(&completion_ring, 1);
      }
    }
    return count;
  }
  xsk_umem* memory;
  xsk_socket* xdp_socket;
  xsk_ring_prod fill_ring{}, send_ring{};
  xsk_ring_cons completion_ring{}, receive_ring{};
};

void measure_server(auto&& server, const std::vector<int>& clients) {
  std::minstd_rand random;
  char payload[kPayloadSize]{};
  for (const int batch_size : {8, kMaxBatchSize}) {
    constexpr int kDatagramCount = 64'000;
    double cpu_time = 0;
    for (int count = 0; count < kDatagramCount; count += batch_size) {
      std::vector<int> senders(batch_size);
      for (int& sender : senders)
        send(sender = clients[random() % clients.size()], payload, sizeof payload, 0);
      const double start_time = read_microseconds(CLOCK_THREAD_CPUTIME_ID);
      for (int echoed_count = 0; echoed_count < batch_size;) echoed_count += server.echo_datagrams();
      cpu_time += read_microseconds(CLOCK_THREAD_CPUTIME_ID) - start_time;
      for (const int sender : senders)
        require_success(recv(sender, payload, sizeof payload, 0) == kPayloadSize, "recv");
    }
    std::printf(" %.2f", cpu_time / kDatagramCount);
  }
  std::puts("");
}

int main(int, char** arguments) {
  alarm(20);
  const auto run_command = [](const std::string& command) {
    require_success(std::system(command.c_str()) == 0, command.c_str());
  };
  require_success(unshare(CLONE_NEWNET) == 0, "unshare");
  const int server_namespace = open("/proc/self/ns/net", O_RDONLY);
  require_success(unshare(CLONE_NEWNET) == 0, "unshare");
  run_command(
      "ip link add client address 2:0:0:0:0:1 type veth peer name server address 2:0:0:0:0:2 netns "
      "/proc/self/fd/" +
      std::to_string(server_namespace));
  run_command(
      "ip address add 10.0.0.1/24 dev client && ip link set client up && ip neighbor add 10.0.0.2 lladdr "
      "2:0:0:0:0:2 dev client");
  std::vector<int> clients(10'000);
  for (int& client : clients) {
    client = socket(AF_INET, SOCK_DGRAM, 0);
    require_success(
        connect(client, reinterpret_cast<const sockaddr*>(&kServerAddress), sizeof kServerAddress) == 0,
        "connect");
  }
  require_success(setns(server_namespace, CLONE_NEWNET) == 0, "setns");
  run_command(
      "ip address add 10.0.0.2/24 dev server && ip link set server up && ip neighbor add 10.0.0.1 lladdr "
      "2:0:0:0:0:1 dev server && sleep 1.1");

  const std::string design = arguments[1];
  std::printf("%s", design.c_str());
  if (design == "mmsg") measure_server(MmsgServer{}, clients);
  if (design == "io_uring") measure_server(UringServer{}, clients);
  if (design == "af_xdp") measure_server(XdpServer{}, clients);
}

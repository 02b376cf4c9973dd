// The other end is a socket of the kernel, which checks the headers and the checksums.
#include "hst/xdp_socket.h"

#include <fmt/core.h>

#include <random>
#include <set>

#include "tests/support/assertions.h"
#include "tests/system/xdp/veth_test.h"

namespace hst {

// The linker's --wrap option defines these symbol names.
ssize_t call_real_send(int descriptor, const void* data, std::size_t size, int flags) asm("__real_send");
ssize_t intercept_send(int descriptor, const void* data, std::size_t size, int flags) asm("__wrap_send");

namespace {

using testing::HasSubstr;

constexpr std::uint16_t kXdpPort = 7000;

int busy_descriptor = -1;  // send() fails on it with EAGAIN.

class PlainSocket {
 public:
  explicit PlainSocket(const SocketAddress& address)
      : descriptor_(
            socket(address.is_ipv4() ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    sockaddr_storage storage{};
    const unsigned size = to_sockaddr(address, storage);
    EXPECT_EQ(bind(descriptor_.get(), reinterpret_cast<sockaddr*>(&storage), size), 0);
  }

  void send_payload(const SocketAddress& destination, ByteView payload) const {
    sockaddr_storage storage{};
    const unsigned size = to_sockaddr(destination, storage);
    EXPECT_EQ(sendto(descriptor_.get(), payload.data(), payload.size(), 0,
                     reinterpret_cast<sockaddr*>(&storage), size),
              std::ssize(payload));
  }

  int get_descriptor() const { return descriptor_.get(); }

  Bytes receive_payload() const {
    Bytes payload(kMaxDatagramSize);
    ssize_t size = 0;
    EXPECT_TRUE(wait_until([&] {
      size = recv(descriptor_.get(), payload.data(), payload.size(), 0);
      return size >= 0;
    }));
    payload.resize(std::max<ssize_t>(size, 0));
    return payload;
  }

 private:
  OwnedDescriptor descriptor_;
};

struct XdpSocketTest : VethTest, testing::WithParamInterface<bool> {
  void SetUp() override {
    VethTest::SetUp();
    if (IsSkipped()) return;
    if (!is_ipv4 && !std::filesystem::exists("/proc/net/if_inet6")) GTEST_SKIP() << "the kernel has no IPv6";
    kernel_socket.emplace(server_address);
    sockets = open_sockets(server_address);
    veth_pair->enter_side(Side::kClient);
    client.emplace(client_address);
    veth_pair->enter_side(Side::kServer);
    // The kernel resolves the neighbor.
    kernel_socket->send_payload(client_address, {});
    client->receive_payload();
  }

  std::string format_ip(const SocketAddress& address) const {
    const std::string text = to_string(address);
    return is_ipv4 ? text.substr(0, text.find(':')) : text.substr(1, text.find(']') - 1);
  }

  void send_reply(const SocketAddress& destination, std::string_view text) {
    const Transmit transmit{destination, text.size()};
    ASSERT_TRUE(sockets.front()->can_send(transmit));
    sockets.front()->send_datagrams({{&transmit, 1}, to_bytes(text)});
  }

  std::vector<std::unique_ptr<DatagramSocket>> open_sockets(const SocketAddress& address) {
    return open_xdp_sockets(loop, address, /*buffer_size=*/0);
  }

  Bytes make_payload(std::size_t size) {
    Bytes payload(size);
    std::ranges::generate(payload, std::ref(generator));
    return payload;
  }

  // Returns the number of datagrams that have arrived so far.
  std::size_t poll_sockets() {
    for (const auto& socket : sockets) {
      for (const auto& [source, payload] : socket->receive_datagrams().datagrams) {
        received.emplace_back(source, Bytes(payload.begin(), payload.end()));
        used_descriptors.insert(socket->get_descriptor());
      }
    }
    return received.size();
  }

  void expect_arrival(const PlainSocket& sender, const SocketAddress& sender_address, const Bytes& payload) {
    sender.send_payload(server_address, payload);
    ASSERT_TRUE(wait_until([&] { return poll_sockets() > 0; }));
    EXPECT_THAT(std::exchange(received, {}), testing::ElementsAre(std::pair{sender_address, payload}));
  }

  const bool is_ipv4 = GetParam();
  const std::size_t max_payload_size = 1500 - (is_ipv4 ? 28 : 48);
  const SocketAddress server_address = VethPair::make_address(Side::kServer, kXdpPort, is_ipv4);
  const SocketAddress client_address = VethPair::make_address(Side::kClient, kXdpPort, is_ipv4);
  EventLoop loop;  // Its time stands still until it runs.
  std::optional<PlainSocket> kernel_socket;
  std::optional<PlainSocket> client;
  std::vector<std::unique_ptr<DatagramSocket>> sockets;
  std::vector<std::pair<SocketAddress, Bytes>> received;
  std::set<int> used_descriptors;
  std::mt19937 generator;
};

TEST_P(XdpSocketTest, EchoesEverySizeUpToTheMtu) {
  for (std::size_t step = 0; step <= 16 && !HasFailure(); ++step) {
    for (const std::size_t size : {step, max_payload_size - step}) {
      const Bytes payload = make_payload(size);
      expect_arrival(*client, client_address, payload);
      const Transmit transmit{client_address, size};
      ASSERT_TRUE(sockets.front()->can_send(transmit));
      sockets.front()->send_datagrams({{&transmit, 1}, payload});
      EXPECT_EQ(client->receive_payload(), payload);
    }
  }
  EXPECT_FALSE(sockets.front()->can_send({client_address, max_payload_size + 1}));
}

TEST_P(XdpSocketTest, BatchesReuseTheBuffersInBothDirections) {
  constexpr std::size_t kBatchSize = 50;
  const std::vector<Transmit> transmits(kBatchSize, {client_address, 1});
  expect_arrival(*client, client_address, {});
  for (int batch_count = 0; batch_count < 50 && !HasFailure(); ++batch_count) {
    const Bytes payloads = make_payload(kBatchSize);
    sockets.back()->send_datagrams({transmits, payloads});
    for (const std::uint8_t byte : payloads) {
      ASSERT_EQ(client->receive_payload(), Bytes{byte});
      client->send_payload(server_address, Bytes{byte});
    }
    ASSERT_TRUE(wait_until([&] { return poll_sockets() == kBatchSize; }));
    for (std::size_t index = 0; index < kBatchSize; ++index)
      EXPECT_EQ(received[index].second, Bytes{payloads[index]});
    received.clear();
  }
}

TEST_P(XdpSocketTest, ReceivesFromEveryQueue) {
  veth_pair->enter_side(Side::kClient);
  // A hash of the port selects the queue.
  for (std::uint16_t port = 8000; port < 8100 && !HasFailure(); ++port) {
    const SocketAddress address{client_address.ip, port};
    expect_arrival(PlainSocket(address), address, make_payload(10));
  }
  EXPECT_EQ(used_descriptors.size(), kQueueCount);
}

TEST_P(XdpSocketTest, KernelGetsOtherPortsFragmentsAndLargeFrames) {
  const SocketAddress other_address{server_address.ip, kXdpPort + 1};
  const PlainSocket other_socket(other_address);
  client->send_payload(other_address, to_bytes("other"));
  EXPECT_EQ(to_text(other_socket.receive_payload()), "other");

  const Bytes payload = make_payload(2000);
  client->send_payload(server_address, payload);
  EXPECT_EQ(kernel_socket->receive_payload(), payload);

  ASSERT_TRUE(run_ip_command("link set server mtu 3000"));
  veth_pair->enter_side(Side::kClient);
  ASSERT_TRUE(run_ip_command("link set client mtu 3000"));
  client->send_payload(server_address, payload);
  EXPECT_EQ(kernel_socket->receive_payload(), payload);
  EXPECT_EQ(poll_sockets(), 0);
}

TEST_P(XdpSocketTest, KernelSendsUnlessItHasAConfirmedNeighborOnTheInterface) {
  SocketAddress unknown_address = client_address;
  ++unknown_address.ip.back();
  for (const SocketAddress& address :
       {unknown_address, server_address, VethPair::make_address(Side::kClient, kXdpPort, !is_ipv4)})
    EXPECT_FALSE(sockets.front()->can_send({address, 1})) << to_string(address);

  const auto is_left_to_kernel = [&] { return !sockets.front()->can_send({client_address, 1}); };
  EXPECT_FALSE(is_left_to_kernel());
  ASSERT_TRUE(
      run_ip_command(fmt::format("neighbor change {} dev server nud stale", format_ip(client_address))));
  EXPECT_TRUE(run_until(loop, is_left_to_kernel));
  kernel_socket->send_payload(client_address, {});
  EXPECT_TRUE(run_until(loop, [&] { return !is_left_to_kernel(); }));
}

TEST_P(XdpSocketTest, RepliesFollowTheRouteToARouter) {
  const SocketAddress remote_address = parse_address(is_ipv4 ? "198.18.0.1:7000" : "[2001:2:0:1::1]:7000");
  ASSERT_TRUE(run_ip_command(
      fmt::format("route add {} via {}", format_ip(remote_address), format_ip(client_address))));
  veth_pair->enter_side(Side::kClient);
  ASSERT_TRUE(run_ip_command(
      fmt::format("address add {} dev client{}", format_ip(remote_address), is_ipv4 ? "" : " nodad")));
  const PlainSocket remote_socket(remote_address);
  send_reply(remote_address, "reply");
  EXPECT_EQ(to_text(remote_socket.receive_payload()), "reply");
}

TEST_P(XdpSocketTest, ReceivedFrameDoesNotSetTheMacAddressOfReplies) {
  ASSERT_TRUE(run_ip_command(
      fmt::format("neighbor replace {} dev server lladdr 02:00:00:00:00:01", format_ip(client_address))));
  veth_pair->enter_side(Side::kClient);
  ASSERT_TRUE(run_ip_command("link set client address 02:00:00:00:00:02"));
  ASSERT_TRUE(run_ip_command(
      fmt::format("neighbor replace {} dev client lladdr 02:00:00:00:00:03", format_ip(server_address))));
  expect_arrival(*client, client_address, make_payload(10));
  ASSERT_TRUE(run_ip_command("link set client address 02:00:00:00:00:01"));
  send_reply(client_address, "reply");
  EXPECT_EQ(to_text(client->receive_payload()), "reply");
}

TEST_P(XdpSocketTest, SendIsRetriedAfterEagain) {
  expect_arrival(*client, client_address, {});
  busy_descriptor = sockets.front()->get_descriptor();
  send_reply(client_address, "reply");
  loop.run_once(read_clock() + std::chrono::milliseconds{10});
  busy_descriptor = -1;
  const auto has_reply = [&] { return recv(client->get_descriptor(), nullptr, 0, MSG_PEEK) >= 0; };
  EXPECT_FALSE(has_reply());
  ASSERT_TRUE(run_until(loop, has_reply));
  EXPECT_EQ(to_text(client->receive_payload()), "reply");
}

TEST_P(XdpSocketTest, OverflowIsCounted) {
  EXPECT_TRUE(wait_until([&] {
    for (int count = 0; count < 200; ++count) client->send_payload(server_address, to_bytes("order"));
    return sockets.front()->get_statistics().receive_drops + sockets.back()->get_statistics().receive_drops >
           0;
  }));
}

TEST_P(XdpSocketTest, InterfaceHasOneUserAtATime) {
  EXPECT_THAT(get_error_message([&] { open_sockets(server_address); }),
              HasSubstr("another process uses XDP"));
  expect_arrival(*client, client_address, make_payload(10));
  sockets.clear();
  client->send_payload(server_address, to_bytes("kernel"));
  EXPECT_EQ(to_text(kernel_socket->receive_payload()), "kernel");
  sockets = open_sockets(server_address);
  expect_arrival(*client, client_address, make_payload(10));
}

TEST_P(XdpSocketTest, ErrorsNameAnUnsuitableAddress) {
  EXPECT_THAT(get_error_message([&] { open_sockets({.port = kXdpPort}); }),
              HasSubstr("not the wildcard [::]:7000"));
  EXPECT_THAT(get_error_message([&] { open_sockets(parse_address("127.0.0.1:7000")); }),
              HasSubstr("127.0.0.1:7000 is on lo"));
  EXPECT_THAT(get_error_message([&] { open_sockets(client_address); }),
              HasSubstr("no network interface has the address"));
}

INSTANTIATE_TEST_SUITE_P(Family, XdpSocketTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Ipv4" : "Ipv6"; });

}  // namespace

ssize_t intercept_send(int descriptor, const void* data, std::size_t size, int flags) {
  if (descriptor != busy_descriptor) return call_real_send(descriptor, data, size, flags);
  errno = EAGAIN;
  return -1;
}

}  // namespace hst

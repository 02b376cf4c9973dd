#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "io/kernel_socket.h"
#include "tests/support/assertions.h"
#include "tests/unit/io/send_faults.h"
#include "wire/packet_header.h"

namespace hst::io {
namespace {

class SendThreadTest : public testing::Test {
 protected:
  static constexpr std::size_t kLargeBatchSize = 48;
  static constexpr core::Route kLinkRoute = core::kLinkRouteStride - 1;

  // Distinct routes of clients, which no earlier call has returned.
  std::vector<core::Route> make_client_routes(std::size_t count) {
    std::vector<core::Route> routes(count);
    for (core::Route& route : routes) route = last_route += core::kLinkRouteStride;
    return routes;
  }

  void send_packets(const std::vector<core::Route>& routes) {
    constexpr std::size_t kPacketSize = 32;
    std::vector<Transmit> transmits;
    Bytes payloads(routes.size() * kPacketSize);
    for (const core::Route route : routes) {
      core::Writer writer(MutableByteView(payloads).subspan(transmits.size() * kPacketSize));
      core::encode_header({.destination = {route}}, writer);
      transmits.push_back({receiver.get_local_address(), kPacketSize, route});
    }
    socket->send_datagrams({transmits, payloads});
  }

  std::vector<core::Route> receive_routes(std::size_t count) {
    std::vector<core::Route> routes;
    pollfd watch{.fd = receiver.get_descriptor(), .events = POLLIN};
    while (routes.size() < count && poll(&watch, 1, kTestTimeout / std::chrono::milliseconds{1}) == 1) {
      for (const ReceivedDatagram& datagram : batch.receive_datagrams(watch.fd))
        routes.push_back(core::decode_destination(datagram.payload).value().route);
    }
    return routes;
  }

  bool is_loop_thread() const { return std::this_thread::get_id() == loop_thread; }

  const std::thread::id loop_thread = std::this_thread::get_id();
  const SocketAddress loopback = parse_address("127.0.0.1:0");
  core::Route last_route = 0;
  ReceiveBatch batch;
  UdpSocket receiver{loopback, 200'000};
  std::vector<std::string> warnings;
  std::optional<KernelSocket> socket{
      std::in_place, batch,
      SocketConfig{.bind_address = loopback,
                   .warning_callback = [this](auto text) { warnings.emplace_back(text); },
                   .has_send_thread = true},
      KernelSocket::Role::kPrimary};
};

TEST_F(SendThreadTest, SmallBatchLeavesFromTheLoop) {
  const SendFaults faults([&](const msghdr&) { return is_loop_thread() ? 0 : EPERM; });
  const std::vector<core::Route> expected = make_client_routes(kLargeBatchSize - 1);
  send_packets(expected);
  EXPECT_EQ(receive_routes(expected.size()), expected);
}

TEST_F(SendThreadTest, OnlyLinksOvertakeTheThreadsBacklog) {
  std::promise<void> release;
  const std::shared_future<void> is_released = release.get_future();
  const SendFaults faults([&](const msghdr&) {
    if (!is_loop_thread()) is_released.wait_for(kTestTimeout);
    return 0;
  });
  std::vector<core::Route> expected = make_client_routes(kLargeBatchSize);
  send_packets(expected);
  send_packets({expected.front(), kLinkRoute});
  expected.push_back(expected.front());
  EXPECT_THAT(receive_routes(1), testing::ElementsAre(kLinkRoute));
  release.set_value();
  EXPECT_EQ(receive_routes(expected.size()), expected);
  socket.reset();
}

TEST_F(SendThreadTest, MoreBatchesThanTheQueueHoldsArriveInOrderBeforeTheSocketCloses) {
  std::vector<core::Route> expected;
  for (int index = 0; index < 5; ++index) {
    const std::vector<core::Route> routes = make_client_routes(kLargeBatchSize);
    send_packets(routes);
    expected.insert(expected.end(), routes.begin(), routes.end());
  }
  socket.reset();
  EXPECT_EQ(receive_routes(expected.size()), expected);
}

TEST_F(SendThreadTest, ErrorOfTheThreadIsCountedAndTheLoopReportsItsRepetition) {
  const SendFaults faults([](const msghdr&) { return EPERM; });
  send_packets(make_client_routes(kLargeBatchSize));
  const TimePoint deadline = read_clock() + kTestTimeout;
  while (socket->get_statistics().send_errors < kLargeBatchSize && read_clock() < deadline)
    std::this_thread::yield();
  send_packets(make_client_routes(kLargeBatchSize));
  EXPECT_EQ(socket->get_statistics().send_errors, 2 * kLargeBatchSize);
  EXPECT_THAT(warnings, testing::ElementsAre(testing::HasSubstr("cannot send a datagram")));
  socket.reset();
}

}  // namespace
}  // namespace hst::io

#include <gmock/gmock.h>
#include <poll.h>

#include <random>

#include "io/datagram_sender.h"
#include "io/udp_socket.h"
#include "tests/unit/io/send_faults.h"

namespace hst::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t kBufferSize = 200'000;
const SocketAddress kLoopback = parse_address("127.0.0.1:0");

struct DatagramTest : testing::Test {
  struct Run {
    std::size_t count;
    std::size_t size;
    std::uint64_t flow;
  };

  // Sends random payloads to `receiver` and appends them to `expected`.
  void send_runs(std::initializer_list<Run> runs) {
    std::vector<Transmit> transmits;
    Bytes payloads;
    for (const Run& run : runs) {
      for (std::size_t index = 0; index < run.count; ++index) {
        transmits.push_back({receiver.get_local_address(), run.size, run.flow});
        std::ranges::generate(expected.emplace_back(run.size), std::ref(generator));
        payloads.insert(payloads.end(), expected.back().begin(), expected.back().end());
      }
    }
    sender.send_datagrams(source.get_descriptor(), {transmits, payloads});
  }

  std::vector<Bytes> receive_payloads(std::size_t count) {
    std::vector<Bytes> payloads;
    pollfd watch{.fd = receiver.get_descriptor(), .events = POLLIN};
    while (poll(&watch, 1, payloads.size() < count ? 10'000 : 0) == 1) {
      for (const ReceivedDatagram& datagram : batch.receive_datagrams(watch.fd)) {
        EXPECT_EQ(datagram.source,
                  (SocketAddress{receiver.get_local_address().ip, source.get_local_address().port}));
        payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
      }
    }
    return payloads;
  }

  void expect_exact_delivery() { EXPECT_EQ(receive_payloads(expected.size()), expected); }

  UdpSocket source{SocketAddress{}, kBufferSize};
  UdpSocket receiver{kLoopback, kBufferSize};
  std::vector<std::string> warnings;
  DatagramSender sender{source.supports_segmentation_offload(),
                        [this](auto text) { warnings.emplace_back(text); }};
  ReceiveBatch batch;
  std::mt19937 generator;
  std::vector<Bytes> expected;
};

TEST_F(DatagramTest, OnlyRunsOfOneFlowShareAMessage) {
  std::vector<std::size_t> message_sizes;
  const SendFaults recorder([&](const msghdr& message) {
    message_sizes.push_back(message.msg_iov->iov_len);
    return 0;
  });
  send_runs({{1, 40, 1}, {3, 1200, 1}, {2, 500, 1}, {2, 500, 2}, {2, 100, 0}, {8, 9000, 3}});
  EXPECT_THAT(message_sizes, ElementsAre(40, 4100, 500, 1000, 100, 100, 63'000, 9000));
  expect_exact_delivery();
  EXPECT_THAT(warnings, testing::IsEmpty());
}

TEST_F(DatagramTest, CarriesIpv6) {
  try {
    receiver = UdpSocket{parse_address("[::1]:0"), kBufferSize};
  } catch (const Error& error) {
    GTEST_SKIP() << error.what();
  }
  send_runs({{60, 1400, 1}, {4, 50, 0}});
  expect_exact_delivery();
  EXPECT_THAT(warnings, testing::IsEmpty());
}

TEST_F(DatagramTest, ResendsWithoutOffloadAfterTheKernelReturnsEinval) {
  const int is_enabled = 1;  // The kernel refuses to segment without checksums.
  ASSERT_EQ(setsockopt(source.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof is_enabled), 0);
  send_runs({{1, 50, 0}, {10, 1200, 1}});
  send_runs({{10, 1200, 1}});
  expect_exact_delivery();
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("offload failed (Invalid argument)")));
}

TEST_F(DatagramTest, ResendsWithoutOffloadAfterEio) {
  const SendFaults faults([](const msghdr& message) { return message.msg_control ? EIO : 0; });
  send_runs({{1, 50, 0}, {10, 1200, 1}, {10, 1200, 2}});
  expect_exact_delivery();
  EXPECT_EQ(sender.get_error_count(), 0);
}

TEST_F(DatagramTest, OversizedProbeIsDroppedAloneAndOffloadStaysEnabled) {
  for (const int offload_error : {EINVAL, EMSGSIZE}) {
    const SendFaults faults([&](const msghdr& message) {
      if (message.msg_iov->iov_len < 8000) return 0;
      return message.msg_control ? offload_error : EMSGSIZE;
    });
    send_runs({{1, 8000, 1}, {3, 1200, 1}});
    expected.erase(expected.end() - 4);
  }
  expect_exact_delivery();
  EXPECT_EQ(sender.get_error_count(), 2);
  EXPECT_THAT(warnings, testing::IsEmpty());
}

TEST_F(DatagramTest, FullSendBufferDelaysDatagramsWithoutLoss) {
  int capacity = 1;
  const SendFaults faults([&](const msghdr&) { return capacity-- > 0 ? 0 : EAGAIN; });
  send_runs({{2, 100, 0}, {5, 1200, 1}, {1, 70, 2}});
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(sender.is_blocked());
    capacity = 1;
    sender.send_backlog(source.get_descriptor());
  }
  EXPECT_FALSE(sender.is_blocked());
  expect_exact_delivery();
}

TEST_F(DatagramTest, SendErrorsAreCountedAndReportedOnce) {
  const SendFaults faults(
      [](const msghdr& message) { return message.msg_iov->iov_len == 70 ? ENETUNREACH : 0; });
  send_runs({{3, 70, 0}, {1, 100, 0}});
  EXPECT_THAT(receive_payloads(1), ElementsAre(expected.back()));
  EXPECT_EQ(sender.get_error_count(), 3);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("Network is unreachable")));
}

TEST_F(DatagramTest, ReceiveBufferOverflowIsCounted) {
  receiver = UdpSocket{kLoopback, 4096};
  send_runs({{64, 1200, 0}});
  const std::size_t received_count = receive_payloads(1).size();
  EXPECT_THAT(receiver.read_drop_count(), testing::AllOf(testing::Gt(0), testing::Le(64 - received_count)));
}

TEST_F(DatagramTest, BindErrorNamesTheAddress) {
  const SocketAddress address = receiver.get_local_address();
  EXPECT_THAT([&] { return UdpSocket(address, kBufferSize); },
              testing::ThrowsMessage<Error>(HasSubstr(to_string(address) + ": Address already in use")));
}

}  // namespace
}  // namespace hst::io

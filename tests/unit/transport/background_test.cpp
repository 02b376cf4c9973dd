#include <algorithm>
#include <deque>
#include <map>

#include "endpoint_pair.h"

namespace hst {
namespace {

// The server's datagrams pass one uplink with an unlimited queue. The first connection carries orders.
struct BackgroundTest : EndpointPair {
  static constexpr Duration kStep = 250us;
  static constexpr std::size_t kReaderCount = 12;

  void SetUp() override { open_connections(1 + kReaderCount); }

  void run_backlogs(Duration duration) {
    read_sizes.clear();
    order_latencies.clear();
    for (const TimePoint end_time = now + duration; now < end_time; now += kStep) {
      run_client();
      if (now.time_since_epoch() % server_interval == 0s) run_server();
    }
    std::ranges::sort(order_latencies);
  }

  void run_client() {
    client.advance_time(now);
    for (; !uplink.empty() && uplink.front().first <= now; uplink.pop_front())
      client.handle_datagram(address, uplink.front().second);
    while (const std::optional<Event> event = client.poll_event()) {
      const std::size_t size = client.peek(event->handle).size();
      client.consume(event->handle, size);
      if (event->handle != client_handles[0]) {
        read_sizes[event->handle] += size;
      } else if (size > 0) {
        order_latencies.push_back(now - *std::exchange(order_time, std::nullopt));
      }
    }
    if (!order_time && now.time_since_epoch() % 20ms == 0s) {
      ASSERT_EQ(client.write(client_handles[0], to_bytes("order")).size, 5);
      order_time = now;
    }
    while (const std::optional<Transmit> transmit = client.poll_transmit(buffer))
      server.handle_datagram(address, ByteView{buffer}.first(transmit->size));
  }

  // After its first write, a backlog continues only on Writable.
  void run_server() {
    server.advance_time(now);
    send_foreign_datagrams();
    for (; started_count < kReaderCount; ++started_count) write_backlog(server_handles[1 + started_count]);
    while (const std::optional<Event> event = server.poll_event()) {
      if (std::holds_alternative<Writable>(event->details)) write_backlog(event->handle);
      server.consume(event->handle, server.write(event->handle, server.peek(event->handle)).size);
    }
    while (const std::optional<Transmit> transmit = server.poll_transmit(buffer)) {
      idle_time = std::max(idle_time, now) + transmit->size * Duration{1s} / uplink_rate;
      uplink.emplace_back(idle_time + foreign_queue_delay,
                          Bytes(buffer.begin(), buffer.begin() + std::ptrdiff_t(transmit->size)));
    }
  }

  // Other traffic of the server, which also takes its share of the uplink.
  void send_foreign_datagrams() {
    foreign_credit += foreign_rate * kStep / 1s;
    const Bytes datagram(1000);
    for (; foreign_credit >= datagram.size(); foreign_credit -= datagram.size()) {
      server.handle_datagram(address, datagram);
      idle_time = std::max(idle_time, now) + datagram.size() * Duration{1s} / uplink_rate;
    }
  }

  void write_backlog(ConnectionHandle handle) {
    ASSERT_EQ(server.write_background(handle, backlog).status, Status::kOk);
  }

  std::size_t get_read_size() const {
    std::size_t total_size = 0;
    for (const auto& [handle, size] : read_sizes) total_size += size;
    return total_size;
  }

  const Bytes backlog = Bytes(kSendBufferSize + 1);
  std::size_t uplink_rate = 6'250'000;  // In bytes per second.
  Duration foreign_queue_delay{};
  Duration server_interval = kStep;
  std::size_t foreign_rate = 0;
  std::size_t foreign_credit = 0;
  std::deque<std::pair<TimePoint, Bytes>> uplink;
  TimePoint idle_time;
  std::size_t started_count = 0;
  std::optional<TimePoint> order_time;
  std::vector<Duration> order_latencies;
  std::map<ConnectionHandle, std::size_t> read_sizes;
};

TEST_F(BackgroundTest, BacklogsShareTheUplinkWithoutDelayingOrders) {
  run_backlogs(3s);
  ASSERT_GT(order_latencies.size(), 100);
  EXPECT_LT(order_latencies[order_latencies.size() / 2], 8ms);
  EXPECT_LT(order_latencies.back(), 40ms);
  EXPECT_GT(get_read_size(), 3 * uplink_rate * 7 / 10);
  ASSERT_EQ(read_sizes.size(), kReaderCount);
  for (const auto& [handle, size] : read_sizes) EXPECT_GT(size, get_read_size() / kReaderCount * 9 / 10);
}

TEST_F(BackgroundTest, BacklogsReachTheRateOfAFastUplink) {
  uplink_rate = 125'000'000;
  run_backlogs(200ms);
  run_backlogs(200ms);
  EXPECT_GT(get_read_size(), uplink_rate / 5 * 7 / 10);
}

TEST_F(BackgroundTest, BacklogsKeepAMinimumShareBehindAnotherQueue) {
  run_backlogs(500ms);
  foreign_queue_delay = 30ms;
  run_backlogs(1s);
  run_backlogs(1s);
  EXPECT_GT(get_read_size(), 400'000);
  EXPECT_LT(get_read_size(), uplink_rate / 4);
}

TEST_F(BackgroundTest, BacklogsKeepUpWithTheOtherTrafficOnSaturatedCores) {
  uplink_rate = 125'000'000;
  foreign_rate = 20'000'000;
  run_backlogs(20ms);
  foreign_queue_delay = 8ms;
  run_backlogs(1s);
  run_backlogs(1s);
  EXPECT_GT(get_read_size(), foreign_rate);
  EXPECT_LT(get_read_size(), foreign_rate * 3 / 2);
}

TEST_F(BackgroundTest, BacklogsKeepTheirRateIfTheServerRunsRarely) {
  server_interval = 8ms;
  run_backlogs(1s);
  run_backlogs(1s);
  EXPECT_GT(get_read_size(), uplink_rate / 4);
}

TEST_F(BackgroundTest, BacklogsYieldTheirShareToAStandingQueue) {
  foreign_rate = uplink_rate * 8 / 10;
  run_backlogs(1s);
  run_backlogs(5s);
  EXPECT_LT(order_latencies.back(), 12ms);
}

TEST_F(BackgroundTest, ClosedConnectionsDoNotStallTheOthers) {
  run_backlogs(500ms);
  for (std::size_t index = 2; index <= kReaderCount; ++index) server.abort(server_handles[index]);
  run_backlogs(1s);
  EXPECT_GT(read_sizes[client_handles[1]], uplink_rate / 2);
}

}  // namespace
}  // namespace hst

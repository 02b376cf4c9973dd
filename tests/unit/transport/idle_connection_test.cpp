#include <gtest/gtest.h>
#include <malloc.h>

#include "tests/unit/transport/endpoint_pair.h"

namespace hst {
namespace {

using IdleConnectionTest = EndpointPair;

TEST_F(IdleConnectionTest, LossLeavesNoAllocation) {
  constexpr std::size_t kConnectionCount = 400;
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer has replaced malloc";
  open_connections(kConnectionCount);
  exchange_orders(/*loses_first_packet=*/false);
  const std::size_t initial_size = mallinfo2().uordblks;
  exchange_orders(/*loses_first_packet=*/true);
  EXPECT_EQ(client.get_info(client_handles.back()).value().consumed_offset, StreamOffset{10});
  // The smallest allocation takes 32 bytes. Freed ones in malloc's thread cache count as used.
  EXPECT_LT(mallinfo2().uordblks, initial_size + 24 * kConnectionCount);
}

TEST_F(IdleConnectionTest, NearbyClientGetsNoFecHistoryAfterLoss) {
  constexpr std::size_t kConnectionCount = 400;
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer has replaced malloc";
  open_connections(kConnectionCount);
  exchange_orders(/*loses_first_packet=*/true);
  const std::size_t initial_size = mallinfo2().uordblks;
  for (const ConnectionHandle handle : client_handles) ASSERT_EQ(client.write(handle, Bytes(500)).size, 500);
  run_for(10ms);
  // Each reply keeps one block until its late acknowledgement. A history would hold as much at each side.
  EXPECT_LT(mallinfo2().uordblks, initial_size + 1000 * kConnectionCount);
}

TEST_F(IdleConnectionTest, ServerProbesForAnUnsavedReplyOnlyAfterTwoSeconds) {
  open_connections(1);
  exchange_orders(/*loses_first_packet=*/false);
  is_client_consuming = false;
  const std::uint64_t initial_count = server.get_statistics().datagrams_sent;
  exchange_orders(/*loses_first_packet=*/false);
  ASSERT_EQ(client.consume(client_handles[0], 5), Status::kOk);
  run_for(1s, /*drops_orders=*/true);
  EXPECT_EQ(server.get_statistics().datagrams_sent, initial_count + 1);
  EXPECT_EQ(server.get_info(server_handles[0]).value().saved_offset, StreamOffset{5});
  run_for(1s);
  EXPECT_EQ(server.get_info(server_handles[0]).value().saved_offset, StreamOffset{10});
}

TEST_F(IdleConnectionTest, DataFromAServerThatReceivesNothingIsNoAnswer) {
  open_connections(1);
  exchange_orders(/*loses_first_packet=*/false);
  const EndpointStatistics initial = client.get_statistics();
  ASSERT_EQ(server.write(server_handles[0], to_bytes("report")).size, 6);
  run_for(1s, /*drops_orders=*/true);
  EXPECT_GT(client.get_statistics().datagrams_received, initial.datagrams_received + 1);
  EXPECT_EQ(client.get_statistics().answers_received, initial.answers_received);
  exchange_orders(/*loses_first_packet=*/false);
  EXPECT_GT(client.get_statistics().answers_received, initial.answers_received);
}

TEST_F(IdleConnectionTest, QuotaAboveItsOwnBuffersAppliesOnceAPartnerJoins) {
  constexpr std::size_t kQuota = kSendBufferSize * 3 / 2;
  open_connections(2);
  ASSERT_EQ(server.set_buffer_quota(server_handles[0], kQuota), Status::kOk);
  EXPECT_EQ(server.set_buffer_quota(server_handles[0], kQuota), Status::kInvalidState);
  EXPECT_EQ(server.write(server_handles[0], Bytes(kQuota)).size, kSendBufferSize);
  ASSERT_EQ(server.set_buffer_quota(server_handles[1], kQuota, server_handles[0]), Status::kOk);
  EXPECT_EQ(server.get_send_capacity(server_handles[1]), kQuota - kSendBufferSize);
}

}  // namespace
}  // namespace hst

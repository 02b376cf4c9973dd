#include <gtest/gtest.h>

#include "stream/receive_buffer.h"
#include "stream/send_buffer.h"

namespace hst::core {
namespace {

class BuffersTest : public testing::Test {
 protected:
  void SetUp() override { receive_buffer.advertise_window(); }
  bool insert_text(std::uint64_t offset, std::string_view text, bool has_fin = false) {
    return receive_buffer.insert(StreamOffset{offset}, to_bytes(text), has_fin);
  }

  BufferBudget budget;
  ReceiveBuffer receive_buffer{8, budget};
  SendBuffer send_buffer{8, budget};
};

TEST_F(BuffersTest, ReassemblesOverlappingSegmentsOnce) {
  ASSERT_TRUE(insert_text(4, "efg"));
  EXPECT_EQ(to_text(receive_buffer.peek()), "");
  ASSERT_TRUE(insert_text(0, "ab"));
  receive_buffer.consume(2);
  ASSERT_TRUE(insert_text(0, "abcde"));
  EXPECT_EQ(to_text(receive_buffer.peek()), "cdefg");
  receive_buffer.consume(5);
  EXPECT_EQ(budget.quota.used, 0U);
}

TEST_F(BuffersTest, RejectsBytesBeyondTheWindowOrFin) {
  EXPECT_FALSE(insert_text(8, "i"));
  ASSERT_TRUE(insert_text(2, "cd", /*has_fin=*/true));
  EXPECT_FALSE(insert_text(4, "e"));
  EXPECT_FALSE(insert_text(0, "a", /*has_fin=*/true));
}

TEST_F(BuffersTest, SavesFinOnlyWithTheLastByte) {
  ASSERT_TRUE(insert_text(0, "ab", /*has_fin=*/true));
  receive_buffer.consume(2);
  EXPECT_EQ(receive_buffer.get_saved_offset(), StreamOffset{0});
  receive_buffer.acknowledge(StreamOffset{2});
  EXPECT_EQ(receive_buffer.get_saved_offset(), StreamOffset{3});
}

TEST_F(BuffersTest, OnlyAnAckForSentBytesReleasesTheSendBuffer) {
  send_buffer.write(to_bytes("abcdefgh"));
  send_buffer.mark_sent({{}, StreamOffset{6}});
  send_buffer.mark_received({{}, StreamOffset{6}});
  EXPECT_FALSE(send_buffer.mark_saved(StreamOffset{7}));
  EXPECT_EQ(send_buffer.get_free_size(), 0U);
  EXPECT_TRUE(send_buffer.mark_saved(StreamOffset{6}));
  EXPECT_EQ(send_buffer.get_free_size(), 6U);
}

TEST_F(BuffersTest, RejectsAStateWhoseChunksAreMissing) {
  EXPECT_FALSE(receive_buffer.import_state(
      {.delivered_offset = StreamOffset{10}, .received_offset = StreamOffset{12}}));
  EXPECT_FALSE(send_buffer.import_state({.saved_offset = StreamOffset{10},
                                         .sent_offset = StreamOffset{10},
                                         .written_offset = StreamOffset{12},
                                         .send_limit = StreamOffset{20}}));
}

}  // namespace
}  // namespace hst::core

#include "messages/receiver.h"

#include <gmock/gmock.h>

#include <map>

namespace hst::messages {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// A message's sequence number is the position of its batch in the log.
class ReceiverTest : public testing::Test {
 protected:
  void add_batch(std::uint64_t number, const std::vector<std::uint64_t>& positions) {
    Bytes input;
    write_receipts(input, 0, {});
    write_integer(input, number);
    for (const std::uint64_t position : positions) write_envelope(input, {"book", {"alice", position}, {}});
    Frame frame = decode_frame(input);
    receiver_.add_batch("gateway-0", std::move(frame), std::move(input));
  }

  // The number and the rejected indexes of each receipt.
  std::vector<std::pair<std::uint64_t, std::vector<std::size_t>>> take_receipts() {
    while (receiver_.has_ready_message()) receiver_.handle_next_message();
    receiver_.apply_commits(now_);
    Bytes output;
    receiver_.write_pending_receipts("gateway-0", output);
    std::vector<std::pair<std::uint64_t, std::vector<std::size_t>>> receipts;
    for (const Receipt& receipt : decode_frame(output).receipts)
      receipts.emplace_back(receipt.batch_number, receipt.rejected_indexes);
    return receipts;
  }

  TimePoint now_{1h};
  std::map<std::uint64_t, std::optional<ChangeOutcome>> outcomes_;
  Receiver receiver_{[this](Epoch, std::uint64_t position) { return outcomes_[position]; },
                     [](const std::string&, const Envelope& envelope) {
                       return Disposition{Disposition::Kind::kAccepted, Epoch{1},
                                          envelope.header.sequence_number};
                     }};
};

TEST_F(ReceiverTest, ReceiptWaitsForTheCommitAndRejectsEachMessageWithoutOne) {
  add_batch(7, {1, 2, 3});
  outcomes_ = {{1, ChangeOutcome::kCommitted}, {2, ChangeOutcome::kVoid}};
  EXPECT_THAT(take_receipts(), IsEmpty());
  outcomes_[3] = ChangeOutcome::kUnknown;
  EXPECT_THAT(take_receipts(), ElementsAre(Pair(7, ElementsAre(1, 2))));
}

TEST_F(ReceiverTest, ProbeDoesNotOvertakeAnEarlierBatch) {
  add_batch(7, {1});
  add_batch(8, {});
  EXPECT_THAT(take_receipts(), IsEmpty());
  outcomes_[1] = ChangeOutcome::kCommitted;
  EXPECT_THAT(take_receipts(), ElementsAre(Pair(7, IsEmpty()), Pair(8, IsEmpty())));
}

TEST_F(ReceiverTest, NodeWithoutAQuorumRejectsHandledAndQueuedMessagesAtOnce) {
  add_batch(7, {1, 2});
  receiver_.handle_next_message();
  receiver_.reject_all_messages(now_);
  EXPECT_THAT(receiver_.poll_due_node(now_), testing::Pointee(std::string{"gateway-0"}));
  EXPECT_THAT(take_receipts(), ElementsAre(Pair(7, ElementsAre(0, 1))));
  EXPECT_FALSE(receiver_.has_batches());
}

TEST(FrameTest, TruncatedEnvelopeIsAnError) {
  Bytes input;
  write_receipts(input, 0, {});
  write_integer(input, 7);
  const std::size_t header_size = input.size();
  write_envelope(input, {"book", {"alice", 300, ReturnReason::kSuspended}, to_bytes("order")});
  EXPECT_EQ(decode_frame(input).envelopes.at(0).header,
            (MessageHeader{"alice", 300, ReturnReason::kSuspended}));
  for (std::size_t size = header_size + 1; size < input.size(); ++size)
    EXPECT_THROW(decode_frame(ByteView{input}.first(size)), Error) << size;
}

}  // namespace
}  // namespace hst::messages

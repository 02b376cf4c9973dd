#include "ownership/table_pass.h"

#include <gmock/gmock.h>

#include <random>

#include "ownership/account_state.h"
#include "ownership/snapshot_reader.h"
#include "wire/message_buffer.h"

namespace hst::replication {
namespace {

constexpr std::uint64_t kConnectionCount = 6;  // The first is kAccountConnection.
constexpr std::uint64_t kEpochCount = 3;

// Few keys, so that entries often erase a row, add it again, or meet it before and after its image.
class RandomLog {
 public:
  explicit RandomLog(std::uint64_t seed) : random_(seed) {}

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }

  storage::Entry draw_entry(const OwnershipTable& table) {
    if (draw_below(20) == 0) ++term_;
    storage::Entry entry{
        term_, table.get_position(), kCommandEntryKind, {}, SystemTime{Duration{draw_below(9)}}};
    if (draw_below(30) == 0) {
      entry.kind = kBeginEntryKind;
    } else if (table.is_sealed() || draw_below(3) == 0) {
      entry.data = encode_command(draw_command(table.get_index()));
    } else {
      entry.kind = kRecordsEntryKind;
      ++entry.position;
      for (std::uint64_t count = draw_below(5); count > 0; --count) append_record(entry.data);
    }
    return entry;
  }

 private:
  OwnershipKey draw_key() {
    return {ConnectionId{draw_below(kConnectionCount)}, Epoch{1 + draw_below(kEpochCount)}};
  }

  Command draw_command(std::uint64_t index) {
    if (draw_below(40) == 0) return SealCommand{draw_below(2) == 0};
    switch (draw_below(4)) {
      case 0:
        return FenceCommand{draw_key()};
      case 1:
        return ResumeCommand{draw_key(), Epoch{draw_below(2)}, {.epoch = Epoch{draw_below(3)}}};
      case 2:
        return RetireCommand{draw_key()};
      default:
        return ExpireCommand{index - draw_below(std::min<std::uint64_t>(index, 8))};
    }
  }

  void append_record(Bytes& output) {
    const OwnershipKey key = draw_key();
    const auto append = [&](const OwnershipRecord::Details& details) {
      storage::encode_record(OwnershipRecord{key.connection, key.epoch, details}, output);
    };
    const bool is_account = key.connection == kAccountConnection;
    const StreamOffset offset{draw_below(1000)};
    Bytes data(draw_below(100), static_cast<std::uint8_t>(draw_below(256)));
    const bool is_checkpoint = draw_below(3) == 0;
    if (is_account) encode_account_checkpoint(std::to_string(key.epoch.get_value()), {}, {}, data);
    switch (draw_below(6)) {
      case 0:
        append(ActivationRecord{
            offset, {}, is_account || draw_below(3) > 0 ? std::optional(Secret{}) : std::nullopt});
        if (is_account) append(StateRecord{/*is_checkpoint=*/true, 1, data});
        return;
      case 1:
        return storage::encode_record({key.connection, key.epoch, offset, offset + data.size(), data},
                                      output);
      case 2:
        return append(OutputRecord{StreamOffset{draw_below(1000)}, offset, data, draw_below(9) == 0});
      case 3:
        return append(StateRecord{is_checkpoint, 1, data});
      case 4:
        return append(EndRecord{static_cast<EndRecord::Retention>(draw_below(3))});
      default:
        return append(
            SessionRecord{.kind = static_cast<SessionRecord::Kind>(draw_below(3)), .account = "alice"});
    }
  }

  std::mt19937_64 random_;
  Term term_ = kFirstTerm;
};

// All that a table's getters can show.
Bytes describe_table(const OwnershipTable& table) {
  Bytes output;
  core::append_values(output, table.get_header(), table.list_fenced_keys(), table.has_fenced_rows(),
                      table.has_open_rows(), table.has_ended_rows());
  for (const auto& [account, epoch] : table.get_account_rows()) core::append_values(output, account, epoch);
  for (std::uint64_t index = 0; index < kConnectionCount * kEpochCount; ++index) {
    const OwnershipRow* row =
        table.find_row({ConnectionId{index / kEpochCount}, Epoch{1 + index % kEpochCount}});
    if (row)
      core::append_values(output, index, row->to_image(),
                          row->session ? std::optional(*row->session) : std::nullopt);
  }
  return output;
}

TEST(TablePassTest, YieldsTheTableAtItsEndWhateverChangesMeanwhile) {
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    RandomLog log(seed);
    OwnershipTable table({.index = 1});
    for (std::uint64_t count = log.draw_below(80); count > 0; --count)
      table.apply_entry(storage::view_entry(log.draw_entry(table)));

    TablePass pass(table);
    PassDecoder decoder;
    while (!pass.is_finished()) {
      ASSERT_FALSE(decoder.is_finished());
      while (log.draw_below(3) == 0) {
        const storage::Entry entry = log.draw_entry(table);
        pass.append_entry(storage::view_entry(entry));
        table.apply_entry(storage::view_entry(entry));
      }
      decoder.add_part(pass.take_part(1 + log.draw_below(40)));
    }
    ASSERT_TRUE(decoder.is_finished()) << "seed=" << seed;
    OwnershipTable copy = decoder.take_table();
    ASSERT_EQ(describe_table(copy), describe_table(table)) << "seed=" << seed;

    const std::vector<OwnershipKey> sessions = copy.take_interrupted_sessions();
    for (const OwnershipKey& key : table.take_interrupted_sessions()) {
      const OwnershipRow* row = table.find_row(key);
      if (row && row->has_open_session() && (row->has_ended() || table.is_sealed())) {
        ASSERT_THAT(sessions, testing::Contains(key)) << "seed=" << seed;
      }
    }
  }
}

void apply_record(OwnershipTable& table, std::uint64_t connection, const OwnershipRecord::Details& details) {
  Bytes data;
  storage::encode_record(OwnershipRecord{ConnectionId{connection}, Epoch{1}, details}, data);
  table.apply_entry({.position = table.get_position() + 1, .data = data});
}

Bytes make_pattern(std::size_t begin, std::size_t end) {
  Bytes bytes;
  for (std::size_t offset = begin; offset < end; ++offset)
    bytes.push_back(static_cast<std::uint8_t>(offset % 251));
  return bytes;
}

TEST(TablePassTest, SplitsALargeRowThatChangesBetweenItsParts) {
  constexpr std::size_t kInitialSize = 1 << 20;
  OwnershipTable table({.index = 1});
  apply_record(table, 1, ActivationRecord{.resume_secret_hash = Secret{}});
  apply_record(table, 1, OutputRecord{.data = make_pattern(0, kInitialSize)});
  apply_record(table, 1, StateRecord{/*is_checkpoint=*/true, 1, make_pattern(1, 200'000)});
  apply_record(table, 1, StateRecord{/*is_checkpoint=*/false, 1, make_pattern(2, 100'000)});
  TablePass pass(table);
  PassDecoder decoder;
  StreamOffset saved_offset;
  std::size_t end_offset = kInitialSize;
  for (; !pass.is_finished(); end_offset += 100) {
    saved_offset += 5000;
    Bytes data;
    storage::encode_record(OwnershipRecord{ConnectionId{1}, Epoch{1},
                                           OutputRecord{saved_offset, StreamOffset{end_offset},
                                                        make_pattern(end_offset, end_offset + 100)}},
                           data);
    pass.append_entry({.data = data});
    table.apply_entry({.data = data});
    const ByteView part = pass.take_part(10'000);
    EXPECT_LT(part.size(), 11'000);
    decoder.add_part(part);
  }
  const OwnershipTable copy = decoder.take_table();
  const ResumeGranted grant = copy.find_row({ConnectionId{1}, Epoch{1}})->state->make_grant({}, {});
  EXPECT_EQ(grant.output_offset, saved_offset);
  EXPECT_TRUE(grant.output == make_pattern(saved_offset.get_value(), end_offset));
  EXPECT_TRUE(grant.checkpoint == make_pattern(1, 200'000));
  EXPECT_TRUE(grant.changes == std::vector<Bytes>{make_pattern(2, 100'000)});
}

TEST(TablePassTest, IncompletePassYieldsNoTable) {
  OwnershipTable table({.index = 1});
  apply_record(table, 1, ActivationRecord{});
  std::vector<Bytes> parts{encode_pass(table)};
  EXPECT_TRUE(decode_pass(parts));
  parts[0].pop_back();
  EXPECT_FALSE(decode_pass(parts));
}

TEST(OwnershipTableTest, LimitsEachExpiryToAFewRows) {
  OwnershipTable table({.index = 1});
  for (std::uint64_t connection = 1; connection <= 1000; ++connection)
    apply_record(table, connection, EndRecord{EndRecord::Retention::kEndOffset});
  const std::uint64_t end_index = table.get_index();
  std::size_t expiry_count = 0;
  for (; table.has_rows() && expiry_count < 100; ++expiry_count) {
    const Bytes command = encode_command(ExpireCommand{table.limit_expiry(end_index)});
    table.apply_entry({.kind = kCommandEntryKind, .data = command});
  }
  EXPECT_EQ(expiry_count, 4);
  EXPECT_EQ(table.get_header().horizon, 1000);
}

TEST(SnapshotReaderTest, KeepsSessionsOnlyAtThePositionOfTheirSnapshot) {
  const OwnershipKey key{ConnectionId{7}, Epoch{2}};
  const std::uint64_t session_position = 5;
  const auto list_sessions_after_seal = [&](std::uint64_t position) {
    Bytes sessions;
    core::append_values(sessions, session_position, key, SessionRow{.account = "alice"});
    Bytes snapshot;
    core::append_values(
        snapshot, position, /*horizon=*/std::uint64_t{0}, key, OwnershipRow::Image{.is_activated = true},
        OwnershipKey{},
        OwnershipRow::Image{.end_index = 1, .state = ResumableState::Image{.checkpoint = sessions}});
    OwnershipTable table = decode_pass(std::array{convert_snapshot_to_pass(snapshot, 9).value()}).value();
    const Bytes seal = encode_command(SealCommand{});
    table.apply_entry({.kind = kCommandEntryKind, .data = seal});
    return table.take_interrupted_sessions();
  };
  EXPECT_THAT(list_sessions_after_seal(session_position), testing::ElementsAre(key));
  EXPECT_THAT(list_sessions_after_seal(session_position + 1), testing::IsEmpty());
}

}  // namespace
}  // namespace hst::replication

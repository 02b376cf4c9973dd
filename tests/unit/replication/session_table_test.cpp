#include <gmock/gmock.h>

#include "ownership/ownership_table.h"

namespace hst::replication {
namespace {

TEST(SessionTableTest, SnapshotKeepsSessionsUnlessAnOlderMemberHasCopiedThem) {
  const OwnershipKey key{ConnectionId{7}, Epoch{2}};
  Bytes records;
  storage::encode_record({key.connection, key.epoch, ActivationRecord{}}, records);
  storage::encode_record({key.connection, key.epoch, SessionRecord{.account = "alice"}}, records);
  OwnershipTable table;
  table.apply_records(/*index=*/1, /*position=*/1, records);
  Bytes snapshot = table.encode_snapshot();
  const auto list_sessions_after_seal = [&] {
    OwnershipTable copy = OwnershipTable::decode_snapshot(snapshot).value();
    copy.apply_seal(/*index=*/9, {});
    return copy.take_interrupted_sessions();
  };
  EXPECT_THAT(list_sessions_after_seal(), testing::ElementsAre(key));
  ++snapshot.front();  // The position of a later snapshot with the same rows.
  EXPECT_THAT(list_sessions_after_seal(), testing::IsEmpty());
}

}  // namespace
}  // namespace hst::replication

#include "messages/ledger.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace hst::messages {
namespace {

using RecordKind = Ledger::RecordKind;

constexpr int kPeerCount = 20;

// By name: the counters, or -1 without them, and the outbox.
auto describe_ledger(Ledger& ledger) {
  std::map<std::string, std::tuple<std::uint64_t, std::int64_t, std::vector<Bytes>>> peers;
  for (int index = 0; index < kPeerCount; ++index) {
    const std::string name = "peer-" + std::to_string(index);
    Outbox& outbox = ledger.add_message(name, {}, {});
    auto& [handled_count, acknowledged_count, messages] = peers[name];
    handled_count = ledger.get_handled_count(name);
    acknowledged_count =
        outbox.is_open() ? static_cast<std::int64_t>(outbox.counters->acknowledged_count) : -1;
    for (std::uint64_t message_index = outbox.begin_index; message_index < outbox.get_end_index();
         ++message_index)
      messages.push_back(outbox.get_message(message_index).data);
  }
  return peers;
}

void change_ledger(Ledger& ledger, std::mt19937& random) {
  for (const std::shared_ptr<Outbox>& outbox : ledger.list_outboxes()) {
    if (random() % 8 == 0 && !outbox->is_open()) ledger.open_outbox(*outbox);
    if (random() % 4 == 0)
      ledger.remove_messages(
          *outbox, outbox->begin_index + 1 + random() % (outbox->get_end_index() - outbox->begin_index));
  }
  for (auto count = random() % 4; count > 0; --count)
    ledger.add_message("peer-" + std::to_string(random() % kPeerCount), Bytes(random() % 200, 7), {});
  const std::string sender = "peer-" + std::to_string(random() % kPeerCount);
  ledger.increment_handled_count(sender);
  for (const std::shared_ptr<Outbox>& outbox : ledger.list_outboxes()) {
    if (outbox->receiver == sender && !outbox->is_open()) ledger.open_outbox(*outbox);
  }
}

TEST(LedgerTest, RecordsRestoreItAfterCheckpointsAndWithinAndAfterPasses) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    Ledger ledger("book", Epoch{1});
    std::vector<Bytes> records;
    std::optional<std::ptrdiff_t> obsolete_count;
    for (auto count = random() % 100; count > 0; --count) {
      change_ledger(ledger, random);
      RecordKind kind = random() % 40 == 0 ? RecordKind::kAll : RecordKind::kChanges;
      if (!obsolete_count && random() % 10 == 0) kind = RecordKind::kOutboxes;
      if (kind == RecordKind::kOutboxes) obsolete_count = std::ssize(records);
      if (kind == RecordKind::kAll) {
        records.clear();
        obsolete_count.reset();
      }
      ledger.write_record(records.emplace_back(), kind);
      if (obsolete_count && ledger.write_counters(records.emplace_back(), 16))
        records.erase(records.begin(), records.begin() + *std::exchange(obsolete_count, std::nullopt));
    }
    Ledger restored("book", Epoch{2});
    for (const Bytes& record : records) restored.apply_record(record);
    ASSERT_EQ(describe_ledger(restored), describe_ledger(ledger)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace hst::messages

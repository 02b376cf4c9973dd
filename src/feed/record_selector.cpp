#include "feed/record_selector.h"

#include "storage/seal_command.h"

namespace hst::feed {
namespace {

void select_delivery(std::uint64_t record_index, const DeliveryRecord& delivery,
                     const Subscription& subscription, SelectedEntry& selected) {
  const std::optional<LogPayload> payload = parse_log_payload(delivery.payload);
  if (payload && !subscription.includes_account(payload->account)) return;
  selected.records.push_back({record_index, delivery.connection, delivery.epoch, delivery.begin_offset,
                              delivery.end_offset,
                              payload ? Bytes(delivery.payload.begin(), delivery.payload.end()) : Bytes()});
}

void select_ownership_record(std::uint64_t record_index, const OwnershipRecord& record,
                             const Subscription& subscription, SelectedEntry& selected) {
  if (const auto* activation = std::get_if<ActivationRecord>(&record.details)) {
    const LogPosition& predecessor = activation->predecessor;
    if (predecessor.incarnation != Incarnation{})
      selected.dependencies.push_back({predecessor.incarnation, predecessor.position});
  }
  const auto* session = std::get_if<SessionRecord>(&record.details);
  if (!session || session->kind == SessionRecord::Kind::kUpdate ||
      session->kind == SessionRecord::Kind::kConfirmation || !subscription.includes_events ||
      !subscription.includes_account(session->account))
    return;
  selected.events.push_back({record_index, session->kind == SessionRecord::Kind::kEnd, record.connection,
                             std::string(session->account), session->offset, session->cause,
                             session->reason_code});
}

}  // namespace

ReadReply select_records(Incarnation log, const storage::ChunkEntries& entries,
                         const Subscription& subscription) {
  ReadReply reply{log, entries.range.begin};
  entries.visit_entries([&](std::uint64_t index, const storage::EntryView& entry) {
    if (reply.entries.empty())
      reply.previous_position = entry.position - (entry.kind == storage::kRecordsEntryKind ? 1 : 0);
    SelectedEntry selected{index, entry.position, entry.time};
    storage::visit_entry_records(entry, [&](std::uint64_t record_index, const storage::Record& record) {
      if (const auto* delivery = std::get_if<DeliveryRecord>(&record))
        return select_delivery(record_index, *delivery, subscription, selected);
      select_ownership_record(record_index, std::get<OwnershipRecord>(record), subscription, selected);
    });
    if (selected.is_empty() && reply.entries.size() > 1 && reply.entries.back().is_empty())
      reply.entries.pop_back();
    reply.entries.push_back(std::move(selected));
    const std::optional<storage::SealCommand> seal = storage::find_seal(entry);
    reply.ends_with_seal = seal.has_value();
    // Unconfirmed records always precede such a seal, and must stop the consumer as it does.
    reply.ends_with_loss = entry.is_unconfirmed() || (seal && seal->may_lack_entries);
    return !reply.ends_with_seal && !reply.ends_with_loss;
  });
  return reply;
}

}  // namespace hst::feed

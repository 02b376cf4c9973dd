// The encoding of an Endpoint's records in an entry: docs/internals/delivery-log.md, "Records of an entry".
#pragma once

#include <optional>
#include <variant>

#include "hst/events.h"
#include "hst/replicated_store.h"

namespace hst {

constexpr CloseCause get_last_enumerator(CloseCause) { return CloseCause::kNeverActivated; }

}  // namespace hst

namespace hst::storage {

using Record = std::variant<DeliveryRecord, OwnershipRecord>;

// Append to `output`.
void encode_record(const DeliveryRecord& record, Bytes& output);
void encode_record(const OwnershipRecord& record, Bytes& output);
// Removes the first record from `data`, to which the result refers. Empty if `data` starts with no valid one.
std::optional<Record> decode_record(ByteView& data);
// Whether the records of an entry include a DeliveryRecord.
bool has_delivery_record(ByteView data);

}  // namespace hst::storage

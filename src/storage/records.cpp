#include "storage/records.h"

#include "wire/message_buffer.h"

namespace hst {

constexpr EndRecord::Retention get_last_enumerator(EndRecord::Retention) {
  return EndRecord::Retention::kState;
}

constexpr SessionRecord::Kind get_last_enumerator(SessionRecord::Kind) {
  return SessionRecord::Kind::kConfirmation;
}

namespace storage {
namespace {

// The type of an OwnershipRecord is one more than the index of its details.
constexpr std::size_t kDeliveryType = 0;

// `Details` may be const.
template <typename Details>
auto tie_fields(Details& details) {
  using Type = std::remove_const_t<Details>;
  if constexpr (std::is_same_v<Type, DeliveryRecord>) {
    return std::tie(details.begin_offset, details.end_offset, details.payload);
  } else if constexpr (std::is_same_v<Type, ActivationRecord>) {
    return std::tie(details.begin_offset, details.predecessor.incarnation, details.predecessor.position,
                    details.resume_secret_hash);
  } else if constexpr (std::is_same_v<Type, OutputRecord>) {
    return std::tie(details.saved_offset, details.offset, details.data, details.has_fin);
  } else if constexpr (std::is_same_v<Type, StateRecord>) {
    return std::tie(details.is_checkpoint, details.version, details.data);
  } else if constexpr (std::is_same_v<Type, SessionRecord>) {
    return std::tie(details.kind, details.account, details.offset, details.cause, details.reason_code,
                    details.handoff_target);
  } else {
    static_assert(std::is_same_v<Type, EndRecord>);
    return std::tie(details.retention);
  }
}

void append_fields(Bytes& output, std::size_t type, const auto& record, const auto& details) {
  std::apply(
      [&](const auto&... fields) {
        core::append_values(output, type, record.connection, record.epoch, fields...);
      },
      tie_fields(details));
}

void read_fields(core::Reader& reader, auto& record, auto& details) {
  reader.read(record.connection);
  reader.read(record.epoch);
  std::apply([&](auto&... fields) { (reader.read(fields), ...); }, tie_fields(details));
}

// Returns whether `type` is known.
template <std::size_t Index = 0>
bool read_ownership_record(core::Reader& reader, std::size_t type, OwnershipRecord& record) {
  if constexpr (Index == std::variant_size_v<OwnershipRecord::Details>) {
    return false;
  } else {
    if (type != Index + 1) return read_ownership_record<Index + 1>(reader, type, record);
    read_fields(reader, record, record.details.emplace<Index>());
    return true;
  }
}

}  // namespace

void encode_record(const DeliveryRecord& record, Bytes& output) {
  append_fields(output, kDeliveryType, record, record);
}

void encode_record(const OwnershipRecord& record, Bytes& output) {
  std::visit([&](const auto& details) { append_fields(output, record.details.index() + 1, record, details); },
             record.details);
}

std::optional<Record> decode_record(ByteView& data) {
  core::Reader reader(data);
  const std::size_t type = reader.read_fixed<1>();
  Record record;
  if (type == kDeliveryType) {
    auto& delivery = std::get<DeliveryRecord>(record);
    read_fields(reader, delivery, delivery);
    if (delivery.begin_offset > delivery.end_offset) return std::nullopt;
  } else if (!read_ownership_record(reader, type, record.emplace<OwnershipRecord>())) {
    return std::nullopt;
  }
  if (!reader.is_valid()) return std::nullopt;
  data = reader.get_remainder();
  return record;
}

bool has_delivery_record(ByteView data) {
  while (const std::optional<Record> record = decode_record(data)) {
    if (std::holds_alternative<DeliveryRecord>(*record)) return true;
  }
  return false;
}

}  // namespace storage
}  // namespace hst

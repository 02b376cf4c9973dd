// The unit in which logs are replicated, stored and read.
#pragma once

#include "hst/log_file_system.h"
#include "wire/codec.h"

namespace hst::storage {

// The entries [begin, end) of one log, whose first entry has index 0.
struct IndexRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  bool contains(std::uint64_t index) const { return begin <= index && index < end; }
  bool operator==(const IndexRange&) const = default;
  HST_WIRE_FIELDS(begin, end)
};

// A part of a log that has fixed members.
struct GenerationId {
  Incarnation log;
  std::uint64_t number = 0;  // Zero without replication. An abandoned one is not used again.

  // The storage keeps each pass of `log` as a generation with a number from here on, whose entries are the
  // parts.
  static constexpr std::uint64_t kFirstPassNumber = std::uint64_t{1} << 62;
  bool is_pass() const { return number / kFirstPassNumber == 1; }

  auto operator<=>(const GenerationId&) const = default;
  HST_WIRE_FIELDS(log, number)
};

// The data of such an entry is a sequence of the records of records.h. Once it is committed, all of them are
// in effect.
inline constexpr std::uint8_t kRecordsEntryKind = 0;
// The state at the start of a generation. Storage discards the data once the generation is closed.
inline constexpr std::uint8_t kSnapshotEntryKind = 1;
// Set in the term of records that a leader has adopted after a quorum lost its copies. Their clients may have
// been told that they are saved, or may have sent them again elsewhere.
inline constexpr std::uint64_t kUnconfirmedTermBit = std::uint64_t{1} << 48;

template <typename Data>
struct BasicEntry {
  std::uint64_t term = 0;
  // The owner's committed position once this entry is committed, as in LogPosition. It never decreases.
  std::uint64_t position = 0;
  std::uint8_t kind = kRecordsEntryKind;
  Data data;
  SystemTime time;  // Of its creation.

  bool is_unconfirmed() const { return (term & kUnconfirmedTermBit) != 0; }
  HST_WIRE_FIELDS(term, position, kind, time, data)
};
using Entry = BasicEntry<Bytes>;
using EntryView = BasicEntry<ByteView>;

inline EntryView view_entry(const Entry& entry) {
  return {entry.term, entry.position, entry.kind, entry.data, entry.time};
}
inline Entry copy_entry(const EntryView& entry) {
  return {entry.term, entry.position, entry.kind, Bytes(entry.data.begin(), entry.data.end()), entry.time};
}

}  // namespace hst::storage

// The records of a cluster, and a process's copy of them. docs/internals/controller.md has the rules.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "hst/directory.h"

namespace hst::controller {

inline constexpr std::string_view kClusterKey = "cluster";  // The value is the cluster's random ID.
inline constexpr std::string_view kTermPrefix = "terms/";
inline constexpr std::string_view kNodePrefix = "nodes/";
inline constexpr std::string_view kProcessPrefix = "processes/";
// The origin of a `nodes/` record with a drain mark that a verified term has had. No node reads it.
inline constexpr std::string_view kVerifiedMarkPrefix = "verified-marks/";
inline constexpr std::string_view kLogPrefix = "logs/";
inline constexpr std::string_view kOverridePrefix = "overrides/";
inline constexpr std::string_view kRevocationPrefix = "revocations/";

inline std::string make_key(std::string_view prefix, std::string_view name) {
  return std::string{prefix}.append(name);
}

// Identifies a commit. After a rollback, `number` alone is ambiguous. The default precedes every commit.
struct Version {
  std::uint64_t term_id = 0;
  std::uint64_t number = 0;

  bool operator==(const Version&) const = default;
};

struct Record {
  std::string value;                // Empty after a deletion, which deltas and rebuilds need to know of.
  Version origin;                   // The commit that chose `value`. A rebuild keeps it.
  std::uint64_t commit_number = 0;  // The commit that last wrote the record, which may be a rebuild.
  std::uint64_t tag = 0;            // From RecordAuthenticator.

  bool is_same_write(const Record& other) const {
    return origin == other.origin && value == other.value && tag == other.tag;
  }
  bool operator==(const Record&) const = default;
};
using RecordMap = std::map<std::string, Record, std::less<>>;

// The form in a store and in messages. Every decoder in this file throws Error.
std::string encode_record(const Record& record);
Record decode_record(std::string_view text);

// A term that has ended.
struct TermRecord {
  std::uint64_t last_number = 0;
  // The store had lost commits of this term, so a view from it is no earlier state of the store.
  bool is_rebuilt = false;
};
std::string make_term_key(std::uint64_t term_id);
std::string encode_term(const TermRecord& term);
TermRecord decode_term(std::string_view value);

// kEjected is kMaintenance that the controller has begun, and will end.
enum class MemberState : std::uint8_t { kServing, kMaintenance, kDraining, kRemoved, kEjected };
// The last is kServing with NodeRecord::is_warm.
inline constexpr std::array<std::string_view, 6> kMemberStateNames{"serving", "maintenance", "draining",
                                                                   "removed", "ejected",     "warm"};
inline bool keeps_logs(MemberState state) {
  return state == MemberState::kMaintenance || state == MemberState::kEjected;
}

struct NodeRecord {
  MemberState state = MemberState::kServing;
  std::uint64_t index = 0;  // In the published list.
  // Has only the fields that other processes use. Its host names are unresolved.
  ClusterNode node;
  bool is_warm = false;  // Only in kServing. See make_warm_mark().
};
// One of kMemberStateNames.
std::string_view get_state_name(const NodeRecord& record);
std::string encode_node(const NodeRecord& record);
NodeRecord decode_node(std::string_view name, std::string_view value);

struct ProcessRecord {
  std::uint64_t start_count = 0;  // Of the registrations. A rebuild keeps the record with the higher one.
  std::uint64_t incarnation = 0;
  // The last incarnation whose disk lacked the one that was recorded before it. Zero if none did.
  std::uint64_t disk_epoch = 0;
  // The last incarnation before one with an empty disk. A node that has started without its volume returns to
  // it.
  std::uint64_t replaced_incarnation = 0;
  std::string program_version;
};
std::string encode_process(const ProcessRecord& record);
ProcessRecord decode_process(std::string_view value);

// The records that one process may read, complete at `version`.
struct View {
  RecordMap records;
  Version version;
  std::uint64_t version_tag = 0;  // From RecordAuthenticator.

  // Empty if the record is absent or deleted.
  std::string_view get_value(std::string_view key) const;
  // Whether the view has the effects of the commit `other`.
  bool includes_version(const Version& other) const;
  // Whether these records were a view at `other`, and have only had commits added since.
  bool descends_from(const Version& other) const;
  bool is_certificate_revoked(const PeerIdentity& identity) const;
};

// Translates changed records to changes of a Directory.
class DirectoryDecoder {
 public:
  // The result has `members` only if a change affects them.
  DirectoryChange decode_changes(const RecordMap& changes);
  bool is_removed(std::string_view name) const;

 private:
  std::map<std::string, NodeRecord, std::less<>> nodes_;
};

}  // namespace hst::controller

#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace hst::history {

// docs/reference/report.md describes each kind.
enum class ViolationKind : std::uint8_t {
  kGap,
  kOverlap,
  kEpochOrder,
  kMultipleOwners,
  kContentMismatch,
  kSavedNotLogged,
  kAnsweredNotLogged,
  kUnsentLogged,
  kFinalOffsetMismatch,
  kDuplicateOrder,
  kRejectedLogonDelivered,
  kUnknownConnection,
  kResumeMismatch,
  kReplicaMismatch,
  kInvalidReply,
  kMessageLost,
  kMessageRepeated,
  kMessageReordered,
  kMessageNotSent,
  kMessageReturned,
  kMessageNumberMismatch,
};

std::string_view to_string(ViolationKind kind);

// Counts every violation, and keeps the descriptions of the first few of each kind.
struct Violations {
  struct Entry {
    std::uint64_t count = 0;
    std::vector<std::string> examples;
  };
  std::map<ViolationKind, Entry> entries;

  void add_violation(ViolationKind kind, std::string description);
  void merge(const Violations& other);
  std::uint64_t get_count() const;
};

}  // namespace hst::history

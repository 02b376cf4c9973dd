#include "loadtest/history/violations.h"

#include <array>

namespace hst::history {
namespace {

constexpr std::size_t kMaxExampleCount = 3;

void add_example(Violations::Entry& entry, std::string description) {
  if (entry.examples.size() < kMaxExampleCount) entry.examples.push_back(std::move(description));
}

}  // namespace

std::string_view to_string(ViolationKind kind) {
  static constexpr std::array kNames{"gap",
                                     "overlap",
                                     "epoch_order",
                                     "multiple_owners",
                                     "content_mismatch",
                                     "saved_not_logged",
                                     "answered_not_logged",
                                     "unsent_logged",
                                     "final_offset_mismatch",
                                     "duplicate_order",
                                     "rejected_logon_delivered",
                                     "unknown_connection",
                                     "resume_mismatch",
                                     "replica_mismatch",
                                     "invalid_reply",
                                     "message_lost",
                                     "message_repeated",
                                     "message_reordered",
                                     "message_not_sent",
                                     "message_returned",
                                     "message_number_mismatch"};
  static_assert(kNames.size() == static_cast<std::size_t>(ViolationKind::kMessageNumberMismatch) + 1);
  return kNames.at(static_cast<std::size_t>(kind));
}

void Violations::add_violation(ViolationKind kind, std::string description) {
  ++entries[kind].count;
  add_example(entries[kind], std::move(description));
}

void Violations::merge(const Violations& other) {
  for (const auto& [kind, entry] : other.entries) {
    entries[kind].count += entry.count;
    for (const std::string& description : entry.examples) add_example(entries[kind], description);
  }
}

std::uint64_t Violations::get_count() const {
  std::uint64_t count = 0;
  for (const auto& [kind, entry] : entries) count += entry.count;
  return count;
}

}  // namespace hst::history

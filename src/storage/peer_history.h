// Which nodes have told a directory about the logs that its node has held: docs/internals/delivery-log.md,
// "New disks".
#pragma once

#include "storage/items.h"

namespace hst::storage {

// It is stored as the StateItem of a generation that is never open.
struct PeerHistory {
  static constexpr GenerationId kGeneration{};
  static constexpr std::uint8_t kType = 255;  // No state of a log group has it.

  // The directory knows each log that named its node as a holder on one of these nodes.
  std::vector<std::string> confirmed_names;
  // A process has found the directory empty, damaged or restored, and not all partners have answered since.
  bool is_new_disk = false;
  std::vector<std::string> pending_names;  // Those partners.
  // The settings for which `confirmed_names` hold: the number of copies, and those in this failure domain.
  std::uint64_t replica_count = 0;
  std::vector<std::string> same_domain_names;
  HST_WIRE_FIELDS(confirmed_names, is_new_disk, pending_names, replica_count, same_domain_names)

  Bytes encode_state() const {
    Bytes state;
    core::append_tagged_message(state, *this);
    return state;
  }
  bool operator==(const PeerHistory&) const = default;
};

}  // namespace hst::storage

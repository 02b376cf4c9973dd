// What the elections and commits of all logs on one node share.
#pragma once

#include "consensus/disk_witness.h"
#include "consensus/peer_table.h"

namespace hst::replication {

using LogEventCallback = std::function<void(Incarnation log, const std::string& text)>;

struct ConsensusContext {
  const Incarnation incarnation;
  LogFileSystem& file_system;  // For the wall-clock time of entries.
  Schedule& schedule;
  PeerTable& peers;
  DiskWitness& disk_witness;
  const LogEventCallback report_event;
  std::uint64_t election_count = 0;
  std::uint64_t transfer_count = 0;  // Of the state transfers that this process has started.
};

}  // namespace hst::replication

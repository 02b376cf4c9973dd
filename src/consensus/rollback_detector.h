// Notices a member that has returned with an old disk, which the member itself cannot tell.
#pragma once

#include <array>

#include "consensus/messages.h"

namespace hst::replication {

// It knows only what this process was told as a leader of one generation. Quorums tolerate one old disk
// without it, so it matters only if several are old.
class RollbackDetector {
 public:
  void handle_acknowledgement(std::size_t slot, Incarnation process, const Acknowledgement& acknowledgement) {
    Copy& copy = copies_[slot];
    copy.process = process;
    copy.progress = {acknowledgement.header.generation, acknowledgement.term, acknowledgement.end_index};
  }
  // Call it before the member gets entries in reply.
  void handle_progress(std::size_t slot, Incarnation process, const Progress& progress) {
    Copy& copy = copies_[slot];
    if (process != copy.process && std::pair(progress.generation, progress.get_rank()) <
                                       std::pair(copy.progress.generation, copy.progress.get_rank())) {
      copy.rolled_back_process = process;
    }
  }
  bool is_rolled_back(std::size_t slot, Incarnation process) const {
    return copies_[slot].rolled_back_process == process;
  }

 private:
  struct Copy {
    Incarnation process;
    Progress progress;  // That `process` has acknowledged.
    Incarnation rolled_back_process;
  };

  std::array<Copy, kMaxMemberCount> copies_;
};

}  // namespace hst::replication

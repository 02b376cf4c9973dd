#pragma once

#include "handoff/handoff_host.h"
#include "handoff/transitions.h"

namespace hst::core {

constexpr Trigger to_trigger(Vote vote) { return static_cast<Trigger>(vote); }
static_assert(to_trigger(Vote::kCommitVote) == Trigger::kCommitVote &&
              to_trigger(Vote::kAbortVote) == Trigger::kAbortVote &&
              to_trigger(Vote::kCommitted) == Trigger::kCommitOutcome &&
              to_trigger(Vote::kAborted) == Trigger::kAbortOutcome);

// One party's state in one attempt. It starts in the table's first state.
template <typename Table>
class StateMachine {
 public:
  using State = typename Table::State;

  explicit StateMachine(Epoch epoch) : epoch_(epoch) {}

  Epoch get_epoch() const { return epoch_; }
  State get_state() const { return state_; }

  // Returns whether `trigger` caused a transition.
  bool apply_trigger(Trigger trigger, HandoffHost& host) {
    for (const auto& transition : Table::kTransitions) {
      if (transition.from != state_ || transition.trigger != trigger) continue;
      state_ = transition.to;
      host.trace_transition({
          .epoch = epoch_,
          .machine = Table::kName,
          .from_state = Table::kStateNames[static_cast<std::size_t>(transition.from)],
          .to_state = Table::kStateNames[static_cast<std::size_t>(transition.to)],
          .trigger = kTriggerNames[static_cast<std::size_t>(trigger)],
      });
      return true;
    }
    return false;
  }

 private:
  Epoch epoch_;
  State state_{};
};

}  // namespace hst::core

// Which session an operation moves when.
#pragma once

#include "apps/node/mover.h"

namespace hst::node {

using SessionFilter = std::function<bool(const Session&)>;

class MoveSchedule {
 public:
  virtual ~MoveSchedule() = default;
  // The time of the next step; kNever after the last.
  virtual TimePoint get_next_time() const = 0;
  // When the move of the next step was asked for. Its duration is measured from this time.
  virtual TimePoint get_request_time() const { return get_next_time(); }
  // No step is later.
  virtual TimePoint get_end_time() const = 0;
  virtual std::uint64_t get_selected_count() const = 0;
  // Returns the session to move in this step, or null.
  virtual const Session* take_step() = 0;
};

inline bool is_burst(const MovePolicy& policy) { return policy.rate == 0 && policy.duration == Duration{}; }

// Moves a random `fraction` of the sessions that pass `filter` now, once each, at the pace of `policy`.
// Without a pace, the moves are spread over a fraction of a second.
std::unique_ptr<MoveSchedule> make_fixed_schedule(const Context& context, const SessionFilter& filter,
                                                  const MovePolicy& policy, double fraction = 1);
// Like make_fixed_schedule for all sessions that pass `filter`. Without a pace, it is spread over more time.
std::unique_ptr<MoveSchedule> make_drain_schedule(const Context& context, const SessionFilter& filter,
                                                  const MovePolicy& policy);
// Moves random sessions that pass `filter` and are not moving, for the duration and at the rate of `request`.
std::unique_ptr<MoveSchedule> make_continuous_schedule(const Context& context, const Mover& mover,
                                                       const SessionFilter& filter,
                                                       const MoveRequest& request);

}  // namespace hst::node

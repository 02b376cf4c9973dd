/* One connection's handoffs, fences and resumes, over logs that keep what they have committed.
   docs/internals/model.md explains the abstractions. */

#include "state.pml"
#include "server.pml"
#include "client.pml"

init {
  atomic {
    servers[1].phase = Active;
    logs[1].is_activated = true;
    logs[1].has_state = true;
    has_ticket[1] = true;
    FOR_EACH_EPOCH {
      run run_log(index);
      run run_owner(index);
      run run_target(index);
      run run_resume(index);
      run run_channel(index)
    }
    index = 0;
    run run_client()
  }
}

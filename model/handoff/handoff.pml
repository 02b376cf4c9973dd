/* One connection's handoffs, crashes and final offset. docs/internals/model.md explains the abstractions. */

#include "state.pml"
#include "server.pml"
#include "client.pml"

/* Faults stop at an arbitrary point. Once no step is enabled, everything must have settled. */
proctype check_progress() {
end:
  d_step { client_phase == Connected -> has_faults = false };
  atomic {
    timeout;
    /* P4: while the client is connected, a dead source or target blocks nobody. */
    FOR_EACH_EPOCH(index) {
      assert(client_phase != Connected || (phase[index] != Frozen && phase[index] != CommitVoted))
    }
    assert(may_have_failed || (phase[owner_epoch] == Active && saved_offset == BYTE_COUNT))
  }
}

init {
  atomic {
    phase[1] = Active;
    FOR_EACH_EPOCH(index) {
      run run_owner(index);
      if
      :: index > 1 -> run run_source(index); run run_target(index); run run_voter(index)
      :: else
      fi
    }
    index = 0;
    run run_client();
    run check_progress()
  }
}

# A session that closed during a loss of quorum lacked its account

**Found by** an independent model testing the account and session fixes.

**Symptom.** The application called `find_account()` while its members were paused, and closed a session. `handle_deactivation()` then had no account, although the account never left the node.

**Cause.** To activate the account again, the node fenced its ownership and claimed it back. That detached the sessions at the commit that also released their closes.

**Fix.** The node replaces only the object, from its own `save_state()`, and the ownership continues. A second `handle_activation()` on the same object would be simpler, but applications pair it with `handle_deactivation()`.

**Cost.** None; it saves two commits.

**Test.** `AccountCommitTest.SessionThatClosesWithoutAQuorumKeepsItsAccount`.

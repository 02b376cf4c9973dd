# A session's last handler lacked its account

**Found by** an independent model testing the session fixes.

**Symptom.** A cancel on disconnect in `handle_deactivation()` did nothing if the session ended behind its account: during a move, during `resume_timeout`, or while the account was
reloaded after an exception. A session that was closed before its first turn on a target got no final `handle_deactivation()` on any node.

**Cause.** The other handlers wait for the account, but the last ones ran at once. Earlier fixes kept the account in place in one more case each.

**Fix.** A session that no node continues waits for its account too. It cannot move, so it asks for the account's release, and the account then returns to the node of the other sessions,
which keeps a move from being undone. A session that has had no turn on this node is activated first.

**Cost.** The account's other sessions stall for two moves of the account. The handler still lacks the account if a stopping node [does not get it in time](stopping-node-fetches-account.md), the state cannot be restored, or an owner of 2aa85e4 has sessions.

**Test.** In `EndedSessionTest`, the tests of a close, a timeout and an exception.

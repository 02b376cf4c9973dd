# An owner that had just been cut off confirmed a void change

**Found by** an independent model testing accounts.

**Symptom.** `hst ctl call` changed an account through `find_account()` and succeeded. The next owner lacked the change.

**Cause.** No node can know at a lookup whether its next batch will commit, and the program could not ask afterwards.

**Fix.** `Account::request_outcome()` reports it. The changes are in a known batch, so they are committed if that batch is and no fence of the ownership precedes it, and void if one does.
A command's success waits for the outcome of every change outside the handlers since the command began, so existing programs need no new call.

**Cost.** Such a command takes one commit, and fails after 5 s without one. A command that answers later can fail because of another account's void change.

**Tests.** `AccountOutcomeTest` and `test_change_accepted_by_isolated_owner_is_kept`.

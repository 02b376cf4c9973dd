# The exchange example lost a fill in a move

**Found by** an independent model testing accounts.

**Symptom.** No terminal got a fill after `hst ctl move`, although nothing had failed.

**Cause.** `handle_end_of_input()` runs again on the target, and moved the fills into a finished stream.

**Fix.** It requests `handle_writable()`, which a finished stream never gets. Fills leave the account only if `write()` accepts them.

**Cost.** None.

**Test.** `FinishedSessionTakesNoFillAfterAMove`.

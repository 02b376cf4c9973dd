# A stop lost the changes of `handle_deactivation()`

**Found by** an independent model testing accounts, and an independent model checking clients' histories.

**Symptom.** With a suspended terminal, the handler's change was gone after the restart. A node whose log was sealed skipped `Account::handle_deactivation()`.

**Cause.** The handlers ran after the seal, and still had the account.

**Fix.** They run as soon as the stop has closed the connections. The accounts are deactivated before the log closes, and when a sealed log is abandoned. Waiting for the terminals first would not do, because the other members may have stopped by then.

**Cost.** A stop reports `kClosedLocally` even for a connection that then completes.

**Test.** `StopCommitsTheDeactivationOfAPausedTerminal` and `AbandonedNodeHasNoAccount`.

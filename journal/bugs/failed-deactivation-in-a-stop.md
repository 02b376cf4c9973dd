# One failed deactivation cost the other sessions their account

**Found by** a model that reviewed the fix for [a failed deactivation](failed-deactivation.md).

**Symptom.** In a stop, one `handle_deactivation()` threw. The account's remaining sessions then ended without it, so their changes were missing.

**Cause.** The account was reloaded from the log, and a closing session does not wait for that.

**Fix.** While several sessions of an account are closing, its host keeps a copy of what it records, and restores the account from that at once.

**Cost.** One further checkpoint, and its memory, each time that several sessions of an account close together.

**Test.** `AccountCommitTest.ExceptionInOneDeactivationOfAStopKeepsTheChangesOfTheOthers`.

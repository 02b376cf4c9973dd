# One failed activation closed all later logons

**Found by** an independent model checking clients' histories.

**Symptom.** After one exception in `Account::handle_activation()`, every logon of the account failed.

**Cause.** The node kept the account without an object, and never restored it again.

**Fix.** Each arriving session takes such an account from the log again.

**Cost.** Two commits for each such logon.

**Test.** `LogonRepeatsAFailedRestore`.

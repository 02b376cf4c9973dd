# A machine that was lost during a stop blocked accounts

**Found by.** Independent models testing accounts and the operator's tools.

**Problem.** Most accounts could not trade, while the status was healthy and `hst ctl recover` found nothing. A restart after a forced recovery had the same result.

**Cause.** Accounts leave a sealed log only with a quorum, but the status and the command considered only unsealed logs.

**Fix.** Both include a sealed log that has accounts, and whose quorum needs a silent or failed voter.

**Cost.** The accounts still wait for the operator, because one of the remaining disks could be old.

**Test.** `BlockedLogTest.ForcedRecoveryReleasesTheAccountsOfASealedLog`.

# Under `timeout`, `hst connect` lost its final offset

**Found by** an independent model testing the clients: 3 of 30 runs of `orders | timeout 1 hst connect` reported `final_offset=unknown` on a healthy cluster.

**Cause.** `timeout` signals its child and then its process group. The second copy counted as the user's further signal, which ends the wait for the final offset.
The bridge shares that handler. The exchange example's trader had the same mistake, and died with its block unsold.

**Fix.** A repetition of the first signal within 250 ms is ignored.

**Cost.** A user who presses Ctrl-C twice that fast must press it again.

**Tests.** `ConnectTest.DuplicateSignalDoesNotEndTheWaitForTheFinalOffset` and `ExchangeTest.TraderSellsItsBlockAfterADuplicateSignal`. Both fail without the fix.

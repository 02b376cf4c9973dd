# The watchdog aborted a slow reader at its account's limit

**Found by** a model reading the watchdog.

**Symptom.** At `max_account_buffered_bytes`, a terminal read a large reply at 4 kB/s with its next large order buffered. It was aborted after 30 s, because another order of its account waited.

**Cause.** Only a delivered order counted as progress, and no order is delivered while output is queued.

**Fix.** If the session blocks only its own account and has queued output, acknowledged bytes count too. At the node's limit they do not, because one slow reader could then block all accounts.

**Cost.** The account's other large orders wait for that reader.

**Test.** `BufferLimitTest.SlowReaderAtItsAccountsLimitIsNotAborted`.

# A stalled terminal blocked its account's large orders for ever

**Found by** an independent model testing the transport.

**Symptom.** At `max_account_buffered_bytes`, a terminal stopped inside an order. Another terminal's order got no reply, and nothing was aborted.

**Cause.** The watchdog looked only at the node's limit.

**Fix.** It applies the same rule to each account's limit. A session that itself waits for the node's exemption does not count as stalled.

**Test.** `BufferLimitTest.TerminalThatBlocksItsAccountsOrdersIsAborted`.

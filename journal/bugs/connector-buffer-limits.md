# A connector stalled at its buffer limits

**Found** by an independent model testing the clients. A logon hung with `receive_buffer_size` below 24. After a resume at
`max_buffered_bytes`, a reading connection received nothing more.

**Cause.** Both times the connector left bytes in the endpoint's full buffer while it waited for more: an incomplete logon reply, and the
duplicates of retained input, which only a `Readable` event released.

**Fix.** It copies the logon reply as it arrives, and `consume()` releases the duplicates. No cost.

**Test.** `SmallBufferConnectorTest.LogonReplyMayExceedTheReceiveBuffer`,
`LimitedMemoryConnectorTest.ConsumingRetainedInputReleasesItsDuplicates`.

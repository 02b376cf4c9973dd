# The exchange example lost a fill with its connection

**Found by** a model reading the example's documented limits.

**Symptom.** A trader crashed, its order was filled, and its next logon never got the fill.

**Cause.** A fill left the account when it was written to a connection.

**Fix.** The account keeps it until that connection has acknowledged it. When the connection ends, or has been away from the account for 90 s, another session sends it again. No gateway can know whether a trader read a line just before it crashed, so the line ends with `resent`, and its IDs identify a duplicate.
A sequence number from the trader would avoid the mark, but `hst connect` sends none.

An independent model tested the first version, which waited only 5 s and counted all connections' fills together. A paused terminal then blocked the others' credit and logoff, and a drain repeated its fill.

**Cost.** A fill is also resent after a logoff by signal within about 200 ms, because a session cannot read its last acknowledgement. A logoff waits up to 100 ms and a round trip for the acknowledgement. The account's state has version 3. It reads version 2, but the earlier example cannot read it, so its gateways are upgraded together.

**Tests.** `test_exchange_delivers_fill_of_failed_connection` and `FillOutboxTest`.

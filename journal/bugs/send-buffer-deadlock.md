# Large replies deadlocked at a buffer limit

**Found by** an independent model testing the transport.

**Symptom.** 800 connections of one account each asked for a reply of 1 MiB, and consumed it only when it was whole. Seven completed, with default settings.

**Cause.** Incomplete replies filled the quota. Only a receive buffer could exceed it, so none could complete.

**Fix.** A quota has a second exemption, for a send buffer. A buffer takes it at a loss probe, if its application waits for capacity and its peer has every byte and room for more, but consumes none. A connection that makes progress therefore never takes it. The cost is up to one more `send_buffer_size` for each quota.

A client that stops reading can hold that exemption, and other large replies then wait for it. The server cannot tell it from a client that has paused, which must not be aborted.

**Test.** `BufferLimitTest.LargeRepliesCompleteAtTheNodesLimit` and `...AtTheAccountsLimit`.

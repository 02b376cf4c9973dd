# The bridge dropped the input of a closed TCP peer

**Found** by an independent model testing the clients. A peer sent 100 orders with replies of 1 MiB and closed: 17 were saved. With a
rate-limited gateway, about 3,000 of 5,000. After the reset of a blocked peer, the connection never ended.

**Cause.** After a socket error the bridge consumed no more replies, so the gateway's output blocked and it stopped reading.
`Connector::close()` also aborts after one `liveness_timeout`, whatever the progress.

**Fix.** The bridge discards the replies, and closes only when all input is saved. It aborts after a `liveness_timeout` without a newly
saved byte, because a gateway never consumes a truncated order. The cost: the gateway sees the discarded replies as acknowledged, like those
in the closed socket's buffers. Keeping them would need unbounded memory.

**Test.** `ListenEndTest`: `OrdersOfAClosedPeerAreSavedAlthoughTheirRepliesExceedEveryBuffer` and
`InputOfAPeerThatResetsWhileBlockedIsSaved`. `TruncatedOrderOfAResetPeerIsReported` guards the new timeout.

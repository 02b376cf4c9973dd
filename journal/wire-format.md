# Wire format

**Problem.** The target is at most 32 bytes above the payload. The AEAD tag takes 16. A QUIC-like packet with an 8-byte
connection ID, a packet number, an ACK frame and a STREAM frame would take about 25 more, and HST also needs a saved offset.

| Option | Header and tag | Result |
|---|---|---|
| Connection ID and variable-length frames | about 45, growing with the offsets (calculated) | Not built |
| A 22-bit route that the receiver chooses, and 16-bit truncated fields | 31; 31.3 measured with occasional frames | Chosen |

The route is an array index, so finding a connection needs no hash. The risk of truncation is a late packet whose offset
expands to the wrong value and corrupts the stream. The associated data therefore holds the *expanded* values: a wrong
expansion fails authentication. Senders switch to 32-bit fields long before 16 bits become ambiguous.

The connection ID is derived from the TLS secret, so a client cannot choose the ID of another client's log records.

The next epoch's secret is derived in two steps, because the source does not know the target's incarnation when it sends
OFFER, and the target must not learn the current secret. For the same reason PREPARE waits for ACCEPT instead of leaving
together with OFFER: the client needs the target's route, incarnation and status key. That adds one server RTT, 0.3 ms, to
a 90 ms duration, and nothing to the stall.

A verdict travels between servers both as a datagram and on the stream. The datagram avoids head-of-line blocking, and the
stream provides the repetition, which saves a timer and a confirmation message for each attempt.

A tempting shortcut was to call the offset final without a query when `saved_offset == sent_offset`. The value would be
right, but the query is also the fence that ends the old connection before the terminal opens a new one, so it is always sent.

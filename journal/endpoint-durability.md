# Who makes a record durable

**Problem.** Applications appended to the log, consumed, committed and replied in an order that only the docs prescribed. It was written five times.
Black-box tests lost acknowledged orders with two of the possible mistakes, and every sync stopped the event loop.

| Question | Options | Choice and reason |
|---|---|---|
| What does a written byte wait for? | The connection's last record at the time of the write; or every record up to the next transmission | The second. The gateway wrote its replies before it consumed their orders, and a fill for one trader depends on another's order. The first rule misses both. The price is that a hung disk holds all recorded output, so operators' connections are unrecorded |
| Who says that a connection is unrecorded? | The client, in its handshake; a call per connection; a filter on the certificate | The filter. The other two let a terminal or a mistaken call skip the log. An unrecorded connection gets a ticket for an incarnation that no store knows, so its final offset is unknown, not zero |
| Where is state validated? | A second event and answer; a callback | The callback. An event adds a loop iteration to every cutover, and would have broken every existing target |
| `abort()` while frozen | `[[nodiscard]]`; vote to abort; forward the call | Forwarding. A warning does not stop the target from reading, and an abort vote can lose |
| Capabilities | Padding of handshake packets; a new frame; a TLS extension | The extension. Padding is not authenticated, and a released peer drops a whole packet with an unknown frame |
| A view after `consume()` | Poison the block for ASan; keep it until the next driver call | Keeping it makes the mistake harmless |

**Not solvable here.** An application can peek at an order, answer it and never consume it. Holding output while peeked bytes are unread would deadlock
a gateway that waits for send capacity, and delay reports behind every partial message. The server API has no such call sequence.

**A failure on the way.** The random start of handle numbers shifted the simulator's random stream, and one of the 1,600 seeds of the P5 test then lost 22 of 25 probes and
all three answers within `prepare_timeout`. The client had backed off although the source's repeated PREPAREs showed that nothing was overloaded.
A repeated PREPARE now ends that backoff. The unchanged test passes, with a p99 of 1.82 s at 230 ms and 30% loss in bursts.

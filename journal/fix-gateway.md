# Proving handoffs with an unmodified FIX client

**Problem.** Our terminals and checker share the authors' assumptions with the transport. QuickFIX shares none, and its session layer
notices any lost, repeated or reordered message.

| Question | Options (reasoned) | Choice |
|---|---|---|
| Who verifies the bridge's token | The example, or an ordinary admission node | The admission node. No second token parser, and it shows another program taking over a connection. The example then depends on the first bytes of the node's application state |
| The gateway's FIX codec | QuickFIX, or its own | Its own. QuickFIX 1.15's headers do not compile as C++17 or later, and its parser buffers partial messages, which must stay in the stream to move |
| Who counts handoffs | The gateways, or the client | The client: each report names its gateway, and the test counts changes in QuickFIX's log. That is a lower bound that trusts no HST counter |

**Result.** 1,000 gateway changes at 30% loss on all links took 17 s and 34 s in two runs on a busy machine, with no violation. A 30 s run
of the documented commands had one logon, 10,020 orders, as many reports and 1,198 changes; the proxy dropped 27,407 of 91,652 datagrams.

**The checker can fail.** With a planted bug that adds 1 to the outgoing sequence number in `decode_state`, the test reported QuickFIX's
ResendRequest, the gateway's Reject and the gap. A permanent test kills the gateways and requires the checker to report the second logon.

**Pitfall.** QuickFIX logs a Logon even when the TCP connection is then refused, so the initiator must start after the bridge.

**Data fields.** The parser first split every field at SOH, so XmlData that contained `<SOH>38=9` became the order's quantity. It now has
a table of the 24 length and data pairs, and a test derives the same pairs from QuickFIX's headers. A user-defined data field cannot be
recognized, so a repeated tag is rejected instead of being read at its first occurrence.

**Server API.** The gateway no longer parses the cluster file or an admission node's state, because admission nodes run the same program.
That removed a second defect: after a garbled message it had consumed all further input, which HST then reported as saved.

# Detecting a lower path MTU

**Problem.** The datagram size fell back only after three probe timeouts. A connection with frequent small writes has none, so its full-size
retransmission was dropped for as long as the MTU stayed low ([finding 12](independent-audit.md#third-audit)).

| Rule | Weakness |
|---|---|
| Count consecutive losses of large packets | One queue overflow in a bulk transfer would trigger it |
| Let any SACKed packet above 1,200 bytes reset the count | Packets between 1,200 bytes and the new MTU would hide the stall |
| Count only losses after the latest SACKed packet of full size (chosen) | Six random losses can lower the size of a stream that never fills a packet |

Only the last was built; the weaknesses are by reasoning. The rule for probe timeouts stays, because a sender that gets no SACK detects no loss.
The detector's cost was not measured by itself.

# With deferred acknowledgement, no logon connection ended

**Found** by an independent model testing the clients. Neither an accepted nor a rejected `hst_log_on()` ever reported `HST_EVENT_CLOSED`.

**Cause.** The connector never acknowledged the logon reply, and `hst_acknowledge()` bypassed it, with the first attempt's handle and an
offset that was 24 too low.

**Fix.** The connector acknowledges the reply, and `Connector::acknowledge()` translates the offset and keeps it across a resume. No cost.

**Test.** `DeferringConnectorTest`.

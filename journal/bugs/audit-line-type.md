# The audit line of a long request lacked its type

**Found** by an independent model reading the control service.

**Cause.** The line had the first 512 bytes of the request, whose keys are sorted, so `type` came last. Unknown fields could displace any other.

**Fix.** The line has a `type` field, and the request as the node decoded it.

**Test.** `test_audit_line_of_long_request_has_its_type`.

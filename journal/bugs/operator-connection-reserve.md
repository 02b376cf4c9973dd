# Resumes took the operator's connections

**Found by** an independent model testing the transport.

**Symptom.** Three gateways were at `max_connections`, and one was killed. `hst ctl` could no longer reach the others.

**Cause.** The reserve was only a higher limit for the endpoint, and a node accepts every resume.

**Fix.** The endpoint keeps `reserved_connection_count` for handshakes with a client certificate. Resumes and rejected logons have 64 connections of their own, so no fewer resumes succeed.

**Test.** `ResumeLimitTest.ResumesLeaveTheOperatorsConnections`.

# A close during a resume never reached the cluster

**Found** by an independent model testing the connectors. The session of a trader who had logged off ended as `owner_lost`.

**Cause.** With nothing left to send, the close ended the resume's handshake at once.

**Fix.** The connector applies the close after the resume, so `Closed` comes that much later.

**Test.** `ResumingConnectorTest.CloseDuringAnOutageReachesTheNewOwner`.

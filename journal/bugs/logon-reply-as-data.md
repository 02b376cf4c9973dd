# A resume delivered the logon reply as data

**Found** by a model that reviewed the client. If a connection failed before its logon reply was consumed, the application read those 24
bytes after the resume.

**Cause.** The connector removed the reply from `Closed::unread_bytes`, but the resume starts at the endpoint's consumed offset, which was
still 0.

**Fix.** The reply stays in the retained input as already read, so it is skipped like any duplicate. No cost.

**Test.** `ResumingConnectorTest.DoesNotRepeatALogonReplyThatWasReadAfterTheFailure`.

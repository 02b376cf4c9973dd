# A resume lifted the buffer limit of a client without a token

**Found by** a model that reviewed [the fix for resumed sessions](admission-buffer-after-resume.md).

**Symptom.** A connection that resumed before its logon could occupy `receive_buffer_size` of an admission node, instead of 64 KiB.

**Cause.** That fix exempted every resume.

**Fix.** A resume without an application state has the limit of a new connection. No cost.

**Test.** `SessionCloseTest.ResumeBeforeTheLogonKeepsTheAdmissionBufferLimit`.

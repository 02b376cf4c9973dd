# The resume window never ended

**Found** by an independent model testing the clients. `resume()` succeeded 40 s after the final offset, against the documented 30 s.

**Cause.** Only the handler of a final offset compared the deadline.

**Fix.** A timer discards the resume state, which also frees the unsaved bytes. The cost: a program that waited longer must log on again.

**Test.** `ResumingConnectorTest.ResumeIsRefusedAfterTheResumeTimeout`.

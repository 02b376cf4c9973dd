# The owner's restart started `resume_timeout` again

**Found by.** An independent model testing the feed.

**Problem.** A dead terminal's session ended after 57 s instead of 36 s.

**Cause.** The members started their timers only at the seal.

**Fix.** They start them when a running owner interrupts the session. The end came after 36.5 s. A stored wall-clock time was rejected, because a wrong clock would deny resumes.

**Cost.** One task in each member's memory for each interrupted session. The timeout still starts again if every member restarts within it.

**Test.** `SessionEndTest.RestartOfTheOwnerDoesNotRestartTheResumeTimeout`.

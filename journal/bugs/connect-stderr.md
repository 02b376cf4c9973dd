# The stderr lines of `hst connect`

**Found** by an independent model testing the clients. With `--resume 2>&1` into a paused reader, the connection was lost after a resume.
After an error on stdout, a warning followed the line with the offsets. `ulimit -f` killed the process without offsets.

**Cause.** The event loop wrote the resume line itself and blocked. `~SocketCloser` logs after the report. SIGXFSZ had its default action.

**Fix.** A thread writes the resume lines; polling first would race with the thread that fills stdout. Logging ends before the last line.
SIGXFSZ is ignored, so the write fails. The cost is one thread from the first resume on.

**Test.** `ResumeTest.BlockedStderrDoesNotStopTheResumedStreams`, `ConnectTest.OffsetsAreTheLastLineAfterTheExitOfAReaderThatIsFarBehind`
and `FileSizeLimitIsAFailureWithOffsets`.

# Targets with distant members refused every first offer

**Found by** `FaultScenarioTest.PausedSourceWithReplication`, in a CI run on a loaded machine. The load was not the cause: side by side, the old program failed again and the fixed one passed.

**Symptom.** Two or three classes were still `offering` when the source was paused, and missed their states. Orders that should have continued at the target waited 16 s.

**Cause.** A move's first offer asks the target to refuse while its commits lag by 300 ms ([drain-pacing.md](../drain-pacing.md)). The target compared that limit with the whole wait of its oldest record.
With members 300 ms away, a healthy commit takes as long. Each refusal cost a round trip and excluded the target for 500 ms.

**Fix.** The lag is the wait beyond twice the log's shortest recent commit time, which `CommitBacklog` already tracks for the delay signal. With local members nothing changes.

**Test.** `PacingTest.TargetWhoseCommitsAlwaysTakeLongAcceptsItsShare`.

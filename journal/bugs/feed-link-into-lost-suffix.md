# `--skip-missing` could not pass a link into a partly lost log

**Found by.** An independent model testing the feed.

**Symptom.** An intact log stayed blocked if a former member held an early part of its lost predecessor.

**Cause.** Only a log without any holder could be skipped.

**Fix.** A link can be skipped when, after a later round, no reachable node has a further entry of its target.

**Test.** `FeedSkipTest.LinkBehindTheSurvivingPartOfALogBlocksUnlessSkipped`.

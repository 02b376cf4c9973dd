# The close of a frozen connection was lost with its peer link

**Found by** a model that read docs/endpoint.md.

**Symptom.** A session was closed while frozen, the target took over, and the source could not reach it for `liveness_timeout`. The terminal kept trading.

**Cause.** END_REQUEST was bound to the attempt's link, like OFFER and STATE, which must never arrive twice.

**Fix.** It is idempotent, and a target of any release takes it from any link. The router keeps each request until the target has read it, and repeats it on up to nine new links.

**What remains.** The target and the client commit without the source, so the request is lost if the source crashes before it has reached the target, and also if the session has
moved on for longer than `liveness_timeout`. Only a commit in the target's log could confirm it. The caller is never told of a success: it gets `kFrozen`, or the end cause `kHandedOff`.

**Test.** `FrozenCloseTest.CloseOutlastsTheFailureOfThePeerLink`. `CloseOutlastsACrashOfTheSource` and `CloseOutlastsAnOutageOfTwelveLivenessTimeouts` are expected failures.

# The close of a frozen session was discarded

**Found by** an independent model testing the account and session fixes.

**Symptom.** After `write("logout")` and `close()` on a frozen session, the terminal kept trading on the target, and a disconnect was then ignored. A disconnect during a
move or a resume cut off replies.

**Cause.** A frozen session's close had two routes, and each was wrong. The endpoint passed it on, but applied it ahead of the session's queue. The session kept it behind the queue, but lost it if it left.

**Fix.** There is one route. The endpoint always passes the close on, and the owner after the vote gives it to its session through `deferred_close_handler`. The source also logs it, for a
resume. Held bytes cannot follow, because the target may have written its own by then, so a close behind them also votes to abort. The reason tells the new owner whether an operator's disconnect waits for `handle_writable()`, so no message or state format has changed.

**Cost.** A target of an earlier release closes ahead of its queue, as it always did.

**What remains.** If the target takes over while the source cannot reach it, the close is lost. The target and the client commit without the source, which is what lets a
handoff survive the source's crash, so a call after STATE has left cannot be made binding. The same holds for the endpoint's `finish()`, `close()` and `abort()`, which return `kFrozen` for that reason. An
operator's disconnect goes to every node. A source that outlives the failure [repeats the request](frozen-close-link-failure.md).

**Test.** `SessionTest.CloseOfAFrozenSessionThatLeavesAppliesAtTheTarget` and `CloseBehindHeldBytesAbortsAnUndecidedHandoff`, and in `SessionCloseTest` the tests of a close or a disconnect.

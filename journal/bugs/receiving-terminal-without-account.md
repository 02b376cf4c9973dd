# A terminal that only receives never got its account back

**Found by** an independent model testing the clients.

**Symptom.** A terminal could not reach its account's new owner. It stayed connected, but its session ran no timer until it sent an order.

**Cause.** Only unread input made an account come to an unmovable session, because a paused terminal's timers are due too, and the source could not tell the two apart.

**Fix.** A PREPARE that stays unanswered carries PING. If the client answers that, a due timer, a writable request or queued output counts like input.

**Cost.** As with input, the nodes take turns if the account's other sessions cannot follow either.

**Test.** `AccountSeparationTest.TimerOfATerminalThatCannotReachTheOwnerGetsTheAccount` and `TimerOfAPausedTerminalDoesNotUndoAMove`.

# A terminal that paused inside an order undid its account's move

**Found by** an independent model testing the account and session fixes.

**Symptom.** The account returned to the source of a move, and three times in 19 s to a draining node.

**Cause.** A session whose handoff times out asks for its account if it has input, and half an order counted as input.

**Fix.** Only bytes that `handle_input()` has not seen count.

**Cost.** None. A paused terminal whose last bytes arrived after its account had left still gets the account once, to handle them.

**Test.** `AccountSeparationTest.TerminalThatIsPausedInsideAnOrderDoesNotUndoAMove`.

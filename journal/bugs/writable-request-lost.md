# Bulk output stopped after a move

**Found by** an independent model testing the transport.

**Symptom.** A session that streamed 60 MB from `handle_writable()` stopped for ever at a drain.

**Cause.** A pending `request_writable()` was not part of the state.

**Fix.** It is in each checkpoint and change. An earlier release refuses a state with an unknown item, so two items that it never writes and that have no effect there stand for the request: a removal of zero bytes sets it, and an empty output clears it.

**Cost.** A few bytes. A node of an earlier release still drops the request.

**Test.** `SessionCloseTest.WritableRequestSurvivesAMove`, `WritableRequestSurvivesAResume` and `test_bulk_output_continues_after_move`.

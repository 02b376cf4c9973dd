# A crashed terminal's order was placed after its successor had ended all listed sessions

**Found by** an independent model checking clients' histories.

**Symptom.** A logon with a pipelined order waited for its account on another gateway, and its terminal crashed. The successor found no such session and resent the order. Both were placed.

**Cause.** A session is listed when it meets its account, which can be any time after its terminal's last packet.

**Fix.** A session with an account handles input only once its terminal has received the logon reply. That reply commits together with the session's entry. So the terminal was alive after it was listed, and any successor finds it.
The rule needs no state, so it holds after a move or a resume. It uses the transport's receipt, because a client of 2aa85e4 with deferred acknowledgement never acknowledges the reply.

Holding only the logons that have waited was rejected: a paused gateway can delay any logon behind its successor's.

**Cost.** With accounts, a pipelined order waits for one round trip, the client's acknowledgement delay and up to 5 ms. Any other first order carries the receipt.

**Tests.** `PipelinedOrderOfACrashedTerminalIsNotPlacedAfterItsSuccessorsList` and `test_ending_listed_sessions_ends_waiting_logon`.

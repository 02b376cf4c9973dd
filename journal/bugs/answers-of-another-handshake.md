# A restarted member's handshake packets hid its silence

**Found** by `hst_sim --suite server --seed 190` at 82e042e6: "it cannot resume".

**Cause.** A member sent its flight for a resume, and restarted. The new process got a duplicate of the ClientHello and started another handshake with the same token. It could not verify the client's Finished, and answered each copy with a handshake packet. The client counted every handshake packet as an answer of the possible owner, so it never sent the status query that ends the attempt. The attempt lasted for `liveness_timeout`, which used up the connector's 30 s. The final offset was exact. The same packets reset a peer link's `max_answered_flight_count`.

**Fix.** A handshake packet counts as an answer only if it belongs to the handshake and the client still lacks a part of the server's flight.

**Test.** `FailoverTest.ResumeFailsPromptlyIfItsRestartedMemberAnswersADuplicateClientHello`.

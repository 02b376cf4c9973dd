# A resume failed although its log had a quorum on other nodes

**Found by** a model that repeated `audit_caveats_test` on a busy machine, in the case `recover_sealed_owner`.

**Symptom.** A client learned its final offset 50 ms before both members of its lost owner's group stopped in turn. Other nodes took over the log, but the client tried only the three nodes that it knew, and gave up after 23 s. Its final offset was exact.

**Cause.** Only the search for a final offset asked the lookup addresses for a log's present members. After a failed handshake that search ends at once, because it has its answer already.

**Fix.** From the second attempt on, each handshake flight of a resume goes with a query to the next lookup address. Its reply updates the members from which the next attempt selects.

**Cost.** One more datagram for each such flight. The query is the existing one, so nodes of 2aa85e4 answer it.

**Test.** `ResumeQuorumTest.LookupFindsTheLogAfterAllKnownMembersHaveBeenReplaced`.

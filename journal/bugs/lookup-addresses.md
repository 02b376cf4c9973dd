# A client whose known members had all left got no final offset

**Found by** a model reading the code.

**Symptom.** A client was offline while its gateway died and the other members were drained and removed. Its final offset was unknown, although the log was intact.

**Cause.** It asked only the members that it had last heard of.

**Fix.** After 1 s without an answer it also asks the server that it connected to and its other admission nodes, one for each repetition. They [find the log](log-location.md). The cost is one address for each admission node in each client connection.

**Test.** `LogLocationTest.AdmissionNodeFindsThePresentMembers`.

# Nodes with one certificate were mistaken for each other

**Found by** an independent model testing access and configuration.

**Symptom.** Four nodes shared a certificate with all their names. Three never became ready, and working owners were deposed.

**Cause.** A node attributes an incoming link to the first member that its certificate names.

**Fix.** A node refuses, at its start and at SIGHUP, a certificate that also names another node of the cluster file. Sending the name in the handshake would have been a new feature, which earlier releases would not understand.

**Test.** `test_certificate_of_several_nodes_is_refused` in `tests/regression`.

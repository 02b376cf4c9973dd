# A node that missed an override command handed the account back and forth

**Found** by a model reading the directory code. Without a shared file, a gateway that was down during `clear-override` or `move` and its peer each placed the account on the other, every 3 s.

**Cause.** Only an empty disk copied overrides.

**Options.** Copying from the majority would undo a file that is deployed node by node, and a command that reached only a minority. The files' revisions differ by operator. Each node's own clock would give
one command several times, so that a node with an edited file would copy the command again.

**Fix.** `hst ctl` stamps each change with its time. A node keeps the last stamp for each account, and raises one that is behind its predecessor. The revocation poll carries a digest of the stamps, and a node
with another digest lists its overrides, of which the asker takes the newer ones.

**Cost.** Optional fields in the control protocol. Nodes of earlier releases neither copy nor supply overrides.

**Test.** `LocalChangesTest` and `test_account_stays_on_gateway_that_was_down_during_clear_override`.

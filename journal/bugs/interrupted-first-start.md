# A crash during the first start made a node refuse its own directory

**Found by** an independent model's random crash loop.

**Symptom.** After a SIGKILL while `owner-FINGERPRINT.XXXXXX` existed, every start failed with "belongs to another cluster or node".

**Cause.** The owner file had gained content, and with it an atomic write. The check took that write's temporary file for another node's owner file.
The same mistake was in the check for saved revocations: the temporary file of `revocations-unknown` made an empty disk count as one that has the list.

**Fix.** Both checks ignore the temporary file. No cost.

**Tests.** `test_node_starts_after_a_crash_during_the_write_of_its_owner_file`, `test_crash_during_the_first_write_leaves_the_revocations_unknown`.

# A renamed node blocked accounts

**Found by** an independent model testing the operator's tools.

**Symptom.** After a node was renamed with its directory and status secret, it started, and no account traded.

**Cause.** Log groups name their members, so the sealed logs waited for the former name.

**Fix.** The file `owner-*` contains the node name, and a start under another name is refused.

**Cost.** A directory of an earlier release gets its name at its first start.

**Test.** `NodeRefusesTheDirectoryOfItsFormerName`.

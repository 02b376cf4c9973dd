# An unrelated file made an empty disk count as a revocation list

**Found** by an independent model testing the operator's tools. Nodes were added with a `.keep` file in their log directories, and revoked accounts traded.

**Cause.** Any regular file counted as evidence of an earlier start.

**Fix.** Only the saved directory, a segment or the owner file counts. It has no cost.

**Test.** `test_unrelated_file_does_not_hide_an_empty_disk`.

# A consumer asked for revocations at the peer addresses

**Found** after the [first fix for stale tools](stale-tool-directory.md), before any release. Its commit records neither the finder nor a failed run.

**Cause.** The feed shared the nodes' poller, which sends to `peer_address`. A consumer need not reach that address, and then could not learn of a revoked node.

**Fix.** A consumer polls at the control addresses. No cost.

**Test.** `test_tools_with_stale_directory_file_reject_revoked_node`, whose cluster file has unreachable peer addresses.

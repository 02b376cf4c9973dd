# A tool believed its own copy of the directory file

**Found** by an independent model testing the operator's tools. A second operator's `locate` named the wrong placement, and `clear-override --all` cleared nothing, both with
status 0. `hst ctl` and the feed also believed a node that another operator had revoked.

**Cause.** Without etcd, each machine's file has only that machine's commands.

**Fix.** `hst ctl` asks all nodes for their revoked keys beside its own requests, on the same connections, so a node that is down adds no timeout. `locate` takes each entry
from the majority of the nodes' views, and `clear-override --all` from their union. The feed polls as a node does. Its start waits for a majority of the answers, or for 1 s, and it
makes up to eight more handshakes every 30 s. Earlier releases ignore the new request field.

**Test.** `test_second_operator_locates_by_the_override` and `test_tools_with_stale_directory_file_reject_revoked_node`.

"""Nodes that join or leave a cluster whose operators are on several machines."""

from .access_cases import copy_operator_files, verify_saved_revocation
from .cluster import Cluster
from .registry import register_case


@register_case
def test_cluster_grows_after_a_first_start_without_one_node(cluster: Cluster) -> None:
    cluster.create_files(replica_count=1)
    cluster.start_nodes(["admission-0", "gateway-0", "gateway-1"])
    other_file = copy_operator_files(cluster, "other")
    cluster.run_command("hst", "ctl", "--cluster", other_file, "--reply-timeout", "5s", "revoke", "mallory")
    added_names = [f"gateway-{index}" for index in range(3, 9)]
    cluster.names += added_names
    cluster.publish_nodes()
    for name in added_names:
        cluster.start_node(name)
    verify_saved_revocation(cluster, added_names, "mallory")


@register_case
def test_drain_counts_the_marks_of_another_operator(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=4, replica_count=5)
    second_ctl = ["hst", "ctl", "--cluster", copy_operator_files(cluster, "second"), "--reply-timeout", "20s"]
    cluster.check_hst("ctl", "--reply-timeout", "20s", "drain", "gateway-[2-3]")
    result = cluster.run_command(*second_ctl, "drain", "gateway-[0-1]")
    assert result.wait_for_exit() == 1 and "would remain, which cannot commit" in result.errors, result.errors

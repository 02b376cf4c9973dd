"""Revocations, certificates and the operator's view of the directory."""

import json
import shutil
import time

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_expected_failure


def copy_operator_files(cluster: Cluster, name: str) -> str:
    """Returns the cluster file of an operator who does not share the nodes' directory file."""
    shutil.copytree(cluster.credentials_directory, cluster.directory / name / "credentials")
    return str(shutil.copy(cluster.file, cluster.directory / name))


@register_expected_failure
def test_second_operator_locates_by_the_override(cluster: Cluster) -> None:
    cluster.start_cluster()
    second_file = copy_operator_files(cluster, "second")
    cluster.move_account("alice", "gateway-1")
    output = cluster.check_command("hst", "ctl", "--cluster", second_file, "--json", "locate", "alice")
    assert json.loads(output)["override"] == "gateway-1", output


@register_expected_failure
def test_isolated_node_with_empty_disk_rejects_revoked_operator(cluster: Cluster) -> None:
    cluster.start_cluster()
    revoked_file = copy_operator_files(cluster, "revoked")
    (cluster.credentials_directory / "operator.pem").unlink()
    cluster.write_files()
    revocation = ["revoke", "--certificate", "revoked/credentials/operator.pem"]
    cluster.check_command("hst", "ctl", "--cluster", copy_operator_files(cluster, "current"), *revocation)
    cluster.stop_nodes(cluster.names)
    cluster.erase_disk("gateway-0")
    node = cluster.start_node("gateway-0")
    require_value(wait_until(lambda: "node started" in node.errors), "gateway-0 did not start")
    status = cluster.run_command("hst", "ctl", "--cluster", revoked_file, "--reply-timeout", "5s", "status")
    assert status.wait_for_exit() == 1, status.output


@register_expected_failure
def test_peer_links_end_when_their_certificates_expire(cluster: Cluster) -> None:
    cluster.create_files()
    rotation = ["--rotate-certificates", "--certificate-validity", "30s"]
    cluster.check_command("hst", "init", "--directory", cluster.directory, *rotation)
    cluster.start_nodes()
    client = cluster.start_client("alice")
    client.commit_bytes(b"1")
    require_value(wait_until(lambda: "has expired" in cluster.nodes["gateway-0"].errors), "no expiry")
    time.sleep(5)
    assert not client.exchange_bytes(b"2", 10), "expired peers committed an order"

"""A directory file that an operator copies to a node which has missed a command."""

from pathlib import Path

from .access_cases import copy_operator_files
from .cluster import Cluster
from .directory_cases import deploy_directory_file
from .process import require_value, wait_until
from .registry import register_expected_failure


@register_expected_failure
def test_copied_file_repairs_a_missed_drain_after_an_undrain(cluster: Cluster) -> None:
    def query_state() -> str:
        nodes = cluster.query_json("status").get("nodes", [])
        return next((str(node["state"]) for node in nodes if node["name"] == "gateway-1"), "")

    cluster.create_files(gateway_count=2, log=False)
    cluster.start_nodes()
    operator_file = Path(copy_operator_files(cluster, "other"))
    ctl = ["hst", "ctl", "--cluster", str(operator_file), "--reply-timeout", "20s"]
    cluster.check_command(*ctl, "drain", "gateway-1")
    deploy_directory_file(cluster, operator_file.with_name("directory.toml").read_text())
    cluster.check_command(*ctl, "undrain", "gateway-1")
    cluster.stop_nodes(["gateway-1"])
    # The result of a second drain, which gateway-1 has missed.
    deploy_directory_file(cluster, '\n# revision 100\ndrained = ["gateway-1"]\n')
    cluster.start_node("gateway-1")
    state = require_value(wait_until(query_state), "gateway-1 does not answer")
    assert state != "serving", "gateway-1 ignores the mark in its directory file"

"""The disk space of a node's saved view, and of the files that are replaced atomically."""

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case, register_expected_failure


@register_case
def test_start_removes_the_temporary_files_of_interrupted_writes(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=1, replica_count=1)
    log_directory = cluster.get_log_directory("gateway-0")
    log_directory.mkdir(mode=0o700, parents=True)
    node_path = log_directory / "consumers.hst-tmp.a1B2c3"
    cursor_path = cluster.directory / "cursor.hst-tmp.a1B2c3"
    node_path.touch()
    cursor_path.touch()
    cluster.start_nodes()
    assert not node_path.exists(), "the node keeps its temporary file"
    cluster.start_hst("log", "--follow", "--cursor-file", cluster.directory / "cursor")
    assert wait_until(lambda: not cursor_path.exists()), "hst log keeps its temporary file"


@register_expected_failure
def test_view_has_no_record_of_an_override_that_all_nodes_have_cleared(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=1, replica_count=1)
    cluster.start_nodes()
    cluster.move_account("alice", "gateway-0")
    require_value(
        wait_until(lambda: "overrides/alice" in cluster.read_saved_view("gateway-0")),
        "the move has no record",
    )
    cluster.check_hst("ctl", "clear-override", "--all")
    assert wait_until(
        lambda: "overrides/alice" not in cluster.read_saved_view("gateway-0"), 2
    ), "the view still names the account"

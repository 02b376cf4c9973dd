"""Accounts across changed settings, and sessions' output in the members' memory."""

import re
import signal
from pathlib import Path

from .cluster import Cluster, encode_order
from .process import require_value, wait_until
from .registry import register_case, register_expected_failure


@register_case
def test_members_release_output_of_completed_sessions(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, application="orders")
    status_file = Path(f"/proc/{cluster.nodes['admission-0'].popen.pid}/status")

    def read_resident_size() -> int:
        return (
            int(require_value(re.search(r"RssAnon:\s*(\d+)", status_file.read_text()), "no RssAnon")[1]) << 10
        )

    initial_size = read_resident_size()
    for sequence in range(24):
        order = encode_order(sequence, reply_size=1 << 20, reply_count=8)
        assert len(cluster.check_hst("connect", "--account", "alice", "--resume", data=order)) == 8 << 20
    assert wait_until(lambda: read_resident_size() - initial_size < 150 << 20), read_resident_size()


@register_case
def test_change_to_one_copy_keeps_accounts(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, application="counter")
    require_value(cluster.check_hst("connect", "--account", "alice", data=b"a\n") == b"1\n", "no first count")
    cluster.stop_nodes(cluster.names, signal.SIGINT)
    cluster.settings["replica_count"] = 1
    cluster.file.write_text(cluster.format_cluster_file())
    cluster.start_nodes()
    assert cluster.check_hst("connect", "--account", "alice", data=b"b\n") == b"2\n"


@register_case
def test_init_refuses_a_cluster_file_with_only_new_nodes(cluster: Cluster) -> None:
    cluster.create_files()
    earlier_names, cluster.names = cluster.names, ["admission-7", "gateway-7", "gateway-8"]
    cluster.file.write_text(cluster.format_cluster_file())
    result = cluster.run_command("hst", "init", "--directory", cluster.directory)
    assert result.wait_for_exit() == 2 and "empty logs and accounts" in result.errors, result.errors
    cluster.names.append(earlier_names[-1])
    cluster.write_files()


@register_case
def test_only_new_nodes_with_credentials_start_no_empty_account(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, application="counter")
    require_value(cluster.check_hst("connect", "--account", "alice", data=b"a\n") == b"1\n", "no first count")
    cluster.stop_nodes(cluster.names)
    new_names = ["admission-7", "gateway-7", "gateway-8"]
    cluster.names += new_names
    cluster.write_files()
    cluster.names = new_names
    cluster.write_files()
    for name in new_names:
        cluster.start_node(name)
    assert wait_until(lambda: all("is not a member" in cluster.nodes[name].errors for name in new_names))
    assert cluster.start_client("alice").exchange_line("b", 10) != "1", "the count has started again"


@register_expected_failure
def test_recover_releases_an_account_after_two_lost_disks(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, application="counter")
    require_value(cluster.check_hst("connect", "--account", "alice", data=b"a\n") == b"1\n", "no first count")
    owner = cluster.query_json("locate", "alice")["state_owner"]
    cluster.stop_nodes(cluster.names)
    for name in ("admission-0", owner):
        cluster.erase_disk(name)
    cluster.start_nodes()
    is_listed = wait_until(lambda: "alice" in str(cluster.query_json("status")["account_blockers"]), 30, 0.3)
    require_value(is_listed, "account_blockers does not name the account")
    cluster.run_hst("ctl", "recover", owner)
    assert cluster.start_client("alice").exchange_line("b", 5), "the account is still blocked"

"""`hst ctl recover --lost-domain`."""

from .cluster import Cluster
from .registry import register_case


def start_domains(cluster: Cluster, domains: str) -> None:
    """Each letter of `domains` is that of one node. The first node is admission-0."""
    cluster.create_files(gateway_count=len(domains) - 1, application="counter")
    cluster.domains = dict(zip(cluster.names, domains))
    cluster.write_files()
    cluster.start_nodes()
    cluster.wait_for_replication()


def verify_recovery(cluster: Cluster, domain: str) -> None:
    """The accounts have their state on a remaining node and on a lost one."""
    lost_nodes = [name for name in cluster.names if cluster.domains[name] == domain]
    accounts = {"alice": "gateway-0", "bob": lost_nodes[-1]}
    for account, gateway in accounts.items():
        cluster.move_account(account, gateway)
        assert cluster.check_hst("connect", "--account", account, data=b"a\n") == b"1\n"
    cluster.stop_nodes(lost_nodes)
    for _ in range(2):
        result = cluster.run_hst("ctl", "recover", "--lost-domain", domain, "--timeout", "90s")
        assert result.wait_for_exit() == 0, result.errors
    status = cluster.query_json("status")
    assert [node["name"] for node in status["nodes"]] == [
        name for name in cluster.names if name not in lost_nodes
    ]
    for account in accounts:
        assert cluster.check_hst("connect", "--account", account, data=b"b\n") == b"2\n"
        assert cluster.check_hst("log", "--raw", "--account", account) == b"a\nb\n"
    cluster.wait_for_replication()


@register_case
def test_recover_continues_without_one_of_two_domains(cluster: Cluster) -> None:
    start_domains(cluster, "aaabbb")
    verify_recovery(cluster, "b")


@register_case
def test_recover_continues_without_one_of_three_domains(cluster: Cluster) -> None:
    start_domains(cluster, "aabbcc")
    verify_recovery(cluster, "c")


@register_case
def test_recover_removes_no_domain_unless_exactly_that_one_is_absent(cluster: Cluster) -> None:
    start_domains(cluster, "aaabb")
    for stopped_nodes, domain, error in (
        (list[str](), "c", "unknown failure domain"),
        (["gateway-2"], "b", "gateway-3 is running"),
        (["gateway-3", "gateway-1"], "b", "gateway-1 is in another failure domain"),
    ):
        cluster.stop_nodes(stopped_nodes)
        result = cluster.run_hst("ctl", "recover", "--lost-domain", domain)
        assert result.wait_for_exit() != 0 and error in result.errors, result.errors
    assert len(cluster.query_json("status")["nodes"]) == len(cluster.names)

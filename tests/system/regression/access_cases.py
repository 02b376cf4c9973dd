"""Revocations, certificates and the operator's view of the directory."""

import json
import shutil
import signal
import time

from .cluster import CONTROLLER, Cluster
from .process import Process, require_value, wait_until
from .registry import register_case, register_expected_failure


def copy_operator_files(cluster: Cluster, name: str) -> str:
    """Returns the cluster file of an operator on another machine."""
    shutil.copytree(cluster.credentials_directory, cluster.directory / name / "credentials")
    return str(shutil.copy(cluster.file, cluster.directory / name))


def query_status(cluster: Cluster, cluster_file: str) -> Process:
    return cluster.run_command("hst", "ctl", "--cluster", cluster_file, "--reply-timeout", "5s", "status")


def verify_saved_revocation(
    cluster: Cluster, names: list[str], account: str, is_revoked: bool = True
) -> None:
    def has_expected_entry(name: str) -> bool:
        return bool(cluster.read_saved_view(name).get(f"revocations/account:{account}")) == is_revoked

    for name in names:
        assert wait_until(lambda: cluster.is_ready(name)), f"{name} is not ready"
        assert wait_until(lambda: has_expected_entry(name)), f"{name} does not have {is_revoked=}"


def issue_certificate(cluster: Cluster, path: str, name: str, issuer_path: str, extension: str) -> None:
    """Both paths are in the credentials directory, and their files have a key and a certificate chain."""
    issuer = cluster.credentials_directory / issuer_path
    command = "openssl req -x509 -config /dev/null -newkey ed25519 -noenc -keyout -".split()
    content = cluster.check_command(*command, "-CA", issuer, "-subj", f"/CN={name}", "-addext", extension)
    chain = cluster.check_command("openssl", "x509", "-in", issuer)
    (cluster.credentials_directory / path).write_bytes(content + chain)


@register_case
def test_second_operator_locates_by_the_override(cluster: Cluster) -> None:
    cluster.start_cluster()
    second_file = copy_operator_files(cluster, "second")
    cluster.move_account("alice", "gateway-1")
    cluster.check_hst("ctl", "revoke", "alice")
    second_ctl = ["hst", "ctl", "--cluster", second_file, "--json", "--reply-timeout", "20s"]
    location = json.loads(cluster.check_command(*second_ctl, "locate", "alice"))
    assert (location["override"], location["is_revoked"]) == ("gateway-1", True), location
    cluster.check_command(*second_ctl, "clear-override", "--all")
    assert cluster.query_json("--reply-timeout", "20s", "locate", "alice")["override"] is None


@register_case
def test_tools_of_another_operator_reject_revoked_node(cluster: Cluster) -> None:
    cluster.start_cluster()
    other_file = copy_operator_files(cluster, "other")
    text = cluster.file.read_text()  # A tool need not reach the peer addresses.
    for name in cluster.names:
        text = text.replace(
            f'name = "{name}"\n', f'name = "{name}"\npeer_address = "{cluster.get_host(name)}:1"\n'
        )
    (cluster.directory / "other" / cluster.file.name).write_text(text)
    cluster.check_hst("ctl", "revoke", "--certificate", "credentials/nodes/gateway-2.pem")
    status = query_status(cluster, other_file)
    assert "gateway-2 failed: the node's certificate is revoked" in status.output.decode() + status.errors
    feed = cluster.start_process("hst", "log", "--cluster", other_file, "--follow")
    assert wait_until(lambda: "certificate is revoked" in feed.errors, 45), feed.errors


@register_expected_failure
def test_ctl_rejects_revoked_node_without_a_controller(cluster: Cluster) -> None:
    cluster.start_cluster()
    cluster.check_ctl("revoke", "--certificate", "credentials/nodes/gateway-2.pem")
    cluster.stop_controllers()
    status = query_status(cluster, str(cluster.file))
    require_value(b"gateway-0" in status.output, f"no node has answered: {status.errors}")
    assert "gateway-2 failed: the node's certificate is revoked" in status.output.decode() + status.errors


@register_case
def test_revoked_intermediate_authority_revokes_its_certificates(cluster: Cluster) -> None:
    cluster.create_files()
    current_file = copy_operator_files(cluster, "current")
    credentials = cluster.credentials_directory
    root = (credentials / "authority.pem").read_bytes() + (credentials / "authority.key").read_bytes()
    (credentials / "root.pem").write_bytes(root)
    issue_certificate(cluster, "issuer.pem", "issuer", "root.pem", "basicConstraints=critical,CA:TRUE")
    usage = "extendedKeyUsage=clientAuth"
    issue_certificate(cluster, "operator.pem", "operator", "issuer.pem", usage)
    issue_certificate(cluster, "nodes/gateway-2.pem", "gateway-2", "issuer.pem", f"{usage},serverAuth")
    revoked_file = copy_operator_files(cluster, "revoked")
    cluster.start_nodes()
    cluster.wait_for_replication()
    revocation = ["--reply-timeout", "20s", "revoke", "--certificate", "credentials/issuer.pem"]
    assert cluster.run_hst("ctl", *revocation).wait_for_exit() == 2, "an operator revoked its own issuer"
    result = cluster.run_command("hst", "ctl", "--cluster", current_file, *revocation)
    assert result.wait_for_exit() == 0 and "gateway-2 has a revoked" in result.errors, result.errors
    assert query_status(cluster, revoked_file).wait_for_exit() == 1
    metric = b"hst_log_can_commit 0"
    assert wait_until(lambda: metric in (cluster.fetch_page("gateway-2", "/metrics") or b"")), "peers remain"


@register_case
def test_isolated_node_with_empty_disk_rejects_revoked_operator(cluster: Cluster) -> None:
    cluster.start_cluster()
    revoked_file = copy_operator_files(cluster, "revoked")
    (cluster.credentials_directory / "operator.pem").unlink()
    cluster.write_files()
    revocation = ["revoke", "--certificate", "revoked/credentials/operator.pem"]
    cluster.check_command("hst", "ctl", "--cluster", copy_operator_files(cluster, "current"), *revocation)
    cluster.stop_nodes(cluster.names)
    cluster.erase_disk("gateway-0")
    for _ in range(2):  # At the second start, the disk has the files of the first.
        cluster.stop_nodes(["gateway-0"])
        node = cluster.start_node("gateway-0")
        require_value(wait_until(lambda: "node started" in node.errors), "gateway-0 did not start")
        status = query_status(cluster, revoked_file)
        assert status.wait_for_exit() == 1, status.output
    cluster.start_nodes(["gateway-1", "gateway-2"])
    assert wait_until(lambda: cluster.is_ready("gateway-0"))
    assert query_status(cluster, revoked_file).wait_for_exit() == 1


@register_case
def test_new_cluster_serves_without_a_minority_of_its_nodes(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    cluster.start_nodes(["admission-0", "gateway-0"])
    assert cluster.start_client("alice").exchange_bytes(b"order")


@register_case
def test_added_nodes_do_not_take_each_other_for_a_new_cluster(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, replica_count=1)
    old_names = list(cluster.names)
    cluster.check_command(
        "hst", "ctl", "--cluster", copy_operator_files(cluster, "other"), "revoke", "mallory"
    )
    cluster.stop_nodes(old_names)
    cluster.stop_controllers()
    cluster.erase_disk(CONTROLLER)
    added_names = [f"admission-{index}" for index in range(1, 10)]
    cluster.names += added_names
    cluster.write_files()
    cluster.start_controllers()
    for name in added_names:
        cluster.start_node(name)
    assert not wait_until(lambda: any(map(cluster.is_ready, added_names)), 8, 0.5)
    cluster.start_nodes(old_names)
    cluster.publish_nodes()
    verify_saved_revocation(cluster, added_names, "mallory")


@register_case
def test_new_large_cluster_serves_without_its_first_node(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=9, admission_count=2, replica_count=1)
    cluster.start_nodes(cluster.names[1:])
    assert cluster.start_client("alice").exchange_bytes(b"order")


@register_case
def test_replaced_disk_gets_the_marks_and_overrides(cluster: Cluster) -> None:
    cluster.start_cluster()
    ctl = ["hst", "ctl", "--cluster", copy_operator_files(cluster, "other"), "--reply-timeout", "20s"]
    cluster.check_command(*ctl, "move", "alice", "gateway-1")
    cluster.check_command(*ctl, "drain", "gateway-2")
    cluster.stop_nodes(["gateway-1"])
    cluster.erase_disk("gateway-1")
    cluster.start_nodes(["gateway-1"])
    cluster.stop_nodes(["admission-0", "gateway-0", "gateway-2"])
    cluster.stop_controllers()
    cluster.erase_disk(CONTROLLER)
    cluster.start_controllers()  # The answers are then that node's view.
    rebuild = ["rebuild", "--lost", "admission-0,gateway-0,gateway-2"]
    require_value(wait_until(lambda: cluster.run_hst("ctl", *rebuild).wait_for_exit() == 0), "no rebuild")
    assert cluster.query_json("--reply-timeout", "5s", "locate", "alice")["override"] == "gateway-1"
    assert "draining" in cluster.read_saved_view("gateway-1")["nodes/gateway-2"]


@register_case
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


@register_case
def test_connections_outlast_the_expiry_of_replaced_certificates(cluster: Cluster) -> None:
    cluster.create_files()
    rotation = ["hst", "init", "--directory", str(cluster.directory), "--rotate-certificates"]
    cluster.check_command(*rotation, "--certificate-validity", "40s")
    end_time = time.monotonic() + 45
    cluster.start_nodes()
    client = cluster.start_client("alice")
    client.commit_bytes(b"1")
    feed = cluster.start_hst("log", "--follow", "--raw")
    require_value(feed.wait_for_output(1), "the feed has no order")
    cluster.check_command(*rotation)
    for process in (*cluster.nodes.values(), *cluster.controllers.values()):
        process.send_signal(signal.SIGHUP)
    while time.monotonic() < end_time:
        assert client.exchange_bytes(b"2"), client.errors
        time.sleep(0.2)
    assert feed.wait_for_output(client.input_size), feed.errors
    cluster.check_ctl("revoke", "mallory")


@register_case
def test_rebuild_without_the_record_secret_needs_the_operator(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.check_ctl("revoke", "mallory")
    cluster.stop_controllers()
    cluster.erase_disk("controller-0")
    (cluster.credentials_directory / "nodes" / "controller-0.record-secret").unlink()
    cluster.write_files()
    cluster.start_controllers()
    controller = cluster.controllers["controller-0"]
    assert wait_until(lambda: controller.errors.count("view rejected") >= 3), controller.errors
    assert cluster.run_hst("ctl", "locate", "mallory").wait_for_exit() == 1
    cluster.check_ctl("rebuild", "--trust-views")
    cluster.check_ctl("revoke", "eve")

    # The nodes now have the tags of the new secret.
    cluster.stop_controllers()
    cluster.erase_disk("controller-0")
    cluster.start_controllers()
    assert cluster.query_json("--reply-timeout", "20s", "locate", "mallory")["is_revoked"]

"""A node's signals, diagnostic log and configuration files."""

import base64
import json
import os
import signal
import time

from .cluster import Cluster
from .process import Process, require_value, wait_until
from .registry import register_case

NEW_LOG_MESSAGE = "starting a new one"


def pause_until_sealed(cluster: Cluster, name: str) -> Process:
    def count_seals() -> int:
        return sum(node.errors.count(f"the log of {name} is sealed") for node in cluster.nodes.values())

    seal_count = count_seals()
    cluster.nodes[name].send_signal(signal.SIGSTOP)
    require_value(wait_until(lambda: count_seals() > seal_count), f"the log of {name} was not sealed")
    cluster.nodes[name].send_signal(signal.SIGCONT)
    return cluster.nodes[name]


@register_case
def test_sigterm_stops_node_that_replaces_its_log(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, liveness_timeout="4s")
    node = pause_until_sealed(cluster, "gateway-0")
    require_value(wait_until(lambda: NEW_LOG_MESSAGE in node.errors, interval=0.0002), "no new log")
    node.send_signal(signal.SIGTERM)
    assert node.wait_for_exit(60) == 0, node.errors


@register_case
def test_new_log_needs_no_valid_files(cluster: Cluster) -> None:
    cluster.start_cluster(liveness_timeout="4s")
    cluster.file.write_text(cluster.format_cluster_file() + "wieght = 2\n")
    (cluster.credentials_directory / "nodes/gateway-0.pem").write_text("invalid")
    node = pause_until_sealed(cluster, "gateway-0")
    wait_until(lambda: node.errors.count("node started") == 2 or node.has_exited())
    assert not node.has_exited() and wait_until(lambda: cluster.is_ready("gateway-0")), node.errors


@register_case
def test_unread_terminal_does_not_stop_node(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=1, replica_count=1)
    cluster.start_node("gateway-0", stderr=os.openpty()[1])
    cluster.start_nodes(["admission-0"])
    client = cluster.start_client("alice")
    client.commit_bytes(b"1")
    for _ in range(100):  # The terminal holds the audit lines of about 40 commands.
        if cluster.run_hst("ctl", "disconnect", "bob").wait_for_exit() != 0:
            break
    assert client.exchange_bytes(b"2", 25), client.errors


@register_case
def test_certificate_of_several_nodes_is_refused(cluster: Cluster) -> None:
    cluster.create_files()
    options = "req -x509 -config /dev/null -CA credentials/authority.pem -CAkey credentials/authority.key"
    options += (
        " -newkey ed25519 -noenc -keyout - -subj /CN=host -addext extendedKeyUsage=serverAuth,clientAuth"
    )
    options += " -addext subjectAltName=DNS:gateway-0,DNS:gateway-1"
    certificate = cluster.check_command("openssl", *options.split())
    (cluster.credentials_directory / "nodes/gateway-1.pem").write_bytes(certificate)
    node = cluster.start_node("gateway-1")
    assert node.wait_for_exit(30) and 'also names the node "gateway-0"' in node.errors, node.errors


@register_case
def test_reload_drops_no_jwt_key(cluster: Cluster) -> None:
    def encode_base64(data: bytes) -> bytes:
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    cluster.extra_tables = '[node.jwt]\nissuer = "issuer"\naudience = "venue"\n'
    cluster.create_files(gateway_count=1, replica_count=1)
    for name in ("old.key", "new.key"):
        cluster.check_command("openssl", "genpkey", "-algorithm", "RSA", "-out", name)
    keys_file = cluster.credentials_directory / "jwt-keys.pem"
    keys_file.write_bytes(cluster.check_command("openssl", "rsa", "-in", "old.key", "-pubout"))
    claims = {"iss": "issuer", "aud": "venue", "sub": "alice", "exp": int(time.time()) + 3600}
    text = encode_base64(b'{"alg":"RS256"}') + b"." + encode_base64(json.dumps(claims).encode())
    signature = cluster.check_command("openssl", "dgst", "-sha256", "-sign", "old.key", data=text)
    (cluster.directory / "token").write_bytes(text + b"." + encode_base64(signature))
    cluster.start_nodes()
    new_key = cluster.check_command("openssl", "rsa", "-in", "new.key", "-RSAPublicKey_out")
    keys_file.write_bytes(new_key + keys_file.read_bytes())
    cluster.nodes["admission-0"].send_signal(signal.SIGHUP)
    require_value(wait_until(lambda: "reload" in cluster.nodes["admission-0"].errors), "SIGHUP has no effect")
    client = cluster.run_hst("connect", "--token-file", "token")
    assert client.wait_for_exit() == 0, client.errors


@register_case
def test_impossible_state_size_names_file_and_key(cluster: Cluster) -> None:
    for key in ("max_application_state_size", "max_queued_output_size"):
        cluster.create_files()
        cluster.settings[key] = "16MiB"
        cluster.file.write_text(cluster.format_cluster_file())
        result = cluster.run_command("hst", "init", "--directory", cluster.directory)
        assert result.wait_for_exit() == 2 and "cluster.toml" in result.errors and key in result.errors

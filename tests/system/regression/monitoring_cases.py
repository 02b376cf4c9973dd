"""The packaged alert rules and dashboard, against promtool and the metrics of real processes."""

import json
import re
import tomllib
from pathlib import Path

from .cluster import Cluster, fetch_page
from .process import require_value, wait_until
from .registry import register_case

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
ALERTS_FILE = PROJECT_DIRECTORY / "packaging" / "monitoring" / "alerts.yml"
DASHBOARD_FILE = ALERTS_FILE.with_name("dashboard.json")

# By alert: series in promtool's notation, with a sample each minute. The fault begins after 30 minutes.
FAULTS = {
    "HstLostEntries": {"hst_lost_ranges": "0x30 1x30"},
    "HstLogWithoutQuorum": {"hst_logs_without_quorum": "0x30 1x30"},
    "HstCannotCommit": {"hst_log_can_commit": "0x61", 'hst_node_state{state="serving"}': "0x30 1x30"},
    "HstDiskFailed": {"hst_log_current_sync_seconds": "0.01x30 20x30"},
    "HstDiskSpaceLow": {"hst_disk_space_low": "0x30 1x30"},
    "HstNoActiveController": {"hst_controller_active": "1x30 0x30"},
    "HstConsumerNearRetention": {
        "hst_feed_consumer_lag_seconds": "10x30 3000x30",
        "hst_log_retained_seconds": "3600x61",
    },
    "HstProcessDown": {'up{job="hst"}': "1x30 0x30"},
    "HstNodesAbsent": {"hst_controller_absent_nodes": "0x30 2x30"},
    "HstNodeWithoutController": {"hst_controller_connected": "0x61", "hst_controller_active": "0x30 1x30"},
    "HstTermUnverified": {"hst_controller_verified": "0x61", "hst_controller_active": "0x30 1x30"},
    "HstStoreRebuilt": {"hst_controller_merged_views_total": "_x50 1x11"},
    "HstUnderReplicated": {"hst_under_replicated_logs": "0x20 1x10 0 1x30"},
    "HstGatewayEjected": {'hst_controller_nodes{state="ejected"}': "0x30 1x30"},
    "HstSlowOrders": {
        'hst_order_latency_seconds_bucket{le="0.1"}': "0+100x30 3000+90x30",
        'hst_order_latency_seconds_bucket{le="0.25"}': "0+100x30 3000+100x30",
        'hst_order_latency_seconds_bucket{le="+Inf"}': "0+100x30 3000+100x30",
    },
    "HstOverloaded": {
        'hst_dropped_datagrams_total{reason="duplicate"}': "0+9x61",
        'hst_dropped_datagrams_total{reason="overload"}': "0x30 0+9x30",
    },
    "HstEventLoopStalls": {"hst_loop_longest_iteration_seconds": "0.002x30 1x30"},
    "HstEdgeAtLimit": {"hst_edge_refused_connections_total": "5x30 5+1x30"},
    "HstCertificateExpiring": {"hst_certificate_expiry_timestamp_seconds": "1212000x61"},
}


def list_dashboard_queries() -> list[str]:
    panels = json.loads(DASHBOARD_FILE.read_text())["panels"]
    return [
        target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]
    ]


@register_case
def test_each_alert_fires_only_after_its_fault(cluster: Cluster) -> None:
    assert set(re.findall(r"alert: (\w+)", ALERTS_FILE.read_text())) == set(FAULTS)
    tests = [
        {
            "interval": "1m",
            "input_series": [{"series": name, "values": values} for name, values in series.items()],
            "promql_expr_test": [
                {
                    "expr": f'count(ALERTS{{alertname="{alert}", alertstate="firing"}}) or vector(0)',
                    "eval_time": time,
                    "exp_samples": [{"labels": "{}", "value": count}],
                }
                for time, count in (("30m", 0), ("60m", 1))
            ],
        }
        for alert, series in FAULTS.items()
    ]
    test_file = cluster.directory / "tests.yml"
    test_file.write_text(json.dumps({"rule_files": [str(ALERTS_FILE)], "tests": tests}))
    result = cluster.run_command("promtool", "test", "rules", test_file)
    assert result.wait_for_exit() == 0, (result.output, result.errors)
    for page in re.findall(r"manual: ([^#\s]+)", ALERTS_FILE.read_text()):
        assert (PROJECT_DIRECTORY / "docs" / page).exists(), page


@register_case
def test_dashboard_has_valid_queries(cluster: Cluster) -> None:
    rules = [
        {"record": f"query_{index}", "expr": query} for index, query in enumerate(list_dashboard_queries())
    ]
    rules_file = cluster.directory / "rules.yml"
    rules_file.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    result = cluster.run_command("promtool", "check", "rules", rules_file, ALERTS_FILE)
    assert result.wait_for_exit() == 0, (result.output, result.errors)


@register_case
def test_programs_export_what_the_alerts_and_the_dashboard_select(cluster: Cluster) -> None:
    cluster.check_command("hst", "init", "--directory", cluster.directory, "--application", "echo")
    settings = '[node]\nlog_retention = "1s"\nlog_segment_size = "64KiB"\n'
    cluster.file.write_text(cluster.file.read_text().replace("[node]\n", settings))
    program = cluster.start_process("hst", "up", "--directory", cluster.directory)
    require_value(wait_until(lambda: b"ready" in program.output), program.errors)
    cluster.start_hst("log", "--follow", "--consumer", "clearing")
    client = cluster.start_client("alice")
    tables = tomllib.loads(cluster.file.read_text())

    def fetch_metrics(table: dict[str, str]) -> bytes:
        host, port = table["metrics_address"].split(":")
        return fetch_page(host, int(port), "/metrics") or b""

    queries = " ".join(re.findall(r"expr: (.*)", ALERTS_FILE.read_text()) + list_dashboard_queries())
    patterns = {
        name + (rf'{{[^}}]*{label}="({values})"' if label not in ("", "job") else "[{ ]")
        for name, label, values in re.findall(r'\b((?:hst|process)_\w+)(?:{(\w+)=~?"([^"]*)")?', queries)
    }
    require_value(len(patterns) > 30, f"too few selectors: {patterns}")

    def list_missing_series() -> list[str]:
        client.commit_bytes(bytes(64 << 10))  # Retention needs closed chunks.
        text = b"".join(
            map(fetch_metrics, tables["nodes"] + tables["controllers"] + tables["edges"])
        ).decode()
        return [pattern for pattern in patterns if not re.search(f"^{pattern}", text, re.MULTILINE)]

    assert wait_until(lambda: not list_missing_series(), interval=0.5), list_missing_series()
    metrics = fetch_metrics(tables["controllers"][0])
    cluster.check_command("promtool", "check", "metrics", data=metrics)
    for line in (
        b"hst_controller_active 1",
        b'hst_controller_nodes{state="serving"} 4',
        b"hst_controller_absent_nodes 0",
    ):
        assert line in metrics.splitlines(), metrics

"""Usage: check_browser.py CLIENT_DIRECTORY [SCREENSHOT_FILE]

The example page trades in Chromium through a drain, the crash of a gateway and the crashes of both edges.
"""

import os
import shutil
import sys

from edge_cluster import EDGE_ADDRESSES, EDGE_PORTS, EdgeCluster, create_cluster
from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from tests.system.regression.cluster import fetch_page
from tests.system.regression.process import require_value, wait_until

ACCOUNT = "alice"
PAGE_PORT = 8000
BROWSER_OPTIONS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --window-size=900,700""".split()


class TraderPage:
    def __init__(self, browser: Chrome) -> None:
        self.browser = browser
        self.trade_count = 0

    def get_text(self, element_id: str) -> str:
        return self.browser.find_element(By.ID, element_id).text

    def click_button(self, element_id: str) -> None:
        self.browser.find_element(By.ID, element_id).click()

    def expect_state(self, state: str) -> None:
        assert wait_until(lambda: self.get_text("state") == state), self.get_text("message")

    def log_on(self, token: str) -> None:
        self.browser.get(f"http://127.0.0.1:{PAGE_PORT}/examples/web/")
        self.browser.find_element(By.ID, "edges").send_keys(
            " ".join(f"wss://{edge}/" for edge in EDGE_ADDRESSES)
        )
        self.browser.find_element(By.ID, "token").send_keys(token.strip())
        self.click_button("log-on")

    def send_orders(self) -> None:
        self.click_button("buy")
        self.click_button("sell")
        self.trade_count += 1

    def expect_fills(self) -> None:
        def list_rows() -> list[list[str]]:
            return [row.split()[1:] for row in self.get_text("orders").splitlines()]

        expected_rows = [[side, "10", "100", "10", "filled"] for side in ("sell", "buy")] * self.trade_count
        assert wait_until(lambda: list_rows() == expected_rows), f"{list_rows()} {self.get_text('message')}"

    def complete_trade(self) -> None:
        self.send_orders()
        self.expect_fills()


def trade_through_faults(cluster: EdgeCluster, page: TraderPage) -> None:
    page.log_on("<b>invalid</b>")
    assert wait_until(lambda: "code=8" in page.get_text("message")), page.get_text("message")
    page.log_on(cluster.issue_token(ACCOUNT))
    page.expect_state("open")
    page.complete_trade()

    page.send_orders()
    cluster.check_ctl("drain", cluster.find_gateway(ACCOUNT), "--keep-logs")
    page.complete_trade()

    cluster.stop_nodes([cluster.find_gateway(ACCOUNT)])
    page.complete_trade()

    for name in EDGE_PORTS:
        cluster.stop_edge(name)
    page.expect_state("reconnecting")
    page.send_orders()
    cluster.start_edge("edge-1")
    page.expect_state("open")
    page.expect_fills()
    if len(sys.argv) > 2:
        page.browser.save_screenshot(sys.argv[2])

    page.click_button("log-off")
    page.expect_state("closed")
    orders = cluster.check_hst("log", "--account", "book:ACME", "--raw").splitlines()
    assert len(orders) == 2 * page.trade_count, orders


def main() -> None:
    options = ChromeOptions()
    options.accept_insecure_certs = True
    options.arguments.extend(BROWSER_OPTIONS + (["--no-sandbox"] if os.geteuid() == 0 else []))
    with create_cluster() as cluster:
        cluster.node_command = ["exchange_gateway"]
        cluster.extra_tables += (
            '[application]\ninstruments = ["ACME"]\nexternal_instruments = []\ncredit_limit = 1000000\n'
        )
        cluster.start_cluster(gateway_count=4)
        for name in EDGE_PORTS:
            cluster.start_edge(name)
        cluster.start_process(
            sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", sys.argv[1], str(PAGE_PORT)
        )
        require_value(wait_until(lambda: fetch_page("127.0.0.1", PAGE_PORT, "/")), "the page is not served")
        service = Service(require_value(shutil.which("chromedriver"), "chromedriver is not on PATH"))
        with Chrome(service=service, options=options) as browser:
            trade_through_faults(cluster, TraderPage(browser))


if __name__ == "__main__":
    main()

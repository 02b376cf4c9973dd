"""Shows that a correct history of an account passes, and that each planted violation is detected."""

import unittest
from dataclasses import replace

from .account_checks import AccountHistory, ConnectionResult, find_account_violations

# The reply to the second order of `b` was lost with its connection.
HISTORY = AccountHistory({"a": [1, 3], "b": [2], "c": [5]}, ["a 0", "b 0", "a 1", "b 1", "c 0"], 5)
OFFSETS = "saved_offset={} sent_offset=12 final_offset={}\n"
HISTORY.results = {"a": ConnectionResult(2, 0, ""), "b": ConnectionResult(3, 1, OFFSETS.format(4, 8))}


def replace_result(exit_status: int, stderr: str, order_count: int = 3) -> AccountHistory:
    return replace(HISTORY, results={"b": ConnectionResult(order_count, exit_status, stderr)})


class AccountChecksTest(unittest.TestCase):
    def test_correct_history_passes(self) -> None:
        self.assertEqual(list(find_account_violations(HISTORY)), [])

    def test_each_violation_is_detected(self) -> None:
        histories = {
            "several orders": replace(HISTORY, replies={"a": [1, 2], "b": [2]}),
            "counts 4 orders": replace(HISTORY, final_count=4),
            "counts 6 orders": replace(HISTORY, final_count=6),
            "counts None orders": replace(HISTORY, final_count=None),
            "an unsaved order": replace(HISTORY, replies={"a": [1, 6]}),
            "went back": replace(HISTORY, replies={"a": [3, 1]}),
            "account's order": replace(HISTORY, logged_orders=["b 0", "a 0", "a 1", "b 1", "c 0"]),
            "2 replies to 1": replace(HISTORY, replies={"c": [4, 5]}, results={}),
            "no prefix": replace(HISTORY, logged_orders=["a 1", "b 0", "a 0", "b 1", "c 0"]),
            "each of 3 orders": replace_result(0, ""),
            "each of 2 orders": replace_result(0, "", order_count=2),
            "exit_status=-6": replace_result(-6, OFFSETS.format(4, 8)),
            "without offsets": replace_result(1, "failed\n"),
            "final=4": replace_result(1, OFFSETS.format(4, 4)),
            "final=12": replace_result(1, OFFSETS.format(4, 12)),
            "saved=12": replace_result(1, OFFSETS.format(12, "unknown")),
        }
        for expected_text, history in histories.items():
            with self.subTest(expected_text):
                self.assertIn(expected_text, "\n".join(find_account_violations(history)))

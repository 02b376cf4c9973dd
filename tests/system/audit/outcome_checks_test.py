"""Shows that the checks of the scripted cases accept correct outcomes and detect each planted violation."""

import unittest

from .outcome_checks import (
    INCOMPLETE_FEED_MESSAGE,
    find_exactness_violations,
    find_feed_violations,
    find_offset_violations,
)
from .program import Result

INPUT = b"abcdef"
BLOCKED_FEED = Result(1, b"ab", f"{INCOMPLETE_FEED_MESSAGE} detail=unreachable")


class OutcomeChecksTest(unittest.TestCase):
    def test_correct_outcomes_pass(self) -> None:
        violations = [
            *find_feed_violations(Result(0, b"abcd", ""), INPUT, 4),
            *find_feed_violations(BLOCKED_FEED, INPUT, 4),
            *find_offset_violations([None, 4, 6], INPUT, 4, b"abef"),
            *find_exactness_violations(2, BLOCKED_FEED, "unreachable"),
        ]
        self.assertEqual(violations, [])

    def test_each_violation_is_detected(self) -> None:
        violations = {
            "no prefix": find_feed_violations(Result(1, b"abd", BLOCKED_FEED.stderr), INPUT, 4),
            "0 of 4 committed": find_feed_violations(Result(0, b"", ""), INPUT, 4),
            "another cause": find_feed_violations(Result(1, b"", "cannot read cluster.toml"), INPUT, 4),
            "too low": find_offset_violations([3], INPUT, 4, INPUT),
            "too high": find_offset_violations([6], INPUT, 4, b"abcd"),
            "differs": find_exactness_violations(None, Result(0, b"ab", ""), None),
            "blocker None": find_exactness_violations(2, BLOCKED_FEED, None),
            "blocker 'lost its disks'": find_exactness_violations(2, BLOCKED_FEED, "lost its disks"),
        }
        for expected_text, descriptions in violations.items():
            with self.subTest(expected_text):
                self.assertIn(expected_text, "\n".join(descriptions))

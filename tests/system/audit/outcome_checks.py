"""Checks what one client of a scripted case and the feed reported."""

import re
from collections.abc import Iterator

from .program import Result

INCOMPLETE_FEED_MESSAGE = 'level=error message="the feed is incomplete"'


def find_feed_violations(feed: Result, written_input: bytes, committed_size: int) -> Iterator[str]:
    """Exit status 0 promises every record that was saved before the start."""
    if not written_input.startswith(feed.stdout):
        yield "the feed is no prefix of the input"
    if feed.exit_status == 0 and len(feed.stdout) < committed_size:
        yield f"the feed succeeded with {len(feed.stdout)} of {committed_size} committed bytes"
    if feed.exit_status != 0 and (feed.exit_status != 1 or INCOMPLETE_FEED_MESSAGE not in feed.stderr):
        yield f"the feed failed with status {feed.exit_status} for another cause than missing records"


def find_offset_violations(
    offsets: list[int | None], written_input: bytes, committed_size: int, surviving_input: bytes
) -> Iterator[str]:
    """For any faults. `surviving_input` is the feed without its missing ranges; None is an unknown offset."""
    for offset in offsets:
        if offset is not None and offset < committed_size:
            yield f"final_offset={offset} is too low"
        # The disk faults can have destroyed only what was committed before them.
        elif offset is not None and written_input[committed_size:offset] not in surviving_input:
            yield f"final_offset={offset} is too high"


def find_exactness_violations(
    final_offset: int | None, feed: Result, blocker_pattern: str | None
) -> Iterator[str]:
    """For faults that P6 covers. Only a blocker that matches `blocker_pattern` must fail the feed."""
    if final_offset != len(feed.stdout):
        yield f"final_offset={final_offset} differs from the feed's {len(feed.stdout)} bytes"
    if feed.exit_status != int(blocker_pattern is not None) or not re.search(
        blocker_pattern or "", feed.stderr
    ):
        yield f"the feed exited with status {feed.exit_status}, expected the blocker {blocker_pattern!r}"

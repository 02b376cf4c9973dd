"""Checks P7 on what the terminals of the `counter` application received."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field


@dataclass
class AccountHistory:
    """Each order is the line "CONNECTION INDEX", and its reply is the account's number of orders."""

    replies: dict[str, list[int]] = field(default_factory=dict)  # By connection.
    logged_orders: list[str] = field(default_factory=list)  # From the feed, at the end.
    final_count: int | None = None  # The reply to the last order, which followed all faults.


def find_account_violations(history: AccountHistory) -> Iterator[str]:
    numbers = Counter(number for replies in history.replies.values() for number in replies)
    if repeated := sorted(number for number, count in numbers.items() if count > 1):
        yield f"several orders got the numbers {repeated[:5]}: two owners, or a lost state"
    if history.final_count != len(history.logged_orders):
        yield f"the state counts {history.final_count} orders, and the feed has {len(history.logged_orders)}"
    if max(numbers, default=0) > len(history.logged_orders):
        yield f"a reply had the number {max(numbers)}, which counts an unsaved order"
    logged_counts = Counter(order.split()[0] for order in history.logged_orders)
    for connection, replies in history.replies.items():
        if replies != sorted(replies):
            yield f"the state of {connection} went back"
        if len(replies) > logged_counts[connection]:
            yield f"{connection} got {len(replies)} replies to {logged_counts[connection]} saved orders"

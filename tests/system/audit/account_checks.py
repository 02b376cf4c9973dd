"""Checks P7 on what the terminals of the `counter` application received."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from .history import parse_offsets


@dataclass
class ConnectionResult:
    order_count: int  # Written to the client's stdin.
    exit_status: int | None
    stderr: str


def format_orders(connection: str, indexes: range) -> str:
    return "".join(f"{connection} {index}\n" for index in indexes)


@dataclass
class AccountHistory:
    """Each order is the line "CONNECTION INDEX", and its reply is the account's number of orders."""

    replies: dict[str, list[int]] = field(default_factory=dict)  # By connection.
    logged_orders: list[str] = field(default_factory=list)  # From the feed, at the end.
    final_count: int | None = None  # The reply to the last order, which followed all faults.
    results: dict[str, ConnectionResult] = field(default_factory=dict)  # By connection.


def find_connection_violations(connection: str, history: AccountHistory) -> Iterator[str]:
    """P1, P2: the exit status and the offsets agree with the feed."""
    result = history.results[connection]
    orders = [order for order in history.logged_orders if order.split()[0] == connection]
    logged_input = "".join(f"{order}\n" for order in orders)
    if logged_input != format_orders(connection, range(min(len(orders), result.order_count))):
        yield f"the saved orders of {connection} are no prefix of its input"
    offsets = parse_offsets(result.stderr)
    if result.exit_status == 0:
        if not len(orders) == len(history.replies[connection]) == result.order_count:
            yield f"{connection} succeeded without a record and reply for each of {result.order_count} orders"
    elif result.exit_status != 1 or not offsets:
        yield f"{connection} failed without offsets: {result}"
    elif not offsets.saved <= len(logged_input) <= offsets.sent or offsets.final not in (
        None,
        len(logged_input),
    ):
        yield f"{connection} reported {offsets}, but {len(logged_input)} bytes are saved"


def find_account_violations(history: AccountHistory) -> Iterator[str]:
    numbers = Counter(number for replies in history.replies.values() for number in replies)
    if repeated := sorted(number for number, count in numbers.items() if count > 1):
        yield f"several orders got the numbers {repeated[:5]}: two owners, or a lost state"
    if history.final_count != len(history.logged_orders):
        yield f"the state counts {history.final_count} orders, and the feed has {len(history.logged_orders)}"
    if max(numbers, default=0) > len(history.logged_orders):
        yield f"a reply had the number {max(numbers)}, which counts an unsaved order"
    logged_counts = Counter(order.split()[0] for order in history.logged_orders)
    feed_numbers = {order: number for number, order in enumerate(history.logged_orders, start=1)}
    for connection, replies in history.replies.items():
        if replies != [feed_numbers.get(f"{connection} {index}") for index in range(len(replies))]:
            yield f"the feed has the orders of {connection} out of the account's order"
        if replies != sorted(replies):
            yield f"the state of {connection} went back"
        if len(replies) > logged_counts[connection]:
            yield f"{connection} got {len(replies)} replies to {logged_counts[connection]} saved orders"
    for connection in history.results:
        yield from find_connection_violations(connection, history)

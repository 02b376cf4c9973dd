"""The promises about the feed of a replicated cluster. Each check yields a description of each violation."""

import math
from collections import Counter
from collections.abc import Iterator

from .record import Delivery, Record

MIN_RETAINED_DURATION_S = 20  # The workload needs longer to fill the retention size.


def check_feed_order(record: Record) -> Iterator[str]:
    """P1: the feed returns each record once, and those of one connection in offset order."""
    for deliveries in (
        (record.deliveries, record.surviving_deliveries) if record.settings.is_replicated else ()
    ):
        # A new consumer starts behind what retention has removed, which differs between logs.
        may_have_gaps = deliveries is record.surviving_deliveries and has_reached_retention(record)
        end_offsets: dict[str, int] = {}
        for delivery in deliveries:
            gap_size = delivery.begin - end_offsets.get(delivery.connection, delivery.begin)
            if gap_size < 0 or gap_size > 0 and not may_have_gaps:
                yield f"{delivery} follows offset {end_offsets[delivery.connection]}"
            end_offsets[delivery.connection] = delivery.end


def check_own_logs(record: Record) -> Iterator[str]:
    """P3: one node claims each epoch, and `hst log --name` prints only records that are committed."""
    committed_keys = {delivery.key for delivery in record.deliveries}
    owners: dict[tuple[str, int], str] = {}
    for delivery in record.own_deliveries:
        if delivery.key not in committed_keys:
            yield f"the feed lacks {delivery}"
        if (
            owner := owners.setdefault((delivery.connection, delivery.epoch), delivery.node)
        ) != delivery.node:
            yield f"{owner} also logged the epoch of {delivery}"


def has_reached_retention(record: Record) -> bool:
    return any(sample.log_size > 0.75 * record.settings.retention_size for sample in record.samples)


def find_retention_horizon(record: Record) -> float:
    """Returns the time since which no node has added chunks of half the retention size.

    The journal and the chunks that were open then take at most the other half. So nothing later expired.
    """
    sizes: Counter[str] = Counter()
    for chunk in sorted(record.chunks, key=lambda chunk: -chunk.time):
        sizes[chunk.node] += chunk.size
        if sizes[chunk.node] >= record.settings.retention_size / 2:
            return chunk.time
    return -math.inf


def list_retained_deliveries(record: Record) -> list[Delivery]:
    if not has_reached_retention(record):
        return record.deliveries
    last_time = max(delivery.time for delivery in record.deliveries)
    start_time = min(find_retention_horizon(record), last_time - MIN_RETAINED_DURATION_S)
    # Retention removes the entries of one log by index, so a record outlasts the earlier ones of its epoch.
    first_offsets: dict[tuple[str, int], int] = {}
    for delivery in record.surviving_deliveries:
        first_offsets.setdefault((delivery.connection, delivery.epoch), delivery.begin)
    return [
        delivery
        for delivery in record.deliveries
        if delivery.time > start_time
        or delivery.begin >= first_offsets.get((delivery.connection, delivery.epoch), math.inf)
    ]


def check_durability(record: Record) -> Iterator[str]:
    """P6: after all faults and one more lost machine, a new consumer gets the same retained records."""
    if not record.settings.is_replicated:
        return
    for description, expected, actual in (
        ("were lost", list_retained_deliveries(record), record.surviving_deliveries),
        ("appeared later", record.surviving_deliveries, record.deliveries),
    ):
        checksums = {delivery.key: delivery.payload_crc for delivery in actual}
        missing = [delivery for delivery in expected if checksums.get(delivery.key) != delivery.payload_crc]
        if missing:
            yield f"{len(missing)} records {description}, such as {missing[0]}"

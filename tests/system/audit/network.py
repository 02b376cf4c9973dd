"""Writes the scenario that tells `hst proxy` which packets to drop, delay and duplicate."""

import json

from .plan import ADMISSIONS, GATEWAYS, NODES, PlannedFault, cycle_shuffled
from .record import Settings

CLIENT_CLASS = "clients"
CLIENT_SELECTOR = f', class = "{CLIENT_CLASS}"'
LINK_SELECTORS = ("", CLIENT_SELECTOR)  # An event without a class applies to the server link.
REDUCED_MTU_DURATION_S = 14
# A duplicate can arrive 3 s late, so packets of former owners keep arriving.
IMPAIRMENTS = 'duplication = 0.03, duplicate_delay = ["0ms", "3s"], reordering = 0.05'


def format_cuts(fault: PlannedFault) -> list[str]:
    parties: list[str | list[str]] = []
    if fault.kind in ("cut_clients", "cut_all"):
        parties.append(CLIENT_CLASS)
    if fault.kind in ("cut_peers", "cut_all"):
        parties.append([node for node in NODES if node != fault.node])
    events = []
    for party in parties:
        sides = [json.dumps(fault.node), json.dumps(party)]
        sender, receiver = reversed(sides) if fault.variant == "inbound" else sides
        events.append(
            f'at = "{fault.at_s:.3f}s", action = "cut", from = {sender}, to = {receiver}, '
            f'duration = "{fault.duration_s:.3f}s", one_way = {json.dumps(fault.variant != "both")}'
        )
    return events


def format_loss_changes(settings: Settings) -> list[str]:
    losses = cycle_shuffled(settings.create_generator("loss"), [0.0, 0.05, 0.3, 0.3])
    return [
        f'at = "{at_s}s", action = "set_link", link = {{ loss = {loss} }}{selector}'
        for at_s, loss in zip(range(0, int(settings.duration_s), 7), losses)
        for selector in LINK_SELECTORS
    ]


def list_path_change_times(settings: Settings) -> range:
    return range(5, int(settings.duration_s) - REDUCED_MTU_DURATION_S, 30)


def format_path_changes(settings: Settings) -> list[str]:
    """Reduces the MTU without an ICMP message, and expires NAT mappings so that clients change address."""
    mtus = cycle_shuffled(settings.create_generator("mtu"), [1228, 1400])
    events = []
    for at_s, mtu in zip(list_path_change_times(settings), mtus):
        mtu_change = f'link = {{ mtu = {mtu} }}, duration = "{REDUCED_MTU_DURATION_S}s"'
        changes = [mtu_change + selector for selector in LINK_SELECTORS]
        changes.append('link = { nat_timeout = "50ms" }, duration = "0.3s"' + CLIENT_SELECTOR)
        events += [f'at = "{at_s}s", action = "set_link", {change}' for change in changes]
    return events


def format_scenario(settings: Settings, faults: list[PlannedFault]) -> str:
    events = format_loss_changes(settings) + format_path_changes(settings)
    events += [cut for fault in faults for cut in format_cuts(fault)]
    event_lines = "".join(f"  {{ {event} }},\n" for event in events)
    nat = settings.create_generator("nat").choice(["none", "restricted", "symmetric"])
    return f"""seed = {settings.seed}
duration = "{settings.duration_s}s"
admission_count = {len(ADMISSIONS)}
gateway_count = {len(GATEWAYS)}
server_link = {{ rtt = ["0.3ms", "40ms"], {IMPAIRMENTS} }}
events = [
{event_lines}]

[[terminals]]
name = "{CLIENT_CLASS}"
count = 1
link = {{ rtt = ["2ms", "40ms"], nat = "{nat}", {IMPAIRMENTS} }}
"""

"""Writes the scenario that tells `hst proxy` which packets to drop, delay and duplicate."""

import json

from .plan import ADMISSIONS, GATEWAYS, NODES, PlannedFault, cycle_shuffled
from .record import Settings

CLIENT_CLASS = "clients"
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
        for selector in ("", f', class = "{CLIENT_CLASS}"')
    ]


def format_scenario(settings: Settings, faults: list[PlannedFault]) -> str:
    events = format_loss_changes(settings) + [cut for fault in faults for cut in format_cuts(fault)]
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

"""Uses the whole fault budget of P6 repeatedly: each fault starts as soon as the cluster reports a repair."""

import asyncio
import time
from contextlib import ExitStack

from .cluster import Cluster
from .disk_faults import DISK_FAULTS
from .injector import FaultInjector
from .plan import PlannedFault, cycle_shuffled

# (kind, the disk of the first node)
FAULT_TYPES = [
    *[("kill", variant) for variant in DISK_FAULTS],
    *[("kill_three", variant) for variant in ("stale", "empty")],
    *[("kill_all", variant) for variant in ("keep", "stale", "stale_in_place", "empty", "truncated")],
    ("destroy", "empty"),
    ("write_error", ""),
    ("pause", ""),
    ("terminate", ""),
    ("drain_and_kill", ""),
]
LAG_DURATION_S = 0.7  # Shorter than member_timeout, so the lagging node stays a member.


class FaultSequence:
    def __init__(self, cluster: Cluster, injectors: list[FaultInjector]) -> None:
        self.cluster = cluster
        self.injectors = injectors
        self.generator = cluster.record.settings.create_generator("sequence")

    async def crash_nodes(self, injectors: list[FaultInjector], variant: str, down_s: float) -> None:
        """Only the first node gets the disk `variant`. The second lags, so it lacks the last commits."""
        variants = [variant] + ["keep"] * (len(injectors) - 1)
        await injectors[0].prepare_crash(variant)
        with ExitStack() as faults:
            for injector, node_variant in zip(injectors, variants):
                faults.enter_context(injector.record_fault("kill", node_variant))
            for injector in injectors[1:2]:
                injector.suspend_node()
                await asyncio.sleep(LAG_DURATION_S)
            await asyncio.gather(*map(FaultInjector.kill_node, injectors, variants))
            await asyncio.gather(
                *(each.restart_node(self.generator.uniform(0, down_s)) for each in injectors)
            )

    async def destroy_node(self, injector: FaultInjector) -> None:
        """The node is replaced only after the others have restored every copy without it."""
        with injector.record_fault("kill", "destroyed"):
            await injector.kill_node("empty")
            await asyncio.sleep(self.cluster.record.settings.liveness_timeout_s)
            await self.cluster.expect_repair()
            await injector.restart_node(0)

    async def apply_fault(self, kind: str, variant: str) -> None:
        injectors = self.generator.sample(self.injectors, len(self.injectors))
        first = injectors[0]
        duration_s = self.generator.choice([0, 3.0])
        if kind == "pause":
            duration_s = self.cluster.record.settings.liveness_timeout_s * self.generator.uniform(0.2, 1.3)
        node_counts = {"kill": 1, "kill_three": 3, "kill_all": len(injectors)}
        if kind in node_counts:
            await self.crash_nodes(injectors[: node_counts[kind]], variant, duration_s)
        elif kind == "destroy":
            await self.destroy_node(first)
        else:
            await first.apply_faults([PlannedFault(kind, variant, first.node, 0, duration_s)], time.time())

    async def apply_faults(self, end_time: float) -> None:
        await self.cluster.expect_repair()
        for kind, variant in cycle_shuffled(self.generator, FAULT_TYPES):
            await asyncio.sleep(self.generator.choice([0, self.generator.uniform(1, 4)]))
            if time.time() >= end_time:
                return
            await self.apply_fault(kind, variant)
            await self.cluster.expect_repair()
            fault = self.cluster.record.faults[-1]
            fault.repair_s = time.time() - fault.end_time

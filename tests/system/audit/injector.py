"""Applies the planned faults to the nodes and records when each was in effect."""

import asyncio
import resource
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace

from .cluster import Cluster
from .disk_faults import DISK_FAULTS, Disk, back_up_log
from .log_reader import LogReader
from .plan import ADMISSIONS, DRAIN_KINDS, PlannedFault
from .program import pause_process, send_signal, stop_process
from .record import INCOMPLETE_DRAIN, Fault

INTACT_VARIANTS = ("keep", "torn")  # These lose nothing that a sync has confirmed.


class FaultInjector:
    """Applies one node's faults, one after another."""

    def __init__(self, cluster: Cluster, log_reader: LogReader) -> None:
        self.cluster = cluster
        self.log_reader = log_reader
        self.node = log_reader.node
        self.disk = Disk(
            cluster.get_log_directory(self.node),
            cluster.directory / "backups" / self.node,
            cluster.record.settings.create_generator(self.node),
        )
        self.device = cluster.block_devices.get(self.node)
        self.repair_task: asyncio.Task[None] | None = None

    @contextmanager
    def record_fault(self, kind: str, variant: str = "") -> Iterator[Fault]:
        fault = Fault(kind, variant, self.node, time.time(), end_time=float("inf"))
        self.cluster.record.faults.append(fault)
        yield fault
        fault.end_time = time.time()

    async def restart_node(self, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await self.cluster.start_node(self.node)

    def suspend_node(self) -> None:
        send_signal(self.cluster.processes[self.node], signal.SIGSTOP)

    async def back_up_disk(self) -> None:
        await asyncio.to_thread(back_up_log, self.disk)
        if not self.device:
            return
        with self.record_fault("pause", "snapshot"):
            self.suspend_node()
            await asyncio.to_thread(self.device.take_snapshot)
            send_signal(self.cluster.processes[self.node], signal.SIGCONT)

    def damage_disk(self, variant: str) -> None:
        """A block device also loses what was not synced, and its stale variants restore a snapshot."""
        if self.device and variant.startswith("stale"):
            self.device.restore_snapshot()
            return
        if self.device:
            self.device.discard_page_cache()
        DISK_FAULTS[variant](self.disk)

    async def prepare_crash(self, variant: str) -> None:
        if variant.startswith("stale"):
            await self.back_up_disk()
            await asyncio.sleep(self.disk.generator.uniform(0, 1))

    async def kill_node(self, variant: str) -> None:
        await self.cluster.stop_server(self.node)
        if variant not in INTACT_VARIANTS:
            await self.log_reader.collect_deliveries()
            self.log_reader.is_damaged = True
        async with self.log_reader.lock:
            await asyncio.to_thread(self.damage_disk, variant)

    async def crash_node(self, planned: PlannedFault) -> None:
        await self.prepare_crash(planned.variant)
        with self.record_fault("kill", planned.variant):
            await self.kill_node(planned.variant)
            await self.restart_node(planned.duration_s)

    async def crash_within_budget(self, planned: PlannedFault) -> None:
        """P6 covers one bad disk, so the disk stays intact while another awaits its repair."""
        cluster = self.cluster
        if planned.variant in INTACT_VARIANTS or not cluster.record.settings.is_replicated:
            return await self.crash_node(planned)
        if cluster.has_unrepaired_disk:
            return await self.crash_node(replace(planned, variant="keep"))
        cluster.has_unrepaired_disk = True
        await self.crash_node(planned)
        self.repair_task = asyncio.create_task(self.restore_budget())

    async def restore_budget(self) -> None:
        while await self.cluster.wait_for_repair():
            pass
        self.cluster.has_unrepaired_disk = False

    async def fail_writes(self, planned: PlannedFault) -> None:
        """The node must not acknowledge what it cannot log. It is killed unless it exits within 3 s."""
        with self.record_fault("kill", "write_error"):
            process = self.cluster.processes.pop(self.node)
            self.log_reader.has_write_fault = True
            resource.prlimit(process.pid, resource.RLIMIT_CORE, (0, 0))
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
            with suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), 3)
            await stop_process(process)
            async with self.log_reader.lock:
                self.log_reader.has_write_fault = False
            await self.restart_node(planned.duration_s)

    async def pause_node(self, planned: PlannedFault) -> None:
        with self.record_fault("pause"):
            await pause_process(self.cluster.processes[self.node], planned.duration_s)

    async def drain_node(self, planned: PlannedFault) -> None:
        with self.record_fault("drain"):
            options = [] if self.cluster.record.settings.is_replicated else ["--keep-logs"]
            is_drained = await self.cluster.move_connections("drain", self.node, *options)
            if is_drained and planned.kind == "drain_and_kill":
                with self.record_fault("kill_drained"):
                    await self.cluster.stop_server(self.node)
                    await self.restart_node(planned.duration_s)
            elif is_drained:
                with self.record_fault("drained"):
                    await asyncio.sleep(planned.duration_s)
            await self.cluster.move_connections("undrain", self.node)

    async def terminate_node(self, planned: PlannedFault) -> None:
        with self.record_fault("terminate") as fault:
            if await self.cluster.stop_server(self.node, signal.SIGTERM) != 0:
                fault.kind, fault.variant = "kill", INCOMPLETE_DRAIN
            await self.restart_node(planned.duration_s)

    async def apply_faults(self, faults: list[PlannedFault], start_time: float) -> None:
        handlers = {
            "kill": self.crash_within_budget,
            "write_error": self.fail_writes,
            "pause": self.pause_node,
            "drain": self.drain_node,
            "drain_and_kill": self.drain_node,
            "terminate": self.terminate_node,
        }
        for planned in (fault for fault in faults if fault.node == self.node):
            due_time = start_time + planned.at_s
            await asyncio.sleep(due_time - time.time())
            if self.node in ADMISSIONS and planned.kind in DRAIN_KINDS:
                # A drain can outlast its plan, and two drained admission nodes would refuse every logon.
                async with self.cluster.admission_drain_lock:
                    await handlers[planned.kind](planned)
            elif planned.kind in handlers:
                await handlers[planned.kind](planned)
            else:  # The proxy applies cuts by itself.
                end_time = due_time + planned.duration_s
                cut = Fault(planned.kind, planned.variant, self.node, due_time, end_time)
                self.cluster.record.faults.append(cut)

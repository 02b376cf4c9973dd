"""What a run observed: the only input of the checks. Times are Unix seconds."""

import json
import random
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import get_args, get_type_hints

TAG_SIZE = 16
INCOMPLETE_DRAIN = "incomplete_drain"  # The variant of a "kill" that is a SIGTERM with exit status 1.


def get_tag(content: bytes) -> str:
    """Every stream starts with random bytes, which identify its connection in the logs."""
    return content[:TAG_SIZE].hex()


@dataclass(frozen=True)
class Settings:
    application: str
    seed: int
    duration_s: float
    liveness_timeout_s: float
    client_count: int
    is_survivable: bool = False  # No fault may end a connection, so none can excuse a failure.
    replica_count: int = 1
    is_sequential: bool = False  # Each fault follows the repair of the previous one.
    has_block_devices: bool = False
    released_program: str | None = None
    retention_size: int = 16 << 20

    @property
    def is_replicated(self) -> bool:
        return self.replica_count > 1

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed}/{self.application}/{purpose}")


@dataclass
class Session:
    """One connection: an `hst connect` process, or a TCP connection to its bridge."""

    name: str
    account: str
    behavior: str
    start_time: float
    end_time: float = 0
    signal_time: float | None = None
    exit_status: int | None = None  # None: it hung. For TCP, 0 is an EOF and 1 a reset.
    stderr: str = ""
    half_close_time: float | None = None
    last_output_time: float = 0
    output_end_time: float = 0  # The EOF, the reset or, after a hang, the recorder's timeout.
    client: str = "connect"  # Or "python", "released" or "bridge".
    can_resume: bool = False


@dataclass
class Delivery:
    """One record of a gateway's log."""

    node: str  # Empty for a record of the feed whose epoch no node's own log showed.
    time: float
    account: str
    connection: str
    epoch: int
    begin: int
    end: int
    payload_crc: int
    payload_tag: str

    @property
    def key(self) -> tuple[str, int, int, int]:
        return self.connection, self.epoch, self.begin, self.end


@dataclass
class Fault:
    kind: str
    variant: str
    node: str
    start_time: float
    end_time: float
    repair_s: float | None = None  # From end_time until no log was under-replicated, if that was measured.


@dataclass
class Command:
    """One `hst ctl` process that moves connections."""

    arguments: list[str]
    start_time: float
    end_time: float
    exit_status: int
    moved_count: int
    duration_s: float
    error: str


@dataclass
class ResourceSample:
    node: str
    time: float
    memory_size: int
    descriptor_count: int
    log_size: int  # Every file in the log directory other than the directory view.
    directory_view_size: int


@dataclass
class ChunkFile:
    node: str
    time: float  # Of the first sample that saw it.
    size: int  # The largest one.


@dataclass
class Incident:
    """Something that is a violation by itself, such as a node that exited on its own."""

    time: float
    description: str


@dataclass
class Record:
    directory: Path
    settings: Settings
    sessions: list[Session] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    # With replication, `deliveries` is the followed feed in its order, and these two are checked against it.
    own_deliveries: list[Delivery] = field(default_factory=list)  # From `hst log --name`, without payloads.
    surviving_deliveries: list[Delivery] = field(default_factory=list)  # The feed after the last lost disk.
    faults: list[Fault] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    samples: list[ResourceSample] = field(default_factory=list)
    chunks: list[ChunkFile] = field(default_factory=list)
    incidents: list[Incident] = field(default_factory=list)

    def get_stream_path(self, session_name: str, stream_name: str) -> Path:
        """The file with the bytes of a session's "stdin" or "stdout"."""
        return self.directory / "streams" / f"{session_name}.{stream_name}"


ROW_TYPES = {name: get_args(hint)[0] for name, hint in get_type_hints(Record).items() if get_args(hint)}


def save_record(record: Record) -> None:
    (record.directory / "settings.json").write_text(json.dumps(asdict(record.settings)))
    for table in ROW_TYPES:
        with (record.directory / f"{table}.jsonl").open("w") as file:
            file.writelines(json.dumps(vars(row)) + "\n" for row in getattr(record, table))


def load_record(directory: Path) -> Record:
    record = Record(directory, Settings(**json.loads((directory / "settings.json").read_text())))
    for table, row_type in ROW_TYPES.items():
        with (directory / f"{table}.jsonl").open() as file:
            getattr(record, table).extend(row_type(**json.loads(line)) for line in file)
    return record

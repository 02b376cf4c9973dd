"""asyncio client for the Handoff Stream Transport. See docs/guides/python.md."""

from ._errors import ConnectionFailedError, Interruption, LogonRejectedError
from ._logon import log_on
from ._streams import Config, StreamWriter, open_connection

__all__ = [
    "Config",
    "ConnectionFailedError",
    "Interruption",
    "LogonRejectedError",
    "StreamWriter",
    "log_on",
    "open_connection",
]

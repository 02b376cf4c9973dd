"""asyncio client for the Handoff Stream Transport. See docs/python.md."""

from ._errors import ConnectionFailedError
from ._streams import Config, StreamWriter, open_connection

__all__ = ["Config", "ConnectionFailedError", "StreamWriter", "open_connection"]

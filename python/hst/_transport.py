"""An asyncio transport for one client connection."""

import asyncio
import contextlib
import ctypes
from collections.abc import Callable
from typing import Any

from . import _native
from ._driver import Driver
from ._errors import ConnectionFailedError, Interruption, LogonRejectedError

# A ctypes call costs more than a copy, so smaller writes share one call in each event loop iteration.
_MAX_COALESCED_SIZE = 2**14
_DEFAULT_HIGH_WATER_MARK = 2**16  # As in asyncio.

# Receives the endpoint and the connection to set, and returns an hst_status.
ConnectionStarter = Callable[[ctypes.c_void_p, ctypes.c_uint64], Any]
ResumeCallback = Callable[[Interruption], bool | None]


class Transport(asyncio.Transport):
    """Has its own endpoint and UDP socket. The native send buffer corresponds to a TCP socket's."""

    def __init__(
        self,
        config: _native.Config,
        protocol: asyncio.Protocol,
        resume_callback: ResumeCallback | None,
        initial_offset: int,
    ) -> None:
        super().__init__()
        self._loop = asyncio.get_running_loop()
        self._protocol = protocol
        self._resume_callback = resume_callback
        self._handshake_ended = asyncio.Event()
        self._closed = asyncio.Event()
        self._last_extra_info: dict[str, Any] = {}
        self._write_buffer_limits = (_DEFAULT_HIGH_WATER_MARK // 4, _DEFAULT_HIGH_WATER_MARK)
        self._final_offset: asyncio.Future[int | None] = self._loop.create_future()
        self._failure: ConnectionFailedError | None = None
        self._pending_failure: ConnectionFailedError | None = None  # Unreported while a resume may follow.
        self._confirmed_offset: int | None = None  # From which resume_callback has agreed to resume.
        self._rejection_reason: str | None = None
        self._connection = ctypes.c_uint64()
        self._accepted_size = ctypes.c_size_t()
        self._backlog = bytearray()  # Written bytes that are not yet in the native send buffer.
        self._written_offset = initial_offset
        self._unconsumed_size = 0  # Of the bytes that the protocol has received.
        self._base_offset = 0
        self._close_reason_code = _native.HST_REASON_SHUTTING_DOWN
        self._is_connected = False
        self._is_reading = True
        self._is_writing_paused = False
        self._has_delivered_eof = False
        self._is_eof_requested = False
        self._is_close_requested = False
        self._is_aborted = False
        self._has_ended = False  # Once set, the driver may destroy the endpoint.
        self._driver = Driver(config, self._handle_event, self._write_backlog, self._handle_driver_error)
        self._endpoint = self._driver.endpoint

    def __del__(self) -> None:
        # The event loop refers to a transport with an endpoint, so that endpoint's loop has been closed.
        self._has_ended = True
        if hasattr(self, "_driver"):
            self._driver.destroy_endpoint()

    async def connect(self, start_connection: ConnectionStarter) -> None:
        status = start_connection(self._endpoint, self._connection)
        if status != _native.HST_OK:
            self._driver.destroy_endpoint()
            _native.check_status(status)
        self._driver.request_run()
        try:
            await self._handshake_ended.wait()
        except asyncio.CancelledError:
            self.abort()
            raise
        if self._failure is None or self._is_connected:  # The reader raises after the bytes that arrived.
            return
        if self._rejection_reason is not None:
            raise LogonRejectedError(
                self._rejection_reason, self._failure.reason_code, self._failure.retry_delay
            )
        raise self._failure

    def reset_offsets(self) -> None:
        """Count reported offsets from the next written byte."""
        self._base_offset = self._written_offset

    def schedule_close(self) -> None:
        """From any thread: make the event loop close without a reason code, which would mean a logoff."""
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(self._close_without_reason)

    def _close_without_reason(self) -> None:
        if not self.is_closing():
            self._close_reason_code = _native.HST_REASON_UNSPECIFIED
            self.close()

    def is_eof_requested(self) -> bool:
        """Return whether write_eof(), close() or abort() has been called."""
        return self._is_eof_requested

    def is_aborted(self) -> bool:
        return self._is_aborted

    def is_closed(self) -> bool:
        return self._closed.is_set()

    async def wait_closed(self) -> None:
        """Cancelling one call does not affect another."""
        await self._closed.wait()
        if self._failure is not None:
            raise self._failure

    # --- asyncio.Transport ---

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "saved_offset":
            info = None if self._has_ended else self._get_info()
            return default if info is None else self._to_relative_offset(info.saved_offset)
        self._update_extra_info()
        return self._last_extra_info.get(name, default)

    def get_protocol(self) -> asyncio.BaseProtocol:
        return self._protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        if not isinstance(protocol, asyncio.Protocol):
            raise TypeError(f"protocol must be an asyncio.Protocol, not {type(protocol).__name__}")
        self._protocol = protocol

    def get_write_buffer_limits(self) -> tuple[int, int]:
        return self._write_buffer_limits

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        if high is None:
            high = _DEFAULT_HIGH_WATER_MARK if low is None else 4 * low
        if low is None:
            low = high // 4
        if not high >= low >= 0:
            raise ValueError(f"{high=} must be at least {low=}, which must not be negative")
        self._write_buffer_limits = (low, high)
        if not self._has_ended:
            self._write_backlog()
            self._driver.request_run()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._has_ended or self._is_eof_requested:
            raise self._failure or RuntimeError("cannot write after write_eof(), close() or abort()")
        if not isinstance(data, bytes):
            data = memoryview(data).tobytes()
        self._written_offset += len(data)
        self._backlog += data
        if len(self._backlog) >= min(_MAX_COALESCED_SIZE, self._write_buffer_limits[1]):
            try:
                self._write_backlog()
            except BaseException:
                self.abort()  # After a KeyboardInterrupt, the backlog may still hold accepted bytes.
                raise
        self._driver.request_run()

    def get_write_buffer_size(self) -> int:
        return len(self._backlog)

    def can_write_eof(self) -> bool:
        return True

    def write_eof(self) -> None:
        self._is_eof_requested = True
        if not self._has_ended and not self._backlog:
            self._end_output()
            self._driver.request_run()

    def close(self) -> None:
        if not self.is_closing():
            self._is_close_requested = True
            self.resume_reading()  # A server that cannot send may stop reading the backlog.
            self.write_eof()

    def abort(self) -> None:
        if not self._has_ended:
            self._is_aborted = self._is_eof_requested = True
            _native.abort(self._endpoint, self._connection, b"the client aborted the connection")
            self._driver.request_run()
            self._loop.call_soon(self._report_pending_failure)

    def is_closing(self) -> bool:
        return self._has_ended or self._is_close_requested or self._is_aborted

    def is_reading(self) -> bool:
        return self._is_reading and not self.is_closing()

    def pause_reading(self) -> None:
        if not self.is_closing():
            self._is_reading = False

    def resume_reading(self) -> None:
        self._is_reading = True
        # StreamReader calls this just before it starts to wait, and would miss bytes that were delivered now.
        self._loop.call_soon(self._deliver_paused_input)

    # --- Events ---

    def _handle_event(self, event: _native.Event) -> None:
        match event.type:
            case _native.HST_EVENT_READABLE:
                self._deliver_input()
            case _native.HST_EVENT_WRITABLE:
                self._write_backlog()
            case _native.HST_EVENT_CONNECTED:
                self._is_connected = True
                self._update_extra_info()
                self._protocol.connection_made(self)
                self._handshake_ended.set()
            case _native.HST_EVENT_CLOSED:
                self._handle_close(event)
            case _native.HST_EVENT_FINAL_OFFSET_RESOLVED:
                self._handle_final_offset(event)
            case _native.HST_EVENT_LOGON_REJECTED:
                self._rejection_reason = event.text.decode(errors="replace")
            case _native.HST_EVENT_RESUMED:
                self._confirmed_offset = None

    def _deliver_paused_input(self) -> None:
        if not self._has_ended:
            self._deliver_input()
            self._driver.request_run()

    def _deliver_input(self) -> None:
        if not self._is_reading:
            return
        unread = _native.peek(self._endpoint, self._connection)
        if (new_size := unread.size - self._unconsumed_size) > 0:
            data = ctypes.string_at(unread.data + self._unconsumed_size, new_size)
            self._unconsumed_size = unread.size
            self._protocol.data_received(data)
            # It fails if the protocol has called close() or abort(). HST_EVENT_CLOSED has the bytes again.
            if _native.consume(self._endpoint, self._connection, unread.size, None, 0) == _native.HST_OK:
                self._unconsumed_size = 0
        # After write_eof(), an EOF implies that every written byte is saved, so it awaits HST_EVENT_CLOSED.
        if unread.is_finished and not self._is_eof_requested and not self._has_delivered_eof:
            self._has_delivered_eof = True
            self._protocol.eof_received()

    def _write_backlog(self) -> None:
        if not self._backlog:
            return
        address = ctypes.addressof(ctypes.c_char.from_buffer(self._backlog))
        status = _native.write(
            self._endpoint, self._connection, address, len(self._backlog), self._accepted_size
        )
        if status != _native.HST_ERROR_CLOSED:  # HST_EVENT_CLOSED reports that, with the offsets.
            _native.check_status(status)
        del self._backlog[: self._accepted_size.value]
        low, high = self._write_buffer_limits
        if len(self._backlog) > high and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()
        elif len(self._backlog) <= low and self._is_writing_paused:
            self._is_writing_paused = False
            self._protocol.resume_writing()
        if not self._backlog and self._is_eof_requested:
            self._end_output()

    def _end_output(self) -> None:
        # A FIN could complete the connection, which also counts as a logoff.
        if self._close_reason_code != _native.HST_REASON_UNSPECIFIED:
            _native.finish(self._endpoint, self._connection)
        if self._is_close_requested:
            # The code distinguishes this logoff from an abort in the session's end event.
            reason = _native.Reason(self._close_reason_code, b"the client closed the connection")
            _native.close(self._endpoint, self._connection, reason)

    def _handle_close(self, event: _native.Event) -> None:
        is_closed_locally = event.cause == _native.HST_CLOSE_CLOSED_LOCALLY
        is_saved = not self._is_aborted and event.saved_offset == self._written_offset
        if event.cause == _native.HST_CLOSE_COMPLETED or (
            is_closed_locally and self._is_close_requested and is_saved
        ):
            self._has_ended = True
            self._driver.destroy_when_quiescent(self._report_close)
            return
        failure = ConnectionFailedError(
            _native.get_close_cause_name(event.cause).decode(),
            event.text.decode(errors="replace"),
            self._to_relative_offset(event.saved_offset),
            self._to_relative_offset(event.sent_offset),
            self._final_offset,
            _native.get_reason_code_name(event.reason_code).decode(),
            event.retry_delay_ms / 1000,
        )
        if self._resume_callback is None or is_closed_locally:
            self._report_failure_after_input(failure)
        else:
            self._pending_failure = failure

    def _handle_final_offset(self, event: _native.Event) -> None:
        offset = self._to_relative_offset(event.final_offset)
        if (failure := self._pending_failure) is not None:
            self._pending_failure = None
            if event.can_resume and self._try_resume(Interruption(failure.cause, failure.reason, offset)):
                return
            self._report_failure_after_input(failure)
        if self._failure is not None:
            final_offset = None if event.final_offset == _native.HST_UNKNOWN_OFFSET else offset
            self._driver.destroy_when_quiescent(lambda: self._final_offset.set_result(final_offset))

    def _try_resume(self, interruption: Interruption) -> bool:
        assert self._resume_callback is not None
        try:
            is_retry = interruption.final_offset == self._confirmed_offset
            if not is_retry and self._resume_callback(interruption) is False:
                return False
        except Exception as exception:
            self._loop.call_exception_handler({"message": "resume_callback failed", "exception": exception})
            return False
        self._confirmed_offset = interruption.final_offset
        return bool(_native.resume(self._endpoint, self._connection) == _native.HST_OK)

    def _handle_driver_error(self, error: BaseException) -> None:
        if self._failure is None:
            saved_offset = self._to_relative_offset(info.saved_offset if (info := self._get_info()) else 0)
            sent_offset = self._to_relative_offset(self._written_offset)
            self._report_failure(
                ConnectionFailedError(
                    "local_error", repr(error), saved_offset, sent_offset, self._final_offset
                )
            )
        self._final_offset.set_result(None)

    def _report_pending_failure(self) -> None:
        """No resume follows abort(), and a connection that has failed gets no further HST_EVENT_CLOSED."""
        failure, self._pending_failure = self._pending_failure, None
        if failure is not None and not self._has_ended:
            self._report_failure_after_input(failure)

    def _report_failure_after_input(self, failure: ConnectionFailedError) -> None:
        """The reader's buffer takes every byte that has arrived, even beyond its limit."""
        self._is_reading = True
        self._deliver_input()
        self._report_failure(failure)

    def _report_failure(self, failure: ConnectionFailedError) -> None:
        self._has_ended = True
        self._failure = failure
        self._backlog.clear()
        self._handshake_ended.set()
        self._report_close()

    def _report_close(self) -> None:
        self._closed.set()
        self._protocol.connection_lost(self._failure)

    def _update_extra_info(self) -> None:
        if not self._has_ended and (info := self._get_info()) is not None:
            self._last_extra_info = {
                "peername": _native.split_address(info.peer_address.decode()),
                "sockname": _native.split_address(_native.get_local_address(self._endpoint).decode()),
                "connection_id": info.id,
                "epoch": info.epoch,
            }

    def _get_info(self) -> _native.ConnectionInfo | None:
        info = _native.ConnectionInfo()
        return info if _native.get_info(self._endpoint, self._connection, info) == _native.HST_OK else None

    def _to_relative_offset(self, offset: int) -> int:
        return max(offset - self._base_offset, 0)

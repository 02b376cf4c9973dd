"""Runs one native endpoint on the asyncio event loop."""

import asyncio
import ctypes
import os
import sys
import threading
from collections.abc import Callable

from . import _native


class Driver:
    """Owns `endpoint`, which is invalid after destroy_endpoint(). Calls `flush_callback` before each run."""

    def __init__(
        self,
        config: _native.Config,
        event_callback: Callable[[_native.Event], None],
        flush_callback: Callable[[], None],
        error_callback: Callable[[BaseException], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._process_id = os.getpid()
        self._event_callback = event_callback
        self._flush_callback = flush_callback
        self._error_callback = error_callback
        self._quiescence_callback: Callable[[], None] | None = None
        self._callback_exception: BaseException | None = None
        self._requested_run: asyncio.Handle | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._native_callback = config.event_callback = _native.EventCallback(self._dispatch_event)
        self.endpoint = ctypes.c_void_p()
        _native.check_status(_native.create_endpoint(config, self.endpoint))
        self._loop.add_reader(_native.get_descriptor(self.endpoint), self._run_once)

    def request_run(self) -> None:
        """Make the endpoint act on the calls that it has received."""
        if self._requested_run is None:
            self._requested_run = self._loop.call_soon(self._handle_request)

    def destroy_when_quiescent(self, callback: Callable[[], None]) -> None:
        """From event_callback: once no peer awaits a packet, destroy the endpoint and call `callback`."""
        self._quiescence_callback = callback

    def destroy_endpoint(self) -> None:
        if self.endpoint:
            self._replace_timer(None)
            if self._requested_run is not None:
                self._requested_run.cancel()
            if os.getpid() == self._process_id:  # A child of fork() shares the loop's epoll instance.
                self._loop.remove_reader(_native.get_descriptor(self.endpoint))
                _native.destroy_endpoint(self.endpoint)
            self.endpoint.value = None

    def _dispatch_event(
        self, _endpoint: int, event: "ctypes._Pointer[_native.Event]", _context: None
    ) -> None:
        try:
            if self._callback_exception is None:
                self._event_callback(event[0])
        except BaseException as exception:  # ctypes would discard it, even a KeyboardInterrupt.
            self._callback_exception = exception

    def _run_endpoint(self) -> int:
        """Call hst_run_once(), and keep an exception that a signal handler raises inside that call.

        The main thread runs such a handler on entry to _dispatch_event(), where no `try` applies yet. ctypes
        passes the exception to sys.unraisablehook.
        """
        if threading.current_thread() is not threading.main_thread():
            return int(_native.run_once(self.endpoint, 0))
        reports: list[sys.UnraisableHookArgs] = []
        previous_hook = sys.unraisablehook
        try:
            sys.unraisablehook = reports.append  # A built-in method cannot run a further signal handler.
            return int(_native.run_once(self.endpoint, 0))
        finally:
            sys.unraisablehook = previous_hook
            for report in reports:
                traceback = report.exc_traceback
                if traceback is not None and traceback.tb_frame.f_code is Driver._dispatch_event.__code__:
                    self._callback_exception = report.exc_value
                else:
                    previous_hook(report)

    def _handle_request(self) -> None:
        self._requested_run = None
        self._run_once()

    def _handle_timer(self) -> None:
        self._timer = None
        self._run_once()

    def _run_once(self) -> None:
        if os.getpid() != self._process_id:
            # asyncio.run() still runs the loop in an exiting child. It must neither take the parent's
            # datagrams nor send with the parent's packet numbers.
            if self.endpoint:
                self._error_callback(OSError(f"the connection belongs to process {self._process_id}"))
                self.destroy_endpoint()
            return
        try:
            self._flush_callback()
            _native.check_status(self._run_endpoint())
            if self._callback_exception is not None:
                raise self._callback_exception
        except BaseException as exception:
            self._error_callback(exception)
            self.destroy_endpoint()
            raise
        if self._quiescence_callback is not None and _native.is_quiescent(self.endpoint):
            self.destroy_endpoint()
            self._quiescence_callback()
            return
        timeout_ns = _native.get_timeout_ns(self.endpoint)
        deadline = self._loop.time() + timeout_ns / 1e9
        # The deadline moves with every message. An early run costs less than a new timer each time.
        if timeout_ns >= 0 and (self._timer is None or deadline < self._timer.when()):
            self._replace_timer(self._loop.call_at(deadline, self._handle_timer))

    def _replace_timer(self, timer: asyncio.TimerHandle | None) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = timer

"""ctypes declarations of the client's part of hst/hst.h."""

import ctypes
from collections.abc import Callable
from ctypes import POINTER, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint16, c_uint32, c_uint64, c_void_p
from typing import Any

HST_OK = 0
HST_ERROR_CLOSED = 1
HST_ERROR_INVALID_ARGUMENT = 4
HST_ERROR_CREDENTIALS = 5
HST_EVENT_READABLE = 0
HST_EVENT_WRITABLE = 1
HST_EVENT_CONNECTED = 2
HST_EVENT_CLOSED = 9
HST_EVENT_FINAL_OFFSET_RESOLVED = 10
HST_EVENT_LOGON_REJECTED = 11
HST_EVENT_RESUMED = 12
HST_CLOSE_COMPLETED = 0
HST_CLOSE_CLOSED_LOCALLY = 1
HST_REASON_UNSPECIFIED = 0
HST_REASON_SHUTTING_DOWN = 2
HST_LOGON_PARAMETERS_SIZE = 16
HST_UNKNOWN_OFFSET = 2**64 - 1


class Reason(ctypes.Structure):
    _fields_ = [("code", c_uint16), ("text", c_char_p), ("retry_delay_ms", c_uint32)]


class Event(ctypes.Structure):
    _fields_ = [
        ("connection", c_uint64),
        ("type", c_int),
        ("peer_role", c_int),
        ("outcome", c_int),
        ("cause", c_int),
        ("text", c_char_p),
        ("application_state", c_void_p),
        ("application_state_size", c_size_t),
        ("epoch", c_uint64),
        ("saved_offset", c_uint64),
        ("sent_offset", c_uint64),
        ("final_offset", c_uint64),
        ("reason_code", c_uint16),
        ("retry_delay_ms", c_uint32),
        ("state_version", c_uint32),
        ("can_resume", c_bool),
    ]


EventCallback = ctypes.CFUNCTYPE(None, c_void_p, POINTER(Event), c_void_p)


class Config(ctypes.Structure):
    _fields_ = [
        ("event_callback", EventCallback),
        ("context", c_void_p),
        ("authority_file", c_char_p),
        ("certificate_file", c_char_p),
        ("private_key_file", c_char_p),
        ("bind_address", c_char_p),
        ("log_directory", c_char_p),
        ("log_retention_size", c_uint64),
        ("log_retention_ms", c_uint64),
        ("status_secret", c_void_p),
        ("defer_acknowledgement", c_bool),
        ("liveness_timeout_ms", c_uint32),
        ("prepare_timeout_ms", c_uint32),
        ("freeze_timeout_ms", c_uint32),
        ("vote_timeout_ms", c_uint32),
        ("final_offset_timeout_ms", c_uint32),
        ("send_buffer_size", c_size_t),
        ("receive_buffer_size", c_size_t),
        ("max_buffered_bytes", c_size_t),
        ("max_application_state_size", c_size_t),
        ("max_connections", c_size_t),
        ("max_mtu", c_size_t),
        ("max_uncommitted_bytes", c_size_t),
        ("commit_in_background", c_bool),
        ("application_protocol", c_char_p),
        ("state_version", c_uint32),
        ("state_validator", c_void_p),
    ]


class Server(ctypes.Structure):
    _fields_ = [("address", c_char_p), ("name", c_char_p)]


class LogonOptions(ctypes.Structure):
    _fields_ = [
        ("servers", POINTER(Server)),
        ("server_count", c_size_t),
        ("token", c_char_p),
        ("parameters", c_char_p),
        ("initial_offset", c_uint64),
        ("failover_timeout_ms", c_uint32),
        ("is_ordered", c_bool),
    ]


class Input(ctypes.Structure):
    _fields_ = [("data", c_void_p), ("size", c_size_t), ("is_finished", c_bool)]


class ConnectionInfo(ctypes.Structure):
    _fields_ = [
        ("id", c_uint64),
        ("epoch", c_uint64),
        ("smoothed_rtt_ns", c_int64),
        ("saved_offset", c_uint64),
        ("sent_offset", c_uint64),
        ("written_offset", c_uint64),
        ("acknowledged_offset", c_uint64),
        ("consumed_offset", c_uint64),
        ("peer_address", ctypes.c_char * 64),
    ]


try:
    _library = ctypes.CDLL("libhst.so.1")
except OSError as error:
    raise ImportError(f"{error}; install libhst, or add its directory to LD_LIBRARY_PATH") from None


def _declare_function(name: str, result_type: Any, *argument_types: Any) -> Callable[..., Any]:
    function = _library[name]
    function.restype = result_type
    function.argtypes = argument_types
    return function


get_error_message = _declare_function("hst_get_error_message", c_char_p)
get_close_cause_name = _declare_function("hst_get_close_cause_name", c_char_p, c_int)
get_reason_code_name = _declare_function("hst_get_reason_code_name", c_char_p, c_uint16)
create_endpoint = _declare_function("hst_create_endpoint", c_int, POINTER(Config), POINTER(c_void_p))
destroy_endpoint = _declare_function("hst_destroy_endpoint", None, c_void_p)
run_once = _declare_function("hst_run_once", c_int, c_void_p, c_int64)
get_descriptor = _declare_function("hst_get_descriptor", c_int, c_void_p)
get_timeout_ns = _declare_function("hst_get_timeout_ns", c_int64, c_void_p)
get_local_address = _declare_function("hst_get_local_address", c_char_p, c_void_p)
is_quiescent = _declare_function("hst_is_quiescent", c_bool, c_void_p)
connect = _declare_function("hst_connect", c_int, c_void_p, c_char_p, c_char_p, POINTER(c_uint64))
log_on = _declare_function("hst_log_on", c_int, c_void_p, POINTER(LogonOptions), POINTER(c_uint64))
resume = _declare_function("hst_resume", c_int, c_void_p, c_uint64)
write = _declare_function("hst_write", c_int, c_void_p, c_uint64, c_void_p, c_size_t, POINTER(c_size_t))
peek = _declare_function("hst_peek", Input, c_void_p, c_uint64)
consume = _declare_function("hst_consume", c_int, c_void_p, c_uint64, c_size_t, c_void_p, c_size_t)
finish = _declare_function("hst_finish", c_int, c_void_p, c_uint64)
close = _declare_function("hst_close_with_reason", c_int, c_void_p, c_uint64, Reason)
abort = _declare_function("hst_abort", c_int, c_void_p, c_uint64, c_char_p)
get_info = _declare_function("hst_get_info", c_int, c_void_p, c_uint64, POINTER(ConnectionInfo))


def check_status(status: int) -> None:
    """Raise ValueError for an invalid argument or credential file, and OSError for any other failure."""
    if status != HST_OK:
        error_type = ValueError if status in (HST_ERROR_INVALID_ARGUMENT, HST_ERROR_CREDENTIALS) else OSError
        raise error_type(get_error_message().decode(errors="replace"))


def split_address(address: str) -> tuple[str, int]:
    """Split "HOST:PORT" or "[IPV6]:PORT"."""
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)

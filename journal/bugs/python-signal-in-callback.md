# Python lost a signal's exception, and an event with it

**Found** by an independent model testing the clients. With `signal.signal(SIGTERM, lambda *_: sys.exit())`, a client sometimes neither
exited nor read its reply.

**Cause.** A signal that arrives in `hst_run_once()` is handled on entry to the event callback, before any `try`. ctypes discards the
exception, and the edge-triggered event is gone.

**Fix.** During that call, the main thread replaces `sys.unraisablehook`, and treats such an exception like any other from the callback: the
connection fails with its offsets, and the exception propagates. Blocking signals would cost two system calls in each run, and another
thread could still receive them. The cost, a few Python statements in each run, was not measured.

**Test.** tests/python/test_stream_end.py: `test_an_exception_on_entry_to_the_native_callback_fails_the_connection`.

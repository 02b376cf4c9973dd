# Python reported an end without its failure

**Found** by an independent model testing the clients. If the server had finished first, a read after `write_eof()` returned an EOF although
an order was never saved. `drain()` right after `abort()` raised a `ConnectionResetError` without offsets.

**Cause.** asyncio's reader returns a buffered EOF at once, and its writer checks the failure only before it yields.

**Fix.** Both wait for the close and raise its failure. Such a read now takes until the last byte is saved.

**Test.** tests/python/test_stream_end.py: `test_an_eof_that_arrived_before_write_eof_awaits_the_close`,
`test_drain_right_after_abort_raises_the_offsets`.

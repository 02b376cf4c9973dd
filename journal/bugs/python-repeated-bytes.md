# Python delivered bytes twice after an abort

**Found** by an independent model testing the clients. A protocol that called `abort()` in `data_received()` got the same bytes again. A
cancelled `venue.read_message()` also lost its header.

**Cause.** `hst_consume()` fails after the abort, and the failure's handler delivers all unconsumed bytes.

**Fix.** The transport counts the delivered bytes that it could not consume. Consuming first would acknowledge bytes whose delivery then
raises. `read_message()` keeps the header for the next call. No cost.

**Test.** tests/python/test_stream_end.py: `test_abort_in_data_received_repeats_no_byte`, `ReadMessageTest`.

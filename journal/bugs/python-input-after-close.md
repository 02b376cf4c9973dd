# Python acknowledged bytes that it discarded

**Found** by an independent model testing the clients. After 20 MiB to an echo server and `close()`, the server's saved offset was about 3
MB and the reader had nothing.

**Cause.** While the backlog was being sent, the transport consumed input without delivering it, so that the server would keep reading.

**Fix.** It delivers that input. The cost is memory: the reader's limit does not apply between `close()` and the end of the backlog.

**Test.** tests/python/test_stream_end.py: `test_bytes_that_are_acknowledged_after_close_reach_the_reader`.

# A forked child blocked its parent's host name lookups

**Found by** a model that read docs/python.md.

**Symptom.** After a child had unwound through `asyncio.run()`, the parent's next lookup hung.

**Cause.** The child removes the loop's wake-up socket from the epoll instance that both share, so the executor's result woke nobody.

**Fix.** A lookup has its own thread, and a timer checks it every 50 ms. That delay applies only after such a fork.

**Test.** tests/python/test_fork.py: `test_parent_resolves_a_host_name`.

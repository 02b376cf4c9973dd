# Python crashed when another thread freed an open writer

**Found by** an independent model testing the clients: traders that raised with an open writer got SIGSEGV while `asyncio.to_thread()` parsed JSON. 2aa85e4 has the same bug.

**Cause.** Since Python 3.11.5, a dropped `StreamWriter` closes its transport. The cyclic garbage collector runs on any thread, so that call entered the endpoint while the event loop was running or destroying it.

**Fix.** The finalizer only schedules the close on the event loop.

**Cost.** That close starts one iteration of the loop later.

**Test.** `StreamEndTest.test_a_writer_that_another_thread_frees_is_closed_by_the_event_loop`, which fails without the fix.

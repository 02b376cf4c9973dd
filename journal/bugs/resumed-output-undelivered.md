# Delivered bytes were reported as undelivered

**Found by** an independent model checking clients' histories.

**Symptom.** A fenced gateway gave `handle_undelivered_output()` 468,931 bytes that the client had received after its resume.

**Cause.** It returned the whole queue, although the log had it.

**Fix.** After a failure, only the bytes that were never recorded are returned.

**Cost.** If the client does not resume, nobody reports the recorded bytes, as for those in the send buffer.

**Test.** `OutputThatAResumeSendsIsNotUndelivered`.

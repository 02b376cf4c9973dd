// Commits a log's batches from the event loop, with one io_uring write each (journal.md, "Commits").
#pragma once

#include "hst/event_loop.h"
#include "hst/log_file_system.h"

namespace hst::runtime {

// Call it on the thread of `loop`, which must also wait for the result, stop it and destroy it. The steps
// that may block run on a worker of `file_system`. Throws Error if the kernel or the container refuses
// io_uring.
std::unique_ptr<CommitWorker> create_ring_worker(EventLoop& loop, LogFileSystem& file_system,
                                                 LogWorker::Step step);

}  // namespace hst::runtime

// A replicated node acknowledges records that its own directory may not show as committed. These functions
// keep a reader of that directory from being misled.
#pragma once

#include "hst/log_file_system.h"

namespace hst::storage {

// Tells readers that the log continues elsewhere. It needs no write, because the disk has failed.
void abandon_directory(LogFile& directory_lock);
bool is_directory_abandoned(LogFileSystem& file_system);

// Sleeps until the directory shows the commits so far, which normally takes a few milliseconds. Returns false
// after a timeout.
bool wait_for_recorded_commits(LogFileSystem& file_system);

}  // namespace hst::storage

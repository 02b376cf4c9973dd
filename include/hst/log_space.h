#pragma once

#include "hst/delivery_log.h"

namespace hst {

// Lets a node start on a full disk once its retention settings are lower: if the existing directory has too
// little free space and no archive, this removes the chunks that are due by `config` and the local clock. If
// `has_other_copies`, they count as missing, so the node fetches those again that the controller does not
// expire. No log may be open. Throws Error.
void free_log_space(LogFileSystem& file_system, const DeliveryLogConfig& config, bool has_other_copies);

}  // namespace hst

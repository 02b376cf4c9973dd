// Whether a log directory belongs to a node, as far as its segments show.
#pragma once

#include "hst/log_file_system.h"
#include "hst/types.h"

namespace hst {

// In descending order of precedence.
enum class LogOrigin : std::uint8_t {
  kOwn,           // One of its own logs has a secret that derives from the node's status secret.
  kForeign,       // It has own logs, and none of them does.
  kCopiesOnly,    // It has only logs of other nodes, whose status secrets this node lacks.
  kUnreplicated,  // It has only logs with one copy, which store nothing that depends on a secret.
  kNoLog,
};

// Reads segments, newest first, until one shows kOwn or kForeign. It changes no file. Throws Error.
LogOrigin determine_log_origin(LogFileSystem& file_system, const Secret& status_secret);

}  // namespace hst

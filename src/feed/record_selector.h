#pragma once

#include "feed/feed_protocol.h"
#include "storage/chunks/chunk_entries.h"

namespace hst::feed {

// The reply to a request for the first of `entries`. Any thread may call it.
ReadReply select_records(Incarnation log, const storage::ChunkEntries& entries,
                         const Subscription& subscription);

}  // namespace hst::feed

// With thousands of connections, each is out of the cache by its next packet (journal/order-path.md).
#pragma once

#include "connection/connection_table.h"

namespace hst::core {

// The connections of this many datagrams fit into the first-level cache.
inline constexpr std::size_t kPrefetchBatchSize = 32;

// Loads what the handling of `datagrams` will read. Requires at most kPrefetchBatchSize of them.
void prefetch_batch(const ConnectionTable& table, const Scheduler& scheduler,
                    std::span<const ReceivedDatagram> datagrams);

}  // namespace hst::core

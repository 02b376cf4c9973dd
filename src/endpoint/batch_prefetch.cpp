#include "endpoint/batch_prefetch.h"

#include <absl/container/inlined_vector.h>

#include "base/prefetch.h"

namespace hst::core {

// Each pass follows one pointer for all datagrams, so that its misses overlap.
void prefetch_batch(const ConnectionTable& table, const Scheduler& scheduler,
                    std::span<const ReceivedDatagram> datagrams) {
  // The processor detects the sequential reads of a longer payload by itself.
  for (const auto& [source, payload] : datagrams)
    prefetch_memory(payload.data(), std::min(payload.size(), BlockPool::kBlockSize));
  absl::InlinedVector<Connection*, kPrefetchBatchSize> connections;
  for (const auto& [source, payload] : datagrams) {
    const auto destination = is_protected_packet(payload) ? decode_destination(payload) : std::nullopt;
    Connection* connection = destination ? table.find(destination->route) : nullptr;
    if (connection == nullptr || (!connections.empty() && connections.back() == connection)) continue;
    connections.push_back(connection);
    scheduler.prefetch_route(destination->route);
  }
  for (const Connection* connection : connections) prefetch_connection(connection);
  for (Connection* connection : connections) {
    // The packet acknowledges the previous reply, whose block then receives the next order.
    connection->get_stream().get_send_buffer().prefetch_storage();
    if (const ServerConnection* server = as_server(connection)) server->prefetch_recorder();
  }
}

}  // namespace hst::core

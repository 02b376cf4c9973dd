#include "loadtest/proxy/relay.h"

#include <algorithm>
#include <thread>

namespace hst::proxy {
namespace {

constexpr std::size_t kMaxQueuedSize = std::size_t{1} << 30;
// A timer fires about kWakeupLatency late. Where that is a large part of the delay, the relay wakes up early
// and polls.
constexpr Duration kWakeupLatency = std::chrono::microseconds{50};
constexpr Duration kMaxPolledDelay = 10 * kWakeupLatency;
// On a saturated machine every process waits for several scheduler slices of 3 ms, so this adds little.
constexpr Duration kBatchInterval = std::chrono::milliseconds{1};
// One wake-up costs about as much as two datagrams, so a larger batch gains nothing.
constexpr std::uint64_t kFullBatchCount = 64;

std::vector<SocketAddress> get_listen_addresses(const std::vector<NodeAddresses>& nodes) {
  std::vector<SocketAddress> addresses;
  std::ranges::transform(nodes, std::back_inserter(addresses), &NodeAddresses::listen_address);
  return addresses;
}

}  // namespace

Relay::Relay(EventLoop& loop, const scenario::Scenario& scenario, const std::vector<NodeAddresses>& nodes)
    : loop_(loop),
      model_(scenario, get_listen_addresses(nodes),
             std::ranges::find_if(nodes, &NodeAddresses::is_relayed) - nodes.begin()) {
  sockets_.push_back(RelaySocket::bind_aliases());
  for (const NodeAddresses& node : nodes) {
    nodes_.push_back({node.listen_address, bind_interface(node, node.public_address),
                      bind_interface(node, node.peer_address)});
  }
  watch_socket(&sockets_.front(), std::bind_front(&Relay::relay_from_node, this));
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (const auto& address = nodes[node].controller_link_address) model_.add_sender_address(*address, node);
    watch_socket(nodes_[node].public_socket,
                 std::bind_front(&Relay::relay_to_node, this, node, Interface::kPublic));
    watch_socket(nodes_[node].peer_socket,
                 std::bind_front(&Relay::relay_to_node, this, node, Interface::kPeer));
  }
}

Relay::~Relay() {
  for (const RelaySocket& socket : sockets_) loop_.unwatch_descriptor(socket.get_descriptor());
}

RelaySocket* Relay::bind_interface(const NodeAddresses& node, const SocketAddress& address) {
  if (!node.is_relayed || address == node.listen_address) return nullptr;
  return &sockets_.emplace_back(RelaySocket::bind_address(address));
}

void Relay::watch_socket(RelaySocket* socket, std::function<void(const IncomingDatagram&)> handler) {
  if (socket == nullptr) return;
  loop_.watch_descriptor(
      socket->get_descriptor(), {.is_readable = true},
      [this, socket, handler = std::move(handler)](Readiness) { read_socket(*socket, handler); });
}

// The alias socket has the output of all nodes. With one batch per iteration like each other socket, a busy
// relay would pass the requests and drop the replies.
void Relay::read_socket(RelaySocket& socket, const std::function<void(const IncomingDatagram&)>& handler) {
  const auto handle_datagram = [&](const IncomingDatagram& datagram) {
    ++totals_.datagram_count;
    totals_.byte_count += datagram.payload.size();
    if (!datagram.is_continuation) ++offload_group_;
    handler(datagram);
  };
  std::size_t batch_count = &socket == &sockets_.front() ? sockets_.size() : 1;
  while (socket.receive_batch(handle_datagram) && --batch_count > 0) continue;
}

void Relay::relay_to_node(NodeIndex node, Interface interface, const IncomingDatagram& datagram) {
  const RouteToNode route = model_.route_to_node({datagram.source, interface}, node, datagram.payload.size(),
                                                 datagram.arrival_time);
  const SocketAddress& address = nodes_[node].listen_address;
  enqueue_datagram(route.delivery_times, &sockets_.front(),
                   route.is_for_clone ? scenario::get_clone_address(address) : address, route.source,
                   datagram);
}

void Relay::relay_from_node(const IncomingDatagram& datagram) {
  const std::optional<NodeIndex> node = model_.find_node(datagram.source);
  if (!node) {
    ++totals_.dropped_count;
    return;
  }
  const RouteFromNode route =
      model_.route_from_node(*node, datagram.local_ip, datagram.payload.size(), datagram.arrival_time);
  const bool is_public = route.destination.interface == Interface::kPublic;
  enqueue_datagram(route.delivery_times, is_public ? nodes_[*node].public_socket : nodes_[*node].peer_socket,
                   route.destination.address, 0, datagram);
}

void Relay::enqueue_datagram(const DeliveryTimes& times, RelaySocket* socket,
                             const SocketAddress& destination, Alias source,
                             const IncomingDatagram& datagram) {
  const ByteView payload = datagram.payload;
  if (times.empty() || socket == nullptr) {
    ++totals_.dropped_count;
    return;
  }
  for (const TimePoint time : times) {
    if (queued_size_ + queue_.size() * sizeof(DelayedDatagram) > kMaxQueuedSize) {
      ++totals_.overload_drop_count;
      continue;
    }
    queued_size_ += payload.size();
    const TimePoint wakeup_time =
        time - datagram.arrival_time < kMaxPolledDelay ? time - kWakeupLatency : time;
    queue_.emplace(
        time,
        DelayedDatagram{
            socket, {destination, source, offload_group_, {payload.begin(), payload.end()}}, wakeup_time});
  }
}

void Relay::run_once(TimePoint deadline) {
  const std::uint64_t earlier_count = totals_.datagram_count;
  loop_.run_once(std::min(deadline, get_wakeup_time()));
  send_due_datagrams();
  // Outside epoll, the senders need not wake this process.
  if (is_batching_ && totals_.datagram_count - earlier_count < kFullBatchCount)
    std::this_thread::sleep_for(std::min(deadline, loop_.get_time() + kBatchInterval) - read_clock());
}

TimePoint Relay::get_wakeup_time() const {
  if (queue_.empty()) return kNever;
  return is_batching_ ? queue_.begin()->first : queue_.begin()->second.wakeup_time;
}

void Relay::send_due_datagrams() {
  const auto end = queue_.upper_bound(read_clock());
  for (auto entry = queue_.begin(); entry != end;) {
    RelaySocket* socket = entry->second.socket;
    for (; entry != end && entry->second.socket == socket; ++entry) {
      queued_size_ -= entry->second.datagram.payload.size();
      send_batch_.push_back(std::move(entry->second.datagram));
    }
    socket->send_batch(send_batch_);
    send_batch_.clear();
  }
  queue_.erase(queue_.begin(), end);
}

RelayTotals Relay::get_totals() const {
  RelayTotals totals = totals_;
  for (const RelaySocket& socket : sockets_) totals.overload_drop_count += socket.get_drop_count();
  return totals;
}

}  // namespace hst::proxy

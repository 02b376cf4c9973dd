#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <limits>
#include <vector>

#include "hst/address.h"
#include "sim/simulator/machine_queue.h"
#include "sim/simulator/scheduler.h"

namespace hst::sim {

using HostIndex = std::uint32_t;
inline constexpr HostIndex kAnyHost = std::numeric_limits<HostIndex>::max();

// Each value applies to each direction independently.
struct LinkConditions {
  Duration delay = 150us;
  Duration jitter{};  // A uniform extra delay, which reorders.
  double loss_probability = 0;
  double mean_burst_length = 1;  // Consecutive datagrams lost. 1 means independent losses.
  // If set, the link instead loses everything in outages of this mean duration, whatever its packet rate.
  Duration mean_burst_duration{};
  double duplication_probability = 0;
  double corruption_probability = 0;  // One inverted bit, or truncation.
  double replay_probability = 0;      // A copy that arrives up to `max_replay_delay` later.
  Duration max_replay_delay = 40s;
  std::size_t mtu = 1500;
  std::uint64_t bits_per_second = 0;  // 0 is unlimited.
  std::size_t queue_size = 64 << 10;  // Bytes that may wait for `bits_per_second`.
  bool is_policed = false;            // Those bytes pass at once instead of waiting: a token bucket.
};

struct Datagram {
  HostIndex sender;
  HostIndex receiver;
  SocketAddress source;
  SocketAddress destination;
  Bytes bytes;
};

struct NetworkStatistics {
  std::uint64_t datagram_count = 0;
  std::uint64_t overflow_count = 0;
};

// Servers share a private network, and each also has a public address. Each client has one access link to all
// public addresses, behind a NAT that admits only the servers that its current port has sent to.
class Network {
 public:
  using Receiver = std::function<void(Datagram)>;
  // Observes each datagram as it is sent, and returns false to drop it.
  using Filter = std::function<bool(const Datagram&)>;

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  HostIndex attach_host(std::string name, bool is_server, Receiver receiver);
  SocketAddress get_public_address(HostIndex host) const;
  SocketAddress get_private_address(HostIndex server) const;
  void send_datagram(HostIndex sender, const SocketAddress& destination, ByteView bytes);

  // The conditions may be modified at any time.
  LinkConditions& get_server_link() { return server_link_; }
  LinkConditions& get_access_link(HostIndex client) { return interfaces_[client].access_link; }
  // The datagrams between `hosts` and any other host then pass one queue.
  void add_machine(std::span<const HostIndex> hosts, const MachineConditions& conditions, std::uint64_t seed);
  // Drops one direction. Either host may be kAnyHost.
  void cut_link(HostIndex sender, HostIndex receiver, Duration duration);
  void rebind_port(HostIndex client);
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  // Removes the cuts, the filter and all random faults. Delays, bandwidths and MTUs stay.
  void heal_links();

  const NetworkStatistics& get_statistics() const { return statistics_; }

 private:
  struct Interface {
    std::string name;
    bool is_server;
    Receiver receiver;
    std::uint16_t port = 7000;
    LinkConditions access_link;
    std::vector<HostIndex> admitted_servers;
    MachineQueue* machine = nullptr;
  };
  struct LinkState {
    bool is_in_burst = false;
    TimePoint draw_time;  // Of `is_in_burst`.
    TimePoint idle_time;  // When the queue will be empty.
  };
  struct Cut {
    HostIndex sender;
    HostIndex receiver;
    TimePoint end_time;
  };

  bool is_cut(const Datagram& datagram) const;
  bool draw_loss(const LinkConditions& link, LinkState& state);
  // Returns the datagram's disposition, for the trace.
  std::string_view transmit_datagram(Datagram datagram, const LinkConditions& link, LinkState& state);
  // Runs `task` when the datagram has passed the queue of `machine`, which may be null, unless it is full.
  void pass_machine(MachineQueue* machine, Scheduler::Task task);
  void enter_link(Datagram datagram);
  void schedule_arrival(Datagram datagram, TimePoint time);
  void deliver_datagram(Datagram datagram);

  Scheduler& scheduler_;
  std::vector<Interface> interfaces_;
  LinkConditions server_link_;
  absl::flat_hash_map<std::pair<HostIndex, HostIndex>, LinkState> link_states_;
  std::deque<MachineQueue> machines_;
  std::vector<Cut> cuts_;
  Filter filter_;
  NetworkStatistics statistics_;
};

}  // namespace hst::sim

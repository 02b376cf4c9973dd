#include "sim/simulator/network.h"

#include <utility>

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

constexpr std::uint8_t kPrivatePrefix = 10;
constexpr std::uint8_t kPublicPrefix = 100;
constexpr std::size_t kIpAndUdpHeaderSize = 28;

SocketAddress make_address(std::uint8_t prefix, HostIndex host, std::uint16_t port) {
  const auto get_byte = [&](int shift) { return static_cast<std::uint8_t>(host >> shift); };
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, prefix, get_byte(16), get_byte(8), get_byte(0)}, port};
}

HostIndex get_host(const SocketAddress& address) {
  return address.ip[13] << 16 | address.ip[14] << 8 | address.ip[15];
}

Duration get_serialization_delay(const LinkConditions& link, std::size_t size) {
  return Duration(link.bits_per_second == 0 ? 0 : size * 8'000'000'000 / link.bits_per_second);
}

void corrupt_bytes(Bytes& bytes, Random& random) {
  const std::size_t index = random.draw_index(bytes.size());
  if (random.draw_bool(0.2)) {
    bytes.resize(index);
  } else {
    bytes[index] ^= 1 << random.draw_index(8);
  }
}

void remove_faults(LinkConditions& link) {
  link = {.delay = link.delay,
          .mtu = link.mtu,
          .bits_per_second = link.bits_per_second,
          .queue_size = link.queue_size,
          .is_policed = link.is_policed};
}

}  // namespace

HostIndex Network::attach_host(std::string name, bool is_server, Receiver receiver) {
  interfaces_.push_back({std::move(name), is_server, std::move(receiver)});
  return interfaces_.size() - 1;
}

SocketAddress Network::get_public_address(HostIndex host) const {
  return make_address(kPublicPrefix, host, interfaces_[host].port);
}

SocketAddress Network::get_private_address(HostIndex server) const {
  return make_address(kPrivatePrefix, server, interfaces_[server].port);
}

void Network::send_datagram(HostIndex sender, const SocketAddress& destination, ByteView bytes) {
  const HostIndex receiver = get_host(destination);
  Interface& from = interfaces_[sender];
  const bool is_known = receiver < interfaces_.size();
  const bool is_private = is_known && from.is_server && interfaces_[receiver].is_server;
  SIM_REQUIRE(
      is_known && destination.ip[12] == (is_private ? kPrivatePrefix : kPublicPrefix) && !bytes.empty(),
      "routing: {} sent {} bytes to the unreachable address {}", from.name, bytes.size(),
      to_string(destination));
  if (!from.is_server && std::ranges::count(from.admitted_servers, receiver) == 0) {
    from.admitted_servers.push_back(receiver);
  }

  ++statistics_.datagram_count;
  const SocketAddress source = is_private ? get_private_address(sender) : get_public_address(sender);
  Datagram datagram{sender, receiver, source, destination, {bytes.begin(), bytes.end()}};
  if (from.machine == interfaces_[receiver].machine) return enter_link(std::move(datagram));
  // Both queues precede the link, so a datagram that the link loses has cost both machines.
  pass_machine(from.machine, [this, leaving = std::move(datagram)]() mutable {
    MachineQueue* machine = interfaces_[leaving.receiver].machine;
    pass_machine(machine,
                 [this, arriving = std::move(leaving)]() mutable { enter_link(std::move(arriving)); });
  });
}

void Network::add_machine(std::span<const HostIndex> hosts, const MachineConditions& conditions,
                          std::uint64_t seed) {
  MachineQueue& machine = machines_.emplace_back(conditions, seed, scheduler_.get_time());
  for (const HostIndex host : hosts) interfaces_[host].machine = &machine;
}

void Network::pass_machine(MachineQueue* machine, Scheduler::Task task) {
  if (machine == nullptr) return task();
  if (const std::optional<TimePoint> time = machine->enqueue_datagram(scheduler_.get_time())) {
    scheduler_.schedule_at(*time, std::move(task));
  } else {
    ++statistics_.overflow_count;
  }
}

void Network::enter_link(Datagram datagram) {
  const HostIndex sender = datagram.sender;
  const HostIndex receiver = datagram.receiver;
  const std::size_t size = datagram.bytes.size();
  const Interface& from = interfaces_[sender];
  const Interface& to = interfaces_[receiver];
  const bool is_private = from.is_server && to.is_server;
  const LinkConditions& link = is_private ? server_link_ : from.is_server ? to.access_link : from.access_link;
  LinkState& state = link_states_[{from.is_server && !is_private ? kAnyHost : sender,
                                   to.is_server && !is_private ? kAnyHost : receiver}];
  const std::string_view disposition = transmit_datagram(std::move(datagram), link, state);
  SIM_TRACE(scheduler_, from.name, "  datagram to {}, {} bytes: {}", to.name, size, disposition);
}

std::string_view Network::transmit_datagram(Datagram datagram, const LinkConditions& link, LinkState& state) {
  if (filter_ && !filter_(datagram)) return "dropped by the filter";
  if (is_cut(datagram)) return "dropped by a cut";
  const std::size_t packet_size = datagram.bytes.size() + kIpAndUdpHeaderSize;
  if (packet_size > link.mtu) return "dropped by the MTU";

  const TimePoint now = scheduler_.get_time();
  if (state.idle_time - now > get_serialization_delay(link, link.queue_size)) {
    ++statistics_.overflow_count;
    return "dropped by a full queue";
  }
  state.idle_time = std::max(state.idle_time, now) + get_serialization_delay(link, packet_size);

  Random& random = scheduler_.get_random();
  const TimePoint arrival_time = (link.is_policed ? now : state.idle_time) + link.delay;
  const auto draw_arrival = [&] { return arrival_time + random.draw_duration(link.jitter); };
  // Drawn before the loss, so that some replays are the first copy and pass the receiver's replay filter.
  if (random.draw_bool(link.replay_probability)) {
    schedule_arrival(datagram, arrival_time + random.draw_log_uniform(1ms, link.max_replay_delay));
  }
  if (draw_loss(link, state)) return "dropped at random";
  if (random.draw_bool(link.duplication_probability)) schedule_arrival(datagram, draw_arrival());
  const bool is_corrupted = random.draw_bool(link.corruption_probability);
  if (is_corrupted) corrupt_bytes(datagram.bytes, random);
  schedule_arrival(std::move(datagram), draw_arrival());
  return is_corrupted ? "corrupted" : "sent";
}

bool Network::is_cut(const Datagram& datagram) const {
  return std::ranges::any_of(cuts_, [&](const Cut& cut) {
    return scheduler_.get_time() < cut.end_time &&
           (cut.sender == kAnyHost || cut.sender == datagram.sender) &&
           (cut.receiver == kAnyHost || cut.receiver == datagram.receiver);
  });
}

// The Gilbert model: a two-state Markov chain whose stationary loss rate is `loss_probability`.
bool Network::draw_loss(const LinkConditions& link, LinkState& state) {
  Random& random = scheduler_.get_random();
  if (link.mean_burst_duration > 0s) {
    // The chain in continuous time: the previous state's influence decays exponentially.
    const Duration elapsed = scheduler_.get_time() - std::exchange(state.draw_time, scheduler_.get_time());
    const double memory =
        std::exp(-to_seconds(elapsed) / to_seconds(link.mean_burst_duration) / (1 - link.loss_probability));
    state.is_in_burst =
        link.loss_probability > 0 &&
        random.draw_bool(std::lerp(link.loss_probability, state.is_in_burst ? 1.0 : 0.0, memory));
    return state.is_in_burst;
  }
  if (link.mean_burst_length <= 1) return random.draw_bool(link.loss_probability);
  const double exit_probability = 1 / link.mean_burst_length;
  const double entry_probability = exit_probability * link.loss_probability / (1 - link.loss_probability);
  state.is_in_burst = random.draw_bool(state.is_in_burst ? 1 - exit_probability : entry_probability);
  return state.is_in_burst;
}

void Network::schedule_arrival(Datagram datagram, TimePoint time) {
  scheduler_.schedule_at(
      time, [this, arriving = std::move(datagram)]() mutable { deliver_datagram(std::move(arriving)); });
}

void Network::deliver_datagram(Datagram datagram) {
  const Interface& to = interfaces_[datagram.receiver];
  const bool is_admitted = datagram.destination.port == to.port &&
                           (to.is_server || std::ranges::count(to.admitted_servers, datagram.sender) > 0);
  SIM_TRACE(scheduler_, to.name, "  datagram from {}, {} bytes: {}", interfaces_[datagram.sender].name,
            datagram.bytes.size(), is_admitted ? "received" : "dropped by the NAT");
  if (is_admitted) to.receiver(std::move(datagram));
}

void Network::cut_link(HostIndex sender, HostIndex receiver, Duration duration) {
  const auto get_name = [&](HostIndex host) {
    return host == kAnyHost ? "any host" : interfaces_[host].name;
  };
  SIM_TRACE(scheduler_, "network", "FAULT cut from {} to {} for {:.6f} s", get_name(sender),
            get_name(receiver), to_seconds(duration));
  cuts_.push_back({sender, receiver, scheduler_.get_time() + duration});
}

void Network::rebind_port(HostIndex client) {
  Interface& interface = interfaces_[client];
  ++interface.port;
  interface.admitted_servers.clear();
  SIM_TRACE(scheduler_, interface.name, "FAULT NAT rebinding to port {}", interface.port);
}

void Network::heal_links() {
  SIM_TRACE(scheduler_, "network", "healed");
  cuts_.clear();
  filter_ = nullptr;
  remove_faults(server_link_);
  for (Interface& interface : interfaces_) remove_faults(interface.access_link);
}

}  // namespace hst::sim

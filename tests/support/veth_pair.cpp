#include "tests/support/veth_pair.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/bpf.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "support/child_process.h"
#include "support/errors.h"

namespace hst {
namespace {

OwnedDescriptor open_current_namespace() { return open_descriptor("/proc/thread-self/ns/net", O_RDONLY); }

// Both prefixes are reserved for benchmarks.
std::string format_side_ip(VethPair::Side side, bool is_ipv4) {
  return fmt::format("{}{}", is_ipv4 ? "198.19.0." : "2001:2::", 1 + static_cast<int>(side));
}

void configure_side(VethPair::Side side) {
  const char* name = side == VethPair::Side::kServer ? "server" : "client";
  for (const std::string& command :
       {fmt::format("address add {}/24 dev {}", format_side_ip(side, /*is_ipv4=*/true), name),
        fmt::format("link set {} up", name), std::string("link set lo up")}) {
    if (!run_ip_command(command)) throw Error(ErrorKind::kSystem, fmt::format("ip {} failed", command));
  }
  // The kernel may lack IPv6.
  run_ip_command(
      fmt::format("address add {}/64 dev {} nodad", format_side_ip(side, /*is_ipv4=*/false), name));
}

}  // namespace

VethPair::VethPair() : original_namespace_(open_current_namespace()) {}

std::unique_ptr<VethPair> VethPair::try_create(unsigned queue_count) {
  std::unique_ptr<VethPair> pair(new VethPair);
  for (OwnedDescriptor& descriptor : pair->namespaces_) {
    if (unshare(CLONE_NEWNET) != 0) return nullptr;
    descriptor = open_current_namespace();
  }
  if (!run_ip_command(fmt::format("link add client numrxqueues {0} numtxqueues {0} type veth "
                                  "peer name server numrxqueues {0} numtxqueues {0} netns /proc/{1}/fd/{2}",
                                  queue_count, getpid(), pair->namespaces_.front().get()))) {
    return nullptr;
  }
  for (const Side side : {Side::kClient, Side::kServer}) {
    pair->enter_side(side);
    configure_side(side);
  }
  return pair;
}

VethPair::~VethPair() { setns(original_namespace_.get(), CLONE_NEWNET); }

void VethPair::enter_side(Side side) const {
  if (setns(namespaces_.at(static_cast<std::size_t>(side)).get(), CLONE_NEWNET) != 0)
    throw_from_errno("cannot enter a network namespace");
}

SocketAddress VethPair::make_address(Side side, std::uint16_t port, bool is_ipv4) {
  const std::string ip = format_side_ip(side, is_ipv4);
  return parse_address(is_ipv4 ? fmt::format("{}:{}", ip, port) : fmt::format("[{}]:{}", ip, port));
}

bool run_ip_command(std::string_view arguments) {
  const std::string command = fmt::format("ip {}", arguments);
  const std::vector<std::string> words = absl::StrSplit(command, ' ');
  return ChildProcess({.arguments = words}).wait_for_exit(std::chrono::minutes{2}) == 0;
}

bool is_xdp_permitted() {
  bpf_attr map;
  std::memset(&map, 0, sizeof map);
  map.map_type = BPF_MAP_TYPE_XSKMAP;
  map.key_size = map.value_size = sizeof(int);
  map.max_entries = 1;
  return OwnedDescriptor{static_cast<int>(syscall(SYS_bpf, BPF_MAP_CREATE, &map, sizeof map))}.get() >= 0 &&
         OwnedDescriptor{socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0)}.get() >= 0;
}

}  // namespace hst

#include "loadtest/runner/hosts_file.h"

#include <algorithm>

#include "hst/toml_value.h"
#include "support/errors.h"
#include "support/node_range.h"

namespace hst::runner {
namespace {

constexpr std::uint64_t kDefaultFirstPort = 7000;
constexpr std::uint64_t kMaxCoreCount = 4096;

Host parse_host(const TomlValue& table, const std::string& name) {
  Host host{name};
  if (const auto value = table.find("role")) {
    const std::size_t role = value->as_choice({"servers", "terminals", "both"});
    host.has_servers = role != 1;
    host.has_terminals = role != 0;
  }
  if (const auto value = table.find("core_count")) host.core_count = value->as_integer(1, kMaxCoreCount);
  const auto port = table.find("first_port");
  const std::string address =
      fmt::format("{}:{}", name, port ? port->as_integer(1, 65535) : kDefaultFirstPort);
  try {
    host.first_address = resolve_address(address);
  } catch (const Error& error) {
    table.get("address").fail(error.what());
  }
  return host;
}

}  // namespace

std::vector<Host> load_hosts_file(const std::filesystem::path& path) {
  const TomlValue root = TomlValue::load_file(path);
  std::vector<Host> hosts;
  for (const TomlValue& table : root.get("hosts").as_list()) {
    for (const TomlValue& value : table.get("address").as_list()) {
      for (const std::string& name : value.parse_with(expand_node_range)) {
        hosts.push_back(parse_host(table, name));
        // Debian's /etc/hosts maps a machine's own name to 127.0.1.1, where no other machine reaches it.
        if (hosts.back().first_address.is_loopback() != hosts.front().first_address.is_loopback()) {
          value.fail(
              fmt::format("{:?} resolves to {} and {:?} to {}; only one is a loopback address, so they "
                          "cannot reach each other. Correct /etc/hosts or use IP addresses",
                          hosts.front().name, to_string(hosts.front().first_address), name,
                          to_string(hosts.back().first_address)));
        }
      }
    }
  }
  root.reject_unknown_keys();
  if (std::ranges::none_of(hosts, &Host::has_servers) || std::ranges::none_of(hosts, &Host::has_terminals)) {
    root.get("hosts").fail("at least one host must run servers, and at least one must run terminals");
  }
  return hosts;
}

}  // namespace hst::runner

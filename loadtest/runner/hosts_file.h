// The hosts file: the machines that share one scenario. See docs/operations/deployment.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "hst/address.h"

namespace hst::runner {

struct Host {
  std::string name;
  SocketAddress first_address;  // The host's nodes and proxies use consecutive ports from this one on.
  bool has_servers = true;
  bool has_terminals = true;
  std::size_t core_count = 4;  // Limits the number of terminal processes and of proxy processes.
};

// Resolves the host names. Throws Error(kInvalidArgument) with a message that names the file, line and key.
std::vector<Host> load_hosts_file(const std::filesystem::path& path);

}  // namespace hst::runner

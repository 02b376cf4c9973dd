#pragma once

#include "tests/support/program.h"

namespace hst {

// A local cluster with the echo application and two gateways. The account "alice" starts on gateway-0.
class EchoCluster : public LocalCluster {
 public:
  explicit EchoCluster(std::vector<std::string> options = {});

  // The arguments of `hst connect` for "alice", followed by `options`.
  std::vector<std::string> make_connect_arguments(std::vector<std::string> options = {}) const;
  // Runs `script` with bash, in which "$@" is that `hst connect` command.
  ProgramResult run_script(const std::string& script, std::string_view input = {}) const;
  void move_account(const std::string& node) const;
  int get_pid(const std::string& node) const;
  // Sends SIGKILL and waits until the node has exited.
  void kill_node(const std::string& node) const;
  // Kills the node and deletes its log directory.
  void destroy_node(const std::string& node) const;
  std::string read_log(const std::string& node) const;
};

std::string generate_input(std::size_t size);

}  // namespace hst

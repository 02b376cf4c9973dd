#pragma once

#include <thread>

#include "hst/cluster_file.h"

namespace hst {

struct EtcdMember {
  std::string name;
  std::string client_url;
  std::string peer_url;
};

struct EtcdSupervisorConfig {
  std::vector<EtcdMember> members;
  std::string name;  // Of this machine's member.
  // etcd binds only IP addresses.
  SocketAddress client_listen_address;
  SocketAddress peer_listen_address;
  std::filesystem::path data_directory;
  // For both sides of every connection. The authority must issue certificates only to the members.
  std::filesystem::path authority_file;
  std::filesystem::path identity_file;  // The certificate, which names the member's hosts, and its key.
};

// The configuration of a client on the machine of `config.name`, which prefers that member.
EtcdConfig make_etcd_client_config(const EtcdSupervisorConfig& config);

// Runs the `etcd` on PATH as one member, and restarts it when it exits. Destruction stops etcd.
//
// A member that has forgotten its votes or entries must not return under its ID. So while the other members
// have a quorum, the supervisor removes its member and adds it again if the data directory is empty, if etcd
// has aborted, or if the data is that of another cluster. Without that quorum, an empty member starts only if
// it has never run. The first member creates a cluster, with a random ID, if it is empty and no other
// answers.
class EtcdSupervisor {
 public:
  // Throws Error if etcd cannot be executed.
  explicit EtcdSupervisor(EtcdSupervisorConfig config);

 private:
  std::jthread thread_;
};

}  // namespace hst

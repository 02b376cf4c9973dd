// etcd's v3 JSON gateway. It encodes bytes as Base64 and 64-bit integers as strings, and omits empty and zero
// fields.
#pragma once

#include <nlohmann/json.hpp>

#include "hst/cluster_file.h"

namespace httplib {
class ClientImpl;
}

namespace hst {

std::string encode_etcd_bytes(const std::string& bytes);
std::string decode_etcd_bytes(const nlohmann::json& object, const char* field);
// The keys that start with `prefix` and do not precede `first_key`. `prefix` must have a byte below 0xff.
nlohmann::json make_etcd_range(const std::string& prefix, const std::string& first_key = {});

// What one member tells its peers, also without a quorum.
struct EtcdPeerView {
  std::uint64_t cluster_id = 0;
  nlohmann::json members;
};
// Blocks. Returns nothing if the member does not answer. `config` supplies the certificates.
std::optional<EtcdPeerView> query_etcd_peer(const EtcdConfig& config, const std::string& peer_url);

// Keeps one connection, at first to the first endpoint. It sends nothing between requests.
class EtcdConnection {
 public:
  explicit EtcdConnection(EtcdConfig config);
  ~EtcdConnection();
  EtcdConnection(const EtcdConnection&) = delete;
  EtcdConnection& operator=(const EtcdConnection&) = delete;

  // Blocks. Tries each endpoint once, so `request` can apply several times, also after the call. Throws if
  // all fail. The next request is then delayed, and after a timeout it gets twice as long.
  nlohmann::json post_request(const std::string& path, const nlohmann::json& request);
  // The number of attempts that have failed at any endpoint.
  std::size_t get_failure_count() const { return failure_count_; }

 private:
  EtcdConfig config_;
  std::unique_ptr<httplib::ClientImpl> client_;
  std::size_t failure_count_ = 0;
  std::chrono::milliseconds request_timeout_;
  std::chrono::steady_clock::time_point next_request_time_;
};

}  // namespace hst

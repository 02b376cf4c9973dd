// The members of a cluster, and which gateway serves an account: weighted rendezvous hashing, drain marks and
// overrides.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "hst/endpoint.h"

namespace hst {

inline constexpr std::size_t kMaxAccountSize = 64;

// An account name has 1 to kMaxAccountSize bytes and no ASCII control character.
bool is_valid_account(std::string_view account);
// The directory and the control protocol carry only UTF-8. In any other name, this replaces each byte above
// 0x7f with ESC and two hexadecimal digits. It returns UTF-8 unchanged.
std::string escape_account(std::string_view account);
std::string unescape_account(std::string_view text);

enum class NodeRole : std::uint8_t { kAdmission, kGateway };
std::string_view to_string(NodeRole role);

enum class AddressKind : std::uint8_t { kControl, kListen, kPublic, kPeer, kMetrics };

enum class SocketType : std::uint8_t { kUdp, kXdp };

struct NamedAddress {
  std::string text;                      // Such as "gateway-0.example.com:7000".
  std::vector<SocketAddress> addresses;  // The result of resolve_addresses(), or empty if that has failed.

  bool operator==(const NamedAddress&) const = default;
};

struct ClusterNode {
  std::string name;  // Also the name in its certificate.
  NodeRole role = NodeRole::kGateway;
  double weight = 1;  // A gateway's relative share of the accounts.
  SocketAddress listen_address;
  SocketAddress public_address;                  // Where terminals reach the node, possibly through a proxy.
  SocketAddress peer_address;                    // Where servers reach the node, possibly through a proxy.
  SocketAddress control_address;                 // Where operators reach the node.
  std::optional<SocketAddress> metrics_address;  // TCP.
  std::filesystem::path log_directory;
  // The members of a log group differ in it where the cluster allows. Empty is the host of `control_address`.
  std::string failure_domain;
  // The addresses that have a host name. The field above has the first result, or else port 0, which makes
  // the node unreachable.
  std::map<AddressKind, NamedAddress> named_addresses;
  // kXdp raises the order rate of a saturated core. It is off because it needs privileges and an interface of
  // its own, and bypasses the firewall; select it where that core is the limit (journal/af-xdp.md).
  SocketType socket_type = SocketType::kUdp;
  // The source of the links to the controllers. By default it is the wildcard with a free port.
  std::optional<SocketAddress> controller_link_address;

  SocketAddress get_address(AddressKind kind) const;
  // The host name and port, if it has a name.
  std::string format_address(AddressKind kind) const;
  // The host name or IP address of `control_address`, with the brackets of an IPv6 address.
  std::string format_host() const;
  std::string get_failure_domain() const { return failure_domain.empty() ? format_host() : failure_domain; }
  void set_address(AddressKind kind, const SocketAddress& address);
  void set_named_address(AddressKind kind, NamedAddress address);
  // If the host name has both IPv4 and IPv6 addresses: the first in the other family than get_address().
  std::optional<SocketAddress> find_alternate_address(AddressKind kind) const;
  HandoffTarget to_handoff_target() const { return {name, peer_address, public_address}; }
  bool operator==(const ClusterNode&) const = default;
};

// The entries of the revocation list.
inline std::string make_account_revocation(const std::string& account) {
  return "account:" + escape_account(account);
}
inline std::string make_key_revocation(const std::string& key_fingerprint) {
  return "key:" + key_fingerprint;
}

// A second drain mark, for a node that will return: no other node replaces its copies of closed generations.
inline std::string make_keep_logs_mark(const std::string& node_name) { return "keep-logs:" + node_name; }
// A third one, beside the other two, for a gateway that the controller has found slow.
inline std::string make_ejection_mark(const std::string& node_name) { return "ejected:" + node_name; }
// It is in the same set, but drains nothing: a gateway that keeps its accounts, and should get no further
// ones.
inline std::string make_warm_mark(const std::string& node_name) { return "warm:" + node_name; }

struct DirectoryChange {
  std::map<std::string, bool> drain_marks;  // Node name to whether it is marked.
  // From the result of escape_account() to a gateway name. An empty name removes the override.
  std::map<std::string, std::string> overrides;
  std::map<std::string, bool> revocations;          // Entry to whether it is in the revocation list.
  std::optional<std::vector<ClusterNode>> members;  // Replaces the list.

  bool operator==(const DirectoryChange&) const = default;
};

struct DirectoryState {
  std::vector<ClusterNode> members;
  std::set<std::string, std::less<>> drain_marks;
  std::map<std::string, std::string, std::less<>> overrides;
  std::set<std::string, std::less<>> revocations;

  void apply_change(const DirectoryChange& change);
  bool operator==(const DirectoryState&) const = default;
};

// An index of a DirectoryState. The pointers that it returns are valid until its members change.
class Directory {
 public:
  using GatewayFilter = std::function<bool(const ClusterNode&)>;

  explicit Directory(DirectoryState state);

  // Its cost does not depend on the number of overrides and revocations that stay.
  void apply_change(const DirectoryChange& change);

  const DirectoryState& get_state() const { return state_; }
  const ClusterNode* find_node(std::string_view name) const;
  bool has_drain_mark(std::string_view name) const { return state_.drain_marks.contains(name); }
  bool is_warm(const std::string& name) const { return has_drain_mark(make_warm_mark(name)); }
  bool has_override(std::string_view account, std::string_view gateway_name) const;
  bool is_account_revoked(const std::string& account) const {
    return state_.revocations.contains(make_account_revocation(account));
  }
  bool is_key_revoked(const std::string& key_fingerprint) const {
    return state_.revocations.contains(make_key_revocation(key_fingerprint));
  }
  // Whether its key or that of an authority in its chain is revoked.
  bool is_certificate_revoked(const PeerIdentity& identity) const {
    return std::ranges::any_of(identity.list_chain_fingerprints(), [this](const std::string& fingerprint) {
      return is_key_revoked(fingerprint);
    });
  }

  // The highest-ranked gateway for `account` that has no drain mark and passes `is_eligible`, or null. The
  // override ranks first. To get a fallback, exclude the gateways that failed: every node computes the same.
  // `is_eligible` gets no other gateway if the first or the second in rank passes, so it may probe them.
  const ClusterNode* find_gateway(std::string_view account, const GatewayFilter& is_eligible = {}) const;

  // Returns the address in the family of `client_address` of the member that has `public_address`. Without
  // one, returns `public_address`.
  SocketAddress select_public_address(const SocketAddress& public_address,
                                      const SocketAddress& client_address) const;

 private:
  struct Candidate {
    std::uint64_t name_hash;
    double inverse_weight;
    std::size_t member_index;
  };

  void index_members();
  bool is_candidate(const ClusterNode& node) const;
  // It ignores overrides.
  const ClusterNode* find_best_gateway(std::string_view account, const GatewayFilter& is_eligible) const;

  DirectoryState state_;
  std::map<std::string, std::size_t, std::less<>> member_indexes_;
  std::vector<Candidate> candidates_;
  std::map<SocketAddress, SocketAddress> alternate_public_addresses_;
};

}  // namespace hst
